"""The global stop set of one routing class: each router's next hops toward its prefixes."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from random import Random
from typing import TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.model.graph import Arc, Graph, Interface, Link, Node, network_of
from hopfleet.planner.model.last_trees import LastTree

Place: TypeAlias = tuple[int, int]  # a vantage, and a hop at which its flows may pass


class Evidence(IntEnum):
    GUESSED = 0  # it nearly always follows the routers before it
    BRIDGED = 1  # it lies on the one known way between two replies
    MEASURED = 2


@dataclass(eq=False)
class Destination:
    """What the trees toward one block of targets have in common."""

    rank: int  # of their probes
    doubt: float  # that is worth a probe at an idle router
    is_afresh: bool = False  # its trees replace earlier ones
    last_hops: dict[Interface, None] = field(default_factory=dict)  # by the census
    lossy_after: Container[Address] = ()  # routers past which the census was misled by silence
    endless: set[Node] = field(default_factory=set)  # after which each flow meets a new address
    leaders: set[int] = field(default_factory=set)  # the prefixes that name its trees
    networks: set[bytes] = field(default_factory=set)  # that its own routers are numbered from
    sides: set[Interface] = field(default_factory=set)  # that follow its classes' forks
    spare_trees: int = 0  # that strangers may still get
    prefixes: int = 1
    allowance: Allowance | None = None  # see `Tracer.allowance`

    def take_tree(self) -> bool:
        if has_one := self.spare_trees > 0:
            self.spare_trees -= 1
        return has_one

    def learn_networks(self) -> None:
        """A lone last hop may answer from an address of its provider's."""
        counts = Counter(map(network_of, {k.node: k for k in self.last_hops}.values()))
        least = max(2, counts.total() // 3)
        self.networks |= {network for network, count in counts.items() if count >= least}

    def owns(self, interface: Interface) -> bool:
        return network_of(interface) in self.networks


@dataclass(slots=True)
class _Passers:
    """The answers of `Tree.passing`. With a router's, it has those of all routers before it."""

    basis: object = None
    known: dict[Node, int] = field(default_factory=dict)


class Tree:
    """Toward `prefix`, which is also its id, and whose last hop is `goal`.

    Vantages enter it at its `ingresses`. A *tail* holds only the last hops, and has a `base` that
    leads to its ingresses. The first next hop of each router makes one flow's path, the *reference
    path*.
    """

    def __init__(
        self,
        graph: Graph,
        destination: Destination,
        prefix: int,
        goal: Interface | None,
        base: "Tree | None" = None,
        *,
        ending: Ending = Ending.DARK,
        witness: int | None = None,
    ) -> None:
        self.destination, self.prefix, self.goal = destination, prefix, goal
        self.base, self.ending, self.loops = base, ending, ending is Ending.LOOP
        self.witness = witness  # a vantage whose steady flow has met the goal
        destination.leaders.add(prefix)
        self.next: dict[Node, list[Arc]] = {}  # the best attested first
        self.ingresses: dict[Interface, list[Place]] = {}
        self.outside: set[Node] = (
            set()
        )  # on its reference paths, and before the ingresses of its tails
        self.inside: set[Node] = set()  # from those ingresses on
        self.missed_ingresses: set[Interface] = (
            set()
        )  # of a tail: those that aimed flows did not pass
        self.loose: list[Interface] = []  # that it leads to and not on from
        self.fresh: list[Arc] = []  # that no search has looked at
        self.early_ends: Counter[Interface] = Counter()  # flows that went no further
        self.strays = Counter[tuple[int, int, Interface | None]]()  # by place and reply
        self.answered: set[Interface] = set()
        self.avoided: set[Interface] = set()  # by its prefix, where another tree has them
        self.precedents = b""  # the earlier trees that are most like it; see precedents.py
        self.last: LastTree | None = None  # the last map's
        self.measurers: dict[Arc, Callable[[], object]] = {}  # the walk that tries a silent one
        self.revisions = 0  # of its reference paths
        self.mendings = 0  # walks that have gone on along its doubted steps
        self._graph = graph
        self._moves = len(graph.moves)
        self._before: dict[Node, list[Arc]] = {}
        self._steps: dict[Arc, tuple[Link, Evidence]] = {}
        self._sightings: dict[Interface, list[Place]] = {}
        self._passers = _Passers()

    def clear(self) -> None:
        """Forget every step, as after a route change."""
        for steps in self.next, self._before, self._steps, self._sightings, self.answered:
            steps.clear()
        self.ingresses, self.loose, self.missed_ingresses = {}, [], set()
        self.forget_passers()
        self.revisions += 1

    def add(self, link: Link, evidence: Evidence) -> bool:
        """Whether its arc is new to the tree."""
        if self._moves < len(self._graph.moves):
            self.refresh()
        arc = link.arc
        known = self._steps.get(arc)
        if known and known[1] >= evidence:
            return False
        self._steps[arc] = link, evidence
        arcs = self.next.setdefault(arc.near, [])
        if not known:
            arcs.append(arc)
            self.fresh.append(arc)
            self._before.setdefault(arc.far, []).append(arc)
            self._forget_passers_from(arc.far)
        if evidence > self._steps[arcs[0]][1]:
            self.prefer(arc)
        return not known

    def prefer(self, arc: Arc) -> None:
        """Make one of its steps the reference path's, unless that would close a cycle."""
        if not any(each.far is arc.near for each in self.reference_path(arc.far)):
            arcs = self.next[arc.near]
            arcs.remove(arc)
            arcs.insert(0, arc)
            self.revisions += 1

    def has(self, arc: Arc) -> bool:
        return arc in self._steps

    def is_measured(self, arc: Arc) -> bool:
        return self._steps[arc][1] is Evidence.MEASURED

    def is_guessed(self, arc: Arc) -> bool:
        return self._steps[arc][1] is Evidence.GUESSED

    def onward(self, node: Node) -> list[Arc] | None:
        """Its own next hops, or the base's on the way to an ingress."""
        arcs = self.next.get(node)
        if arcs is None and self.base and node in self.base.outside:
            return self.base.next.get(node, [])[:1]
        return arcs

    def is_particular(self, node: Node) -> bool:
        """Whether a router's next hops depend on the last hop, so that other trees say little."""
        at, base = node.interfaces[0], self.base
        if self.destination.owns(at) or (self.goal and network_of(at) == network_of(self.goal)):
            return True
        return base is not None and not all(map(base.has, self.next[node]))

    def entrances(self) -> list[Interface]:
        """The routers that lead into the last network, on a reference path or on a branch."""
        self.refresh()
        inner = {link.arc.near for link in self.own_links() if link is link.arc.links[0]}
        return [
            node.interfaces[0]
            for node in filter(inner.__contains__, self.next if inner else ())
            if any(arc.near not in inner for arc in self.ways_in(node))
        ]

    def own_links(self) -> list[Link]:
        """Of its steps, into the last network. That has few interfaces, and a tree thousands."""
        links = self._graph.links_into(self.destination.networks)
        return [link for link in links if link.arc in self._steps]

    def ways_in(self, node: Node) -> list[Arc]:
        return self._before.get(node, [])

    def refresh(self) -> None:
        """Follow the graph's changes of identity. Call after every wait."""
        moves = self._graph.moves
        if self._moves < len(moves):
            moved, self._moves = moves[self._moves :], len(moves)
            if self.next.keys().isdisjoint(moved) and self._before.keys().isdisjoint(moved):
                moved = []
            stale = {node: None for node in moved if node in self.next}
            stale |= {arc.near: None for node in moved for arc in self._before.get(node, ())}
            steps = []
            for node in stale:
                self._forget_passers_from(node)
                for arc in self.next.pop(node):
                    steps.append(self._steps.pop(arc))
                    self._before[arc.far].remove(arc)
            for link, evidence in steps:
                self.add(link, evidence)
            for link, _ in steps:
                self.mend(link.far)
            self.revisions += bool(steps)
        if self.base:
            self.base.refresh()

    def mend(self, far: Interface) -> None:
        """An interface that has left its router has left the router's next hops behind. A guess
        from its own links is put to the test later, and is better than paths that stop there."""
        end = self._graph.end
        if far is not end and far.node not in self.next:
            known = [k for k in far.after.values() if k.far.node in self.next or k.far is end]
            known = [
                k
                for k in known
                if all(far.node is not a.far for a in self.reference_path(k.far.node))
            ]
            if known:
                link = max(known, key=lambda k: (k.far in self.answered, k.far is not end, k.flows))
                self.add(link, Evidence.GUESSED)
            else:
                self.loose.append(far)

    def ends_at(self, node: Node) -> bool:
        return (arcs := self.next.get(node)) is not None and arcs[0].far is self._graph.end.node

    def has_ended_at(self, last_hop: Interface) -> bool:
        """Whether its flows have, or its own last hop is the same router."""
        is_own = self.goal is not None and self.goal.node is last_hop.node
        return is_own or (last_hop in self.answered and self.ends_at(last_hop.node))

    def join_ends(self, link: Link) -> None:
        """Ends that follow one router are parallel links or reply sources, as a rule. Those that
        follow different routers may be anycast sites, filters or providers, and stay apart."""
        self.refresh()
        if self.loops or not self.ends_at(link.far.node):
            return
        arcs = link.near.node.arcs.values()  # the tree may know the other by a parallel link only
        ends = [k.links[0].far for k in arcs if k.between == link.between and self.ends_at(k.far)]
        for end in ends:
            self._graph.join_leaves(end, link.far)
        self.refresh()

    def reference_path(self, node: Node) -> Iterator[Arc]:
        """One flow's way from `node`, as far as it is known."""
        for _ in range(constants.LONGEST_PATH):
            if (arcs := self.next.get(node)) is None:
                return
            yield arcs[0]
            node = arcs[0].far

    def may_meet(self, node: Node, place: Place) -> bool:
        """Whether any known branch brings a vantage's flows to a router at that hop."""
        outer, layers = self.base.next if self.base else {}, defaultdict[int, set[Node]](set)
        layers[0].add(self._graph.vantages[place[0]].node)
        for hop in range(place[1]):
            for near in layers[hop]:
                for arc in self.next.get(near) or outer.get(near) or ():
                    layers[hop + arc.length].add(arc.far)
        return node in layers[place[1]]

    def sight(self, interface: Interface, place: Place) -> None:
        self._sightings.setdefault(interface, []).append(place)

    def sightings(self, interface: Interface) -> list[Place]:
        return self._sightings.get(interface, [])

    def draw_place(self, node: Node, random: Random) -> Place | None:
        """Where to meet a router: where a flow has, or else by a random way back to an ingress."""
        met = [self._sightings[each] for each in node.interfaces if each in self._sightings]
        if not met or random.getrandbits(1):
            hops = 0
            while hops < constants.LONGEST_PATH:
                arcs = self._before.get(node, ())
                ingresses = [
                    self.ingresses[each] for each in node.interfaces if each in self.ingresses
                ]
                if ingresses and not random.randrange(len(arcs) + 1):
                    vantage, hop = random.choice(random.choice(ingresses))
                    return vantage, hop + hops
                if not arcs:
                    break
                arc = random.choice(arcs)
                node, hops = arc.near, hops + arc.length
        return random.choice(random.choice(met)) if met else None

    def passing(self, node: Node) -> int:
        """A bit for each vantage whose flows may pass a router."""
        # Any change of identity may take a tail's ingress to another router.
        basis = self.ingresses, len(self.ingresses), self.base and len(self._graph.moves)
        if basis != self._passers.basis:
            self._passers = _Passers(basis)
        return self._passing(node, 0)

    def forget_passers(self) -> None:
        """They take memory, and are seldom wanted once it is written."""
        self._passers = _Passers()

    def _forget_passers_from(self, node: Node) -> None:
        known = self._passers.known
        stack = [node] if known else []
        while stack:
            if known.pop(node := stack.pop(), None) is not None:
                stack += [arc.far for arc in self.next.get(node, ())]

    def _passing(self, node: Node, hops: int) -> int:
        known = self._passers.known
        if (vantages := known.get(node)) is not None or hops >= constants.LONGEST_PATH:
            return vantages or 0
        known[node] = vantages = 0
        arcs = self._before.get(node, ())
        # A whole tree is entered only at its vantages, and a hub has many interfaces to go through.
        for each in node.interfaces if self.base or not arcs else ():
            for vantage, _ in self.ingresses.get(each, ()):
                vantages |= 1 << vantage
        for arc in arcs:
            more = known.get(arc.near) or self._passing(arc.near, hops + 1)
            vantages = vantages | more if vantages else more  # a chain shares one number
        known[node] = vantages
        return vantages

    def is_shared(self, node: Node) -> bool:
        """Whether several vantages' flows may pass a router. It seldom has to look far."""
        vantages, seen, stack = set[int](), {node}, [node]
        while stack and len(vantages) < 2:
            for each in (node := stack.pop()).interfaces:
                if each in self.ingresses:
                    vantages.update([vantage for vantage, _ in self.ingresses[each]])
            for arc in self._before.get(node, ()):
                if arc.near not in seen:
                    seen.add(arc.near)
                    stack.append(arc.near)
        return len(vantages) > 1

    def places(self, node: Node) -> list[Place]:
        """One for each vantage whose flows may pass a router."""
        found: dict[int, int] = {}
        seen, queue = {node}, [(node, 0)]
        for node, hops in queue:
            arcs = self._before.get(node, ())
            for each in node.interfaces if self.base or not arcs else ():
                for vantage, hop in self.ingresses.get(each, ()):
                    found.setdefault(vantage, hop + hops)
            for arc in arcs:
                if arc.near not in seen:
                    seen.add(arc.near)
                    queue.append((arc.near, hops + arc.length))
        return list(found.items())
