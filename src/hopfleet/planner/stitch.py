"""Doubletree's step: from mid-path, forward into a tree and backward into a vantage's approaches.

When the first probe lands on an interface that is in both, it is the only one.
"""

from collections.abc import Container, Mapping
from itertools import pairwise
from types import MappingProxyType

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.planner.approaches import Hop
from hopfleet.planner.graph import MOST_NEARS
from hopfleet.planner.trace import MAX_HOPS, Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

NO_HOPS: Mapping[int, Address] = MappingProxyType({})
LEAP = 3  # hops


async def stitch(
    trace: Trace,
    tree: Tree,
    start: int,
    known: Mapping[int, Address] = NO_HOPS,
    *,
    end: End | None = None,
    back_to: int = MAX_HOPS,
    stop_set: Container[Address] | None = None,
) -> list[Hop]:
    """Complete a trace from `start`, enter it in both stop sets, and return its hops in order.

    Going backward it also stops at `known` hops, but never before it is `back_to` that hop.
    Going forward it stops at `stop_set`, which is the whole tree unless a part of it is given.
    """
    tracer, vantage = trace.tracer, trace.flow.vantage
    approaches = tracer.approaches
    hop = await trace.descend(start, "descend", lambda _: tree.descents)
    if not hop:
        return []
    stop = end or await _forward(trace, tree, hop, stop_set or tree.onward, back_to == MAX_HOPS)
    last = stop.hop if isinstance(stop, End) else stop
    if isinstance(stop, End) and trace.routers.get(last) != stop.address:
        raise Abandoned
    spared: list[Hop] = []

    def stops(hop: int, address: Address) -> bool:
        spared.clear()
        if hop > back_to or hop - 1 in trace.routers:
            return False
        if known.get(hop) == address or approaches.step(vantage, hop, address):
            return True
        if hop - 1 in trace.results:
            if hop - 2 not in trace.results:
                spared.extend(_hot_router_past_silence(trace, hop, address, known.get(hop - 2)))
        elif near := _hot_router_before(trace, hop, address, known.get(hop - 1)):
            spared.append((hop - 1, near))
        else:
            spared.extend(_hot_egress_before(trace, hop, address))
        return bool(spared)

    first = await trace.backward(last, stops)
    measured = trace.hops(first, last)
    hops = spared + measured if spared and 0 < first - spared[-1][0] <= 2 else measured
    if isinstance(stop, End):
        _note_end(tracer, tree, hops[-1][1])
    tree.extend(hops)
    tree.sight(vantage, measured)
    if not first:
        approaches.add(vantage, *hops[0], None, hops[0][0] - 1)
    if approaches.step(vantage, *hops[0]):
        for (near_hop, near), (far_hop, far) in pairwise(hops):
            approaches.add(vantage, far_hop, far, near, far_hop - near_hop - 1)
        crossing = tree.crossings.get(vantage)
        # The earlier a measured flow takes over, the less of the path is inferred.
        if crossing is None or (not spared and hops[0][0] <= crossing[0] and hops[0] != crossing):
            tree.cross(vantage, hops[0])
    return hops


async def take_up(tracer: Tracer, tree: Tree, vantage: int) -> tuple[Trace, int] | None:
    """The vantage's `begun` trace and its first hop, which saved results answer."""
    if (begun := tree.begun.pop(vantage, None)) is None:
        return None
    target, number, hop = begun
    trace = Trace(tracer, tracer.saved_flow(vantage, tree.prefix, tree.priority, target, number))
    await trace.probe(hop, "blind", tracer.blind[hop])
    return trace, hop


class Shy:
    """A stop set that also stops short of hot routers."""

    def __init__(self, tracer: Tracer, stop_set: Container[Address], priority: int) -> None:
        self._tracer, self._stop_set, self._priority = tracer, stop_set, priority

    def __contains__(self, address: object) -> bool:
        assert isinstance(address, bytes)
        return address in self._stop_set or self._tracer.leads_to_hot(address, self._priority)


async def _forward(
    trace: Trace, tree: Tree, hop: int, stop_set: Container[Address], may_leap: bool
) -> int | End:
    """Leap over hot routers: on the walk back, the routers after them will name them."""
    tracer = trace.tracer
    while may_leap and hop + LEAP <= MAX_HOPS:
        stop = await trace.forward(hop, Shy(tracer, stop_set, tree.priority))
        if isinstance(stop, End) or trace.routers[stop] in tree.onward:
            return stop
        context = tracer.graph.around(trace.routers[stop], -LEAP)
        hop = await trace.descend(stop + LEAP, "leap", lambda _: context)  # noqa: B023
        hop = max(hop, stop)  # after many silences, a descent takes long steps
        may_leap = hop == stop + LEAP
    return await trace.forward(hop, stop_set)


def _hot_router_before(
    trace: Trace, hop: int, address: Address, expected: Address | None
) -> Address | None:
    """A reply on a known point-to-point link also names the router before it. If that one is hot,
    and the vantage has met it at that very hop, it need not be asked."""
    tracer, vantage = trace.tracer, trace.flow.vantage
    graph, approaches = tracer.graph, tracer.approaches
    nears = graph.nears.get(address)
    if not nears or nears[0][1] or not tracer.is_hot(nears[0][0]) or graph.is_shared(address):
        return None
    interfaces = approaches.steps[vantage].keys() & tracer.ledger.account(nears[0][0]).addresses
    met = sorted(near for near in interfaces if approaches.step(vantage, hop - 1, near))
    if expected in tracer.ledger.account(nears[0][0]).addresses:
        met.insert(0, expected)
    # A router that answers from the way out has another address for each next hop.
    linked = [near for near in met if (near, address, 0) in graph.links]
    if linked or not met or any(share_a_link(near, address) for near, _ in nears):
        return next(iter(linked), None)
    if all(len(graph.fars[near]) == 1 for near, _ in nears):
        return None  # one successor is too little to be sure that these are the hot router's
    return None if graph.is_shared(met[0]) or graph.is_shared(nears[0][0]) else met[0]


def _hot_router_past_silence(
    trace: Trace, hop: int, address: Address, expected: Address | None
) -> list[Hop]:
    """The same across a silent router, which is in no stop set. Many routers may lead to it, so
    the vantage must have met only one of them at that hop."""
    tracer, vantage = trace.tracer, trace.flow.vantage
    nears = tracer.graph.nears.get(address, ())[:MOST_NEARS]
    if trace.results[hop - 1].responder or any(gap != 1 for _, gap in nears):
        return []
    if expected and tracer.graph.joins(expected, address, 1):
        met = [expected]
    else:
        met = [near for near, _ in nears if tracer.approaches.step(vantage, hop - 2, near)]
    is_alone = len(set(map(tracer.ledger.identity, met))) == 1
    return [(hop - 2, met[0])] if is_alone and tracer.is_hot(met[0]) else []


def _hot_egress_before(trace: Trace, hop: int, address: Address) -> list[Hop]:
    """The two hops before, where a hot router answers from the way out. The link names that
    address, and the vantage's way in is the one by which it met the router's others."""
    tracer, vantage = trace.tracer, trace.flow.vantage
    graph, approaches = tracer.graph, tracer.approaches
    nears = graph.nears.get(address, ())
    if len(nears) != 1 or not tracer.is_hot(egress := nears[0][0]) or not graph.is_egress(egress):
        return []
    met = approaches.steps[vantage].keys() & tracer.ledger.account(egress).addresses
    steps = [step for other in sorted(met) if (step := approaches.step(vantage, hop - 1, other))]
    ways_in = {tracer.ledger.identity(s.near): s.near for s in steps if s.near and not s.gap}
    if len(ways_in) != 1 or not graph.joins(near := ways_in.popitem()[1], egress, 0):
        return []
    return [(hop - 2, near), (hop - 1, egress)]


def _note_end(tracer: Tracer, tree: Tree, address: Address) -> None:
    tracer.last_hops[address] = tracer.last_hops.get(address, 0) + 1
    if tree.onward:  # the first entry of a tree is its first last hop
        tracer.graph.add_siblings(next(iter(tree.onward)), address, terminal=True)
