"""Budget identities: the addresses that may be one router.

A false split overruns a router and a false merge only costs time, so groups merge on little
evidence. In return no merge is final: an address is seated afresh when it disagrees with its
group, and a group is rebuilt from nothing whenever its evidence has grown by a part.
"""

import hashlib
import heapq
from collections import Counter
from collections.abc import Iterable, Mapping

from hopfleet.aliases.graph import SILENT_LAN, Graph, Mark, Node
from hopfleet.aliases.groups import Group, Groups, Kin
from hopfleet.aliases.signals import differ
from hopfleet.aliases.traits import PROBED
from hopfleet.core.addresses import BLOCK_BYTES, Address, is_identity
from hopfleet.core.findings import Signals
from hopfleet.core.job import Router

WORK_PER_CALL = 400_000  # in the units of `Groups.work`: some 60 ms
REVIEW_GROWTH = 1.3
FEW_MARKS = 4  # up to which an address may bring its group new marks without being doubted
FEW_BEARERS = 4  # a mark's other bearers vote again only while it is this rare
COMPARED_KINS = 16  # of its group, the best known, with an address's new traits
FEW_PIECES = 8  # identities, in which the one router after an egress may be

# Votes between two addresses.
TERMINAL = 1.5
REMEMBERED = 1.5
SIBLING = 0.02  # parallel links or a diamond: enough only for an address with no marks yet
MAX_TIES, MAX_SIBLING_TIES = 64, 4  # two addresses that both have this many get no new one


def _silence_before(address: Address) -> Address:
    return SILENT_LAN + hashlib.blake2s(address, digest_size=8).digest()


class _Agenda:
    """A set of nodes that gives up the lowest, and so the hottest, first."""

    def __init__(self) -> None:
        self._heap: list[Node] = []
        self._members: set[Node] = set()

    def __bool__(self) -> bool:
        return bool(self._heap)

    def add(self, node: Node) -> None:
        if node not in self._members:
            self._members.add(node)
            heapq.heappush(self._heap, node)

    def pop(self) -> Node:
        node = heapq.heappop(self._heap)
        self._members.remove(node)
        return node


class Identities:
    """Adding evidence is quick and may be repeated; `resolve` draws the conclusions."""

    def __init__(self, inventory: Iterable[Router] = ()) -> None:
        self._graph = Graph()
        self._groups = Groups(self._graph)
        self._kin: list[Kin] = []
        self._representative: list[Node] = []
        self._to_seat = _Agenda()  # addresses that may be in the wrong group
        self._to_match = _Agenda()  # a member of each group that may belong with another
        self._to_review = _Agenda()  # and of each that may be several routers
        self._contested: set[Node] = set()  # whose mark had several bearers before the votes
        self._touched: set[Node] = set()  # a member of each group that may have changed
        for router in inventory:
            first, *rest = (self._node(address) for address in router.addresses)
            self._kin[first].listed = self._groups.of[first].listed = first
            for node in rest:
                self._join(first, node)

    def add_step(self, near: Address, far: Address, gap: int = 0) -> None:
        """Two routers answered one flow, with `gap` silent hops between them."""
        if gap and is_identity(far):
            far = _silence_before(far)
        if pair := self._pair(near, far):
            for node, mark in self._graph.add_step(*pair):
                self._confer(node, mark)

    def add_siblings(self, a: Address, b: Address, terminal: bool) -> None:
        """A row of the `siblings` findings."""
        if pair := self._pair(a, b):
            self._tie(*pair, TERMINAL if terminal else SIBLING)
            for node in pair:
                self._to_match.add(node)

    def add_signals(self, address: Address, signals: int, alias: Address | None) -> None:
        """A row of the `aliases` findings."""
        if not is_identity(address):
            return
        node = self._node(address)
        self._kin[node].signals |= int(signals)
        if alias is not None and is_identity(alias):
            self._join(node, self._node(alias))
        self.add_traits(address, PROBED)

    def add_refuser(self, address: Address, source: Address) -> None:
        """A row of the `refusers` findings."""
        self.add_signals(address, Signals.COMMON_SOURCE, None)
        self.add_siblings(address, source, terminal=True)

    def add_traits(self, address: Address, traits: int) -> None:
        if not is_identity(address):
            return
        node = self._node(address)
        kin, group = self._kin[node], self._groups.of[node]
        kin.traits |= traits
        if any(map(kin.is_unlike, group.kins[:COMPARED_KINS])):
            self._to_review.add(group.anchor)
        group.describe(kin)
        if len(group.kins) == 1:  # it may have seemed a stranger to its router
            self._to_match.add(node)

    def remember(self, identities: Mapping[Address, Address]) -> None:
        """Start from what `resolve` returned in an earlier round. New evidence can undo it."""
        groups = self._groups
        for address, representative in identities.items():
            if pair := self._pair(representative, address):
                self._tie(*pair, REMEMBERED)
                a, b = (groups.of[node] for node in pair)
                if a is not b and None in (a.listed, b.listed):
                    groups.merge(b, a)
                    self._touched.add(pair[0])

    def succeed(self, published: Mapping[Address, Address]) -> None:
        """Make the next `resolve` return what differs from the identities that others hold."""
        nodes = {self._node(address): self._node(other) for address, other in published.items()}
        self._representative = [nodes.get(node, node) for node in range(len(self._kin))]
        self._touched.update(range(len(self._kin)))

    def settle(self) -> dict[Address, Address]:
        """All of `resolve`'s work at once."""
        changed = self.resolve()
        while not self.settled:
            changed |= self.resolve()
        return changed

    @property
    def settled(self) -> bool:
        """No evidence is waiting for `resolve`."""
        agendas = self._to_seat, self._to_match, self._to_review
        return not (any(agendas) or self._graph.revised or self._touched)

    def resolve(self, effort: float = 1.0) -> dict[Address, Address]:
        """The addresses whose identity changed since the last call, and their representatives.

        One call does a bounded amount of work, on the addresses that were seen first.
        """
        groups = self._groups
        start, work = groups.work, effort * WORK_PER_CALL
        while self._graph.revised and groups.work < start + work / 4:
            self._revise(self._graph.revised.pop())
        # Each kind of work has a part of the allowance, so that none starves.
        while self._to_seat and groups.work < start + work / 2:
            self._seat(self._kin[self._to_seat.pop()])
        matched = set()
        while self._to_match and groups.work < start + work * 3 / 4:
            if (group := groups.of[self._to_match.pop()]) not in matched:
                matched.add(self._match(group))
        reviewed: set[Group] = set()
        while self._to_review and groups.work < start + work:
            if (group := groups.of[self._to_review.pop()]) not in reviewed:
                reviewed.update(self._review(group))
        if not self._to_match:
            while self._contested:
                node = self._contested.pop()
                self._graph.set_shared(node, len(groups.bearers[node]) > 1)
        return self._publish()

    def name_of(self, address: Address) -> Address:
        node = self._graph.nodes.get(address)
        return address if node is None else self._graph.addresses[self._representative[node]]

    def members(self, address: Address) -> list[Address]:
        return [self._graph.addresses[node] for node in self._group(address).nodes()] or [address]

    def is_listed(self, address: Address) -> bool:
        return self._group(address).listed is not None

    def has_aliases(self, address: Address) -> bool:
        """Whether alias probes have tied most of its addresses, as they soon will any other."""
        sizes = [len(kin.nodes) for kin in self._group(address).kins]
        return 2 * max(sizes, default=0) > max(sum(sizes), 2)

    def leads_on(self, address: Address) -> bool:
        return any(map(self._graph.after, self._group(address).nodes()))

    def are_apart(self, a: Address, b: Address) -> bool:
        """Whether one flow has met both identities in a row, or alias probes tell them apart."""
        one, other = self._group(a), self._group(b)
        if one.signals and other.signals:
            # A router may have a counter for each line card, but it has only one common source.
            is_counted = one.signals & Signals.COUNTER.value
            if differ(one.signals, other.signals):
                return True
            is_common = (one.signals | other.signals) & Signals.COMMON_SOURCE.value
            if is_common and not is_counted and (self.has_aliases(a) or self.has_aliases(b)):
                return True
        beside = (each for node in one.nodes() for each in self._graph.beside(node))
        return other in map(self._groups.of.__getitem__, beside)

    def are_strangers(self, a: Address, b: Address) -> bool:
        return self._group(a).is_stranger_to(self._group(b))

    def are_alike(self, a: Address, b: Address) -> bool:
        """Whether they give the same signals, as far as alias probes have asked."""
        one, other = self._group(a), self._group(b)
        return not (one.traits & other.traits & PROBED and differ(one.signals, other.signals))

    def signals_of(self, address: Address) -> int:
        return self._group(address).signals

    def are_close(self, a: Address, b: Address) -> bool:
        """Whether the two identities, or their neighbours, have an address block in common."""
        return not self._blocks(a).isdisjoint(self._blocks(b))

    def may_be_egresses(self, address: Address) -> bool:
        nodes = self._group(address).nodes()
        return 2 * sum(map(self._may_be_egress, nodes)) >= len(nodes) > 0

    def may_hide_egresses(self, address: Address) -> bool:
        """Whether half of its addresses have links that an egress could have too."""
        nodes = self._group(address).nodes()
        return 2 * sum(map(self._may_hide_egress, nodes)) >= len(nodes) > 0

    def _may_hide_egress(self, node: Node) -> bool:
        """It leads to a single router or onto a LAN, or lies between silences."""
        graph = self._graph
        if onward := {self._groups.of[far] for far in graph.after(node)}:
            return len(onward) == 1 or graph.may_be_on_lan(node)
        return _silence_before(graph.addresses[node]) in graph.nodes

    def _may_be_egress(self, node: Node) -> bool:
        """An ingress follows one router, unless it is on a LAN. A loopback leads to many."""
        graph, of, after = self._graph, self._groups.of, self._graph.after(node)
        if len({of[far] for far in after}) > FEW_PIECES:
            return False
        before = {of[near] for near in graph.before(node) if near not in after}
        is_shared = len(before) > 1 and not graph.may_be_on_lan(node)
        return is_shared or graph.may_face_onward(node)

    def _blocks(self, address: Address) -> set[bytes]:
        graph, nodes = self._graph, self._group(address).nodes()
        nodes += [each for node in nodes for each in graph.beside(node)]
        blocks = {graph.addresses[node][:BLOCK_BYTES] for node in nodes}
        return blocks - {SILENT_LAN[:BLOCK_BYTES]} | {address[:BLOCK_BYTES]}

    def _group(self, address: Address) -> Group:
        node = self._graph.nodes.get(address)
        return Group() if node is None else self._groups.of[node]

    def _node(self, address: Address) -> Node:
        node = self._graph.nodes.get(address)
        if node is None:
            node = self._graph.add(address)
            self._kin.append(Kin([node]))
            self._representative.append(node)
            self._groups.marks.append({})
            self._groups.found(self._kin[node])
        return node

    def _pair(self, a: Address, b: Address) -> tuple[Node, Node] | None:
        if a != b and is_identity(a) and is_identity(b):
            return self._node(a), self._node(b)
        return None

    def _tie(self, a: Node, b: Node, vote: float) -> None:
        ties = self._groups.ties.setdefault(a, {}), self._groups.ties.setdefault(b, {})
        limit = MAX_SIBLING_TIES if vote == SIBLING else MAX_TIES
        if vote > ties[0].get(b, 0) and min(map(len, ties)) < limit:
            ties[0][b] = ties[1][a] = vote

    def _join(self, a: Node, b: Node) -> None:
        """Make two addresses kin. The smaller kin moves to the group of the larger."""
        groups = self._groups
        small, large = sorted(
            (self._kin[a], self._kin[b]), key=lambda kin: (kin.listed is not None, len(kin.nodes))
        )
        if small is large or small.listed is not None:
            return
        self._touch(groups.of[small.nodes[0]])
        groups.detach(small)
        group = groups.of[large.nodes[0]]
        if len(large.nodes) == 1 and len(group.kins) > 1:
            self._to_review.add(large.nodes[0])
        large.nodes += small.nodes
        large.signals |= small.signals
        large.traits |= small.traits
        group.describe(large)
        for node in small.nodes:
            self._kin[node], groups.of[node] = large, group
            for mark in groups.marks[node]:
                groups.bear(group, mark)
        self._touched.add(a)
        self._to_match.add(a)

    def _confer(self, node: Node, mark: Mark) -> None:
        groups = self._groups
        if mark in groups.marks[node]:
            return
        groups.marks[node][mark] = None
        group = groups.of[node]
        is_new = groups.bear(group, mark)
        self._review_if_due(group)
        if not is_new:
            return
        bearers = groups.bearers[mark]
        if len(group.kins) > 1 and (len(bearers) > 1 or len(groups.marks[node]) > FEW_MARKS):
            self._to_seat.add(node)
        if len(bearers) > 1:
            for bearer in bearers if len(bearers) <= FEW_BEARERS else (group,):
                self._to_match.add(bearer.anchor)
            if mark >= 0:
                self._contested.add(mark)

    def _revise(self, node: Node) -> None:
        groups = self._groups
        marks = self._graph.marks(node)
        groups.work += 10 + len(marks)
        for mark in [mark for mark in groups.marks[node] if mark not in marks]:
            del groups.marks[node][mark]
            groups.shed(groups.of[node], mark)
            self._to_seat.add(node)
        for mark in marks:
            self._confer(node, mark)
        if self._graph.leads_to_mate(node):
            self._to_match.add(node)

    def _review_if_due(self, group: Group) -> None:
        if len(group.kins) > 1 and group.weight > group.reviewed_weight * REVIEW_GROWTH:
            group.reviewed_weight = group.weight
            self._to_review.add(group.anchor)

    def _seat(self, kin: Kin) -> None:
        """Take the kin out of its group and put it where it fits best."""
        groups = self._groups
        former = groups.of[kin.nodes[0]]
        # Those who joined a group's chief source of evidence follow it; it does not follow them.
        if 2 * sum(len(groups.marks[node]) for node in kin.nodes) > former.weight:
            return
        groups.detach(kin)
        group = groups.found(kin)
        if match := groups.best_match(group):
            group = groups.merge(group, match)
        if group is not former:
            self._touch(former)
            self._touch(group)
            self._to_match.add(kin.nodes[0])

    def _match(self, group: Group) -> Group:
        while match := self._groups.best_match(group):
            group = self._groups.merge(group, match)
            self._touch(group)
            self._review_if_due(group)
        return group

    def _review(self, group: Group) -> list[Group]:
        """Rebuild a group. The best-known addresses go first, so the others bridge nothing."""
        groups = self._groups
        kins = groups.dissolve(group)
        kins.sort(key=lambda kin: -sum(len(groups.marks[node]) for node in kin.nodes))
        for kin in kins:
            part = groups.found(kin)
            if match := groups.best_match(part):
                groups.merge(part, match)
        for part in dict.fromkeys(groups.of[kin.nodes[0]] for kin in reversed(kins)):
            while part.kins and (match := groups.best_match(part)):
                part = groups.merge(part, match)
        parts = list(dict.fromkeys(groups.of[kin.nodes[0]] for kin in kins))
        for part in parts:
            part.reviewed_weight = part.weight
            self._touch(part)
        return parts

    def _touch(self, group: Group) -> None:
        self._touched.update(kin.nodes[0] for kin in group.kins[:2])
        self._groups.work += 20 + len(group.kins)  # to publish it

    def _publish(self) -> dict[Address, Address]:
        addresses, representatives = self._graph.addresses, self._representative
        changed = {}
        for group in dict.fromkeys(self._groups.of[node] for node in self._touched):
            nodes = group.nodes()
            chosen = group.listed
            if chosen is None:
                following = Counter(representatives[node] for node in nodes)
                chosen = max(nodes, key=lambda node: (following[node], -node))
            for node in nodes:
                if representatives[node] != chosen:
                    representatives[node] = chosen
                    changed[addresses[node]] = addresses[chosen]
        self._touched.clear()
        return changed
