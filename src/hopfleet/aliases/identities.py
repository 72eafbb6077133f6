"""Budget identities: the addresses that may be one router.

A false split overruns a router and a false merge only costs time, so groups merge on little
evidence. In return no merge is final: an address is seated afresh when it disagrees with its
group, and a group is rebuilt from nothing whenever its evidence has grown by a part.
"""

import hashlib
import heapq
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate

from hopfleet.aliases.graph import SILENT_LAN, Graph, Mark, Node
from hopfleet.aliases.groups import Group, Groups, Kin
from hopfleet.aliases.lookalikes import HostSearch
from hopfleet.aliases.signals import contradict
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.job import Router

WORK_PER_CALL = 400_000  # in the units of `Groups.work`: some 60 ms
SEARCH_WORK_PER_CALL = 80_000
REVIEW_GROWTH = 1.3
FEW_MARKS = 4  # up to which an address may bring its group new marks without being doubted
FEW_BEARERS = 4  # a mark's other bearers vote again only while it is this rare

# Votes between two addresses.
TERMINAL = 1.5
REMEMBERED = 1.5
SIBLING = 0.02  # parallel links or a diamond: enough only for an address with no marks yet
MAX_TIES, MAX_SIBLING_TIES = 64, 4  # two addresses that both have this many get no new one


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
        self._hosts: dict[Address, Address] = {}
        self._has_news = False  # since the last search for them began
        self._search: HostSearch | None = None
        self._steps: Iterator[int] = iter(())
        for router in inventory:
            first, *rest = (self._node(address) for address in router.addresses)
            self._kin[first].listed = self._groups.of[first].listed = first
            for node in rest:
                self._join(first, node)

    def add_step(self, near: Address, far: Address, gap: int = 0) -> None:
        """Two routers answered one flow, with `gap` silent hops between them."""
        if gap and is_identity(far):
            far = SILENT_LAN + hashlib.blake2s(far, digest_size=8).digest()
        if pair := self._pair(near, far):
            self._has_news = True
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
        kin, group = self._kin[node], self._groups.of[node]
        if contradict(kin.signals, group.signals):
            self._to_review.add(group.anchor)
        group.describe(kin)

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

    def find_hosts(self, effort: float = 1.0) -> dict[Address, Address | None]:
        """Changes in the larger identity that each may be a piece of.

        One call does a bounded part of a search. Its results come at once, when it ends.
        """
        if self._search is None:
            if not self._has_news:
                return {}
            self._has_news = False
            self._search = HostSearch(self._graph, list(self._representative), self._may_be_one)
            self._steps = self._search.steps()
        if any(work > effort * SEARCH_WORK_PER_CALL for work in accumulate(self._steps)):
            return {}
        addresses = self._graph.addresses
        hosts = {addresses[piece]: addresses[host] for piece, host in self._search.hosts.items()}
        before, self._hosts, self._search = self._hosts, hosts, None
        return {a: hosts.get(a) for a in before | hosts if hosts.get(a) != before.get(a)}

    def _may_be_one(self, a: Node, b: Node) -> bool:
        piece, host = self._groups.of[a], self._groups.of[b]
        if piece.listed is not None or host.listed is not None or piece.is_unlike(host):
            return False
        # A shared counter soon claims all its addresses. A common source may not.
        return not (piece.counter or (host.counter and piece.signals))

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
        self._has_news |= bool(changed)
        return changed
