"""Identities that may be pieces of a larger one, their *host*, though no vote has merged them.

Pieces share neighbours, in either direction, but so do the branches of a balancer. That is too
little to merge on, and enough to book a probe at both.

A router that answers from its egress falls into most pieces, one for each way out. Few routers do,
so less evidence makes it a host. It is also its own, for the pieces that no search finds.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence

from hopfleet.aliases.graph import Graph, Node

LEAST_SHARE = 0.7  # of a piece's neighbours, that its host has too
LEAST_EGRESS_SHARE = 0.25  # where both answer from the egress
FEW_NEIGHBOURS = 3  # a single one in common tells nothing about a host that has more
EGRESS_VOTE = 2  # of an address that is known to be one, against 1 of any other
MANY_WAYS_IN = 3  # routers before one address, which is then no link's ingress
SEARCHED = 3  # neighbours, the least connected, among whose own the host is looked for


class HostSearch:
    """One pass over the graph. Routers are named by a node of theirs."""

    def __init__(
        self, graph: Graph, router_of: Sequence[Node], may_be_one: Callable[[Node, Node], bool]
    ) -> None:
        self.hosts: dict[Node, Node] = {}
        self._graph, self._router_of, self._may_be_one = graph, router_of, may_be_one
        # Each next address is also a neighbour by itself, as `~node`, unless an egress leads there.
        self._neighbours: defaultdict[Node, set[Node]] = defaultdict(set)
        self._passed: set[Node] = set()  # the others may be last hops, which their prefixes tie
        self._egress: Counter[Node] = Counter()  # positive if a router answers from it
        self._egresses_by: defaultdict[Node, list[Node]] = defaultdict(list)  # by neighbour
        self._ways_in: defaultdict[Node, list[set[Node]]] = defaultdict(list)  # of such addresses

    def steps(self) -> Iterator[int]:
        """Fills `hosts`, and yields the work that each step took."""
        yield from map(self._link, range(len(self._router_of)))
        routers = [router for router in self._neighbours if router >= 0]
        yield from map(self._find_host, sorted(routers, key=self._rank, reverse=True))

    def _rank(self, router: Node) -> tuple[bool, int, int]:
        """A host outranks its pieces."""
        return self._egress[router] > 0, len(self._neighbours[router]), -router

    def _link(self, far: Node) -> int:
        graph, router_of, neighbours = self._graph, self._router_of, self._neighbours
        before = [near for near in graph.before(far) if near < len(router_of)]
        routers = {router_of[near] for near in before} - {router_of[far]}
        self._passed |= routers
        self._egress[router_of[far]] += EGRESS_VOTE if far in graph.egress else -1
        if len(routers) >= MANY_WAYS_IN and not graph.subnet[far].may_be_lan:
            self._ways_in[router_of[far]].append(routers)
        # A silent router has a stand-in for each way out, so only those that are shared tell.
        if len(routers) > graph.is_stand_in(far):
            for end in (router_of[far], ~far)[: 1 + graph.egress.isdisjoint(before)]:
                neighbours[end] |= routers
                for router in routers:
                    neighbours[router].add(end)
        return 10 + len(before)

    def _find_host(self, router: Node) -> int:
        """Routers come by rank, so a host's own host is known."""
        neighbours, rank = self._neighbours, self._rank(router)
        own, is_egress = neighbours[router], self._egress[router] > 0
        alike = self._egresses_beside(own, LEAST_EGRESS_SHARE if is_egress else LEAST_SHARE)
        met = self._met(own) if router in self._passed else Counter()
        alike += [
            (shared, other)
            for other, times in met.items()
            if (times > 1 or (len(own) == 1 and len(neighbours[other]) <= FEW_NEIGHBOURS))
            and (other >= 0 and self._rank(other) > rank)
            and (shared := len(own & neighbours[other])) >= LEAST_SHARE * len(own)
        ]
        alike = [(n, o) for n, o in alike if o not in own and self._may_be_one(router, o)]
        # An egress toward a router that hides its ingress is merged with others that lead there.
        for ways in self._ways_in.get(router, ()) if not (alike or is_egress) else ():
            alike += (m for m in self._egresses_beside(ways, LEAST_SHARE) if self._is_open(m[1]))
        if alike:
            _, host = max(alike, key=lambda match: (match[0], self._rank(match[1])))
            self.hosts[router] = self.hosts.get(host, host)
        elif is_egress and self._is_open(router):
            self.hosts[router] = router
        for neighbour in own if is_egress else ():
            self._egresses_by[neighbour].append(router)
        return 30 + len(own) + met.total()

    def _is_open(self, router: Node) -> bool:
        """Whether it may have addresses that are not known to be its own."""
        return self._may_be_one(router, router)

    def _egresses_beside(self, routers: set[Node], share: float) -> list[tuple[int, Node]]:
        """Those with this share of the routers for neighbours, each after how many."""
        beside = Counter(other for each in routers for other in self._egresses_by.get(each, ()))
        return [(count, other) for other, count in beside.items() if count >= share * len(routers)]

    def _met(self, own: set[Node]) -> Counter[Node]:
        """Routers beside the least connected of these, and beside how many."""
        met: Counter[Node] = Counter()
        shared = [(size, each) for each in own if (size := len(self._neighbours[each])) > 1]
        for _, neighbour in sorted(shared)[:SEARCHED]:
            met.update(self._neighbours[neighbour])
        return met
