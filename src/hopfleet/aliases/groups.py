"""Groups of addresses, and the vote that decides which of them merge.

One shared mark proves little, since a loopback or a LAN address follows many routers. So a mark
counts for less the more groups bear it, and the more marks a group has, the more it must share.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from math import inf, sqrt

from hopfleet.aliases.graph import Graph, Mark, Node
from hopfleet.aliases.signals import contradict
from hopfleet.aliases.traits import are_strangers
from hopfleet.core.findings import Signals

# A group whose marks weigh n joins another with min(SHARE * n, ROOT * sqrt(n)) of votes.
SHARE = 0.4
ROOT = 0.5
EGRESS_WEIGHT = 0.25  # of the mark of an address that is known to follow any neighbour
MAX_BEARERS = 16  # that one mark gives votes to; by then they are tiny
# Between two wide bundles, each interface has seen few of the next, and no two enough of the same.
# So the marks of a balancer's branches count this many times, while their groups are small.
TIED_MARKS, FEW_KINS = 3.0, 3
MAX_TIE_VOTES = 2.0  # a silent last hop ties its predecessors, so ties must not outvote everything

# Votes that contrary facts take away. Each can be wrong, so enough shared marks outweigh it.
ADJACENT = 1.5
CONTRARY_SIGNALS = 3.0
UNLISTED = 1.0  # the inventory names the router and not this address


@dataclass(slots=True, eq=False)
class Kin:
    """Addresses known to be one router, from the inventory or by probing. They never part."""

    nodes: list[Node]
    listed: Node | None = None  # the first address of an inventory router
    signals: int = 0
    traits: int = 0

    def is_unlike(self, other: "Kin") -> bool:
        a, b = self.signals, other.signals
        return contradict(a, b) or are_strangers(self.traits, other.traits, a, b)


@dataclass(slots=True, eq=False)
class Group:
    kins: list[Kin] = field(default_factory=list)  # empty once the group has gone
    marks: dict[Mark, int] = field(default_factory=dict)  # and how many members bear each
    listed: Node | None = None
    signals: int = 0
    traits: int = 0
    counter: bool = False  # some of its addresses have been shown to share one
    weight: int = 0  # the evidence that it rests on
    reviewed_weight: int = 0

    @property
    def anchor(self) -> Node:
        """A member by which to find the group again, after any merges."""
        return self.kins[0].nodes[0]

    def nodes(self) -> list[Node]:
        return [node for kin in self.kins for node in kin.nodes]

    def is_unlike(self, other: "Group") -> bool:
        """Whether their own replies say that they are two routers."""
        is_contrary = contradict(self.signals, other.signals) or (self.counter and other.counter)
        return is_contrary or self.is_stranger_to(other)

    def is_stranger_to(self, other: "Group") -> bool:
        return are_strangers(self.traits, other.traits, self.signals, other.signals)

    def describe(self, kin: Kin) -> None:
        self.signals |= kin.signals
        self.traits |= kin.traits
        self.counter |= len(kin.nodes) > 1 and bool(kin.signals & Signals.COUNTER.value)
        if kin.listed is not None:
            self.listed = kin.listed


class Groups:
    """A partition of the graph's nodes, indexed by mark."""

    def __init__(self, graph: Graph) -> None:
        self.graph = graph
        self.of: dict[Node, Group] = {}
        self.marks: list[dict[Mark, None]] = []  # by node
        self.ties: dict[Node, dict[Node, float]] = {}  # votes between two addresses
        self.bearers: dict[Mark, list[Group]] = {}
        self.work = 0  # roughly, dictionary operations so far

    def found(self, kin: Kin) -> Group:
        group = Group([kin])
        group.describe(kin)
        for node in kin.nodes:
            self.of[node] = group
            for mark in self.marks[node]:
                self.bear(group, mark)
        self.work += 10 + group.weight
        return group

    def bear(self, group: Group, mark: Mark) -> bool:
        """Whether the mark is new to the group."""
        group.weight += 1
        count = group.marks.get(mark, 0)
        group.marks[mark] = count + 1
        if not count:
            self.bearers.setdefault(mark, []).append(group)
        return not count

    def shed(self, group: Group, mark: Mark) -> None:
        group.weight -= 1
        group.marks[mark] -= 1
        if not group.marks[mark]:
            del group.marks[mark]
            self.bearers[mark].remove(group)

    def detach(self, kin: Kin) -> None:
        """Leave the kin in no group."""
        group = self.of[kin.nodes[0]]
        for node in kin.nodes:
            del self.of[node]
            self.work += len(self.marks[node])
            for mark in self.marks[node]:
                self.shed(group, mark)
        group.kins.remove(kin)
        group.listed, group.signals, group.traits, group.counter = None, 0, 0, False
        for other in group.kins:
            group.describe(other)
        self.work += 2 * len(group.kins)

    def dissolve(self, group: Group) -> list[Kin]:
        """Leave all its kins in no group."""
        for mark in group.marks:
            self.bearers[mark].remove(group)
        for node in group.nodes():
            del self.of[node]
        kins, group.kins = group.kins, []
        return kins

    def merge(self, a: Group, b: Group) -> Group:
        small, large = (a, b) if a.weight < b.weight else (b, a)
        for mark, count in small.marks.items():
            if mark not in large.marks:
                self.bearers[mark].append(large)
            large.marks[mark] = large.marks.get(mark, 0) + count
        large.weight += small.weight
        self.work += 2 * len(small.marks)
        for kin in self.dissolve(small):
            large.kins.append(kin)
            large.describe(kin)
            self.of.update(dict.fromkeys(kin.nodes, large))
        return large

    def best_match(self, group: Group) -> Group | None:
        """The group that this one should join."""
        votes, total = self._mark_votes(group)
        nodes = group.nodes()
        for other, vote in self._tie_votes(nodes).items():
            if max(len(group.kins), len(other.kins)) <= FEW_KINS:
                votes[other] *= TIED_MARKS
            votes[other] += min(vote, MAX_TIE_VOTES)
        votes.pop(group, None)
        best, to_beat = None, min(SHARE * total, ROOT * sqrt(total))
        for other in sorted(votes, key=lambda other: (-votes[other], len(other.marks))):
            if votes[other] <= to_beat:
                break
            net = votes[other] - self._objections(group, other, nodes)
            if net > to_beat:
                best, to_beat = other, net
        return best

    def _mark_votes(self, group: Group) -> tuple[defaultdict[Group, float], float]:
        """What each group shares of this one's marks, and the weight of them all."""
        witnesses = [self._witness(max(mark, ~mark)) for mark in group.marks]
        repeats = Counter(witnesses)
        votes: defaultdict[Group, float] = defaultdict(float)
        total = 0.0
        for mark, witness in zip(group.marks, witnesses, strict=True):
            bearers = self.bearers[mark]
            # Between two wide bundles a mark has many bearers only because none has merged yet.
            others = 1 if mark >= 0 and self.graph.is_ingress(mark) else len(bearers) - 1 or 1
            weight = 1 / others / repeats[witness]
            if mark in self.graph.egress:
                weight *= EGRESS_WEIGHT
            total += weight
            for other in bearers[:MAX_BEARERS]:
                votes[other] += weight
            self.work += min(len(bearers), MAX_BEARERS)
        self.work += 20 + 4 * len(group.marks)
        return votes, total

    def _witness(self, node: Node) -> object:
        """Marks from one neighbour, or from one LAN, stand or fall together and count as one."""
        subnet = self.graph.subnet[node]
        return subnet if subnet.may_be_lan else self.of.get(node, node)

    def _tie_votes(self, nodes: list[Node]) -> dict[Group, float]:
        votes: defaultdict[Group, float] = defaultdict(float)
        for node in nodes:
            ties = self.ties.get(node, {})
            self.work += 1 + len(ties)
            for tied, vote in ties.items():
                if other := self.of.get(tied):
                    # A bundle into a loop has no successor in common, nor does it show as egresses.
                    is_bundle = self.graph.leads_to_mate(node) and self.graph.leads_to_mate(tied)
                    votes[other] += max(vote, is_bundle)
        return votes

    def _objections(self, group: Group, other: Group, nodes: list[Node]) -> float:
        if group.listed is not None and other.listed is not None:
            return inf
        self.work += 10 + len(group.marks) + len(nodes)
        adjacent = any(self.of.get(max(mark, ~mark)) is other for mark in group.marks) or any(
            node in other.marks or ~node in other.marks for node in nodes
        )
        contrary = group.is_unlike(other)
        listed = group.listed is not None or other.listed is not None
        return ADJACENT * adjacent + CONTRARY_SIGNALS * contrary + UNLISTED * listed
