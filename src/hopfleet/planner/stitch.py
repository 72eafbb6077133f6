"""Doubletree's step: from mid-path, forward into a tree and backward into a vantage's approaches.

When the first probe lands on an interface that is in both, it is the only one.
"""

from collections.abc import Container
from itertools import pairwise

from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.trace import End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# An interface that this many flows have reached has no unseen sibling, but for a chance of 2**-7.
FLOWS_PER_INTERFACE = 7
SIGHTINGS_KEPT = 4


async def stitch(
    trace: Trace, tree: Tree, start: int, known: Container[Hop] = (), *, end: End | None = None
) -> list[Hop]:
    """Complete a trace that has been probed at `start`, and enter it in both stop sets.

    Going backward it also stops at `known` hops. Returns the hops that it measured, in order.
    """
    tracer, vantage = trace.tracer, trace.flow.vantage
    approaches = tracer.approaches
    hop = await trace.descend(start, "descend", lambda _: tree.contexts["descend"])
    if not hop:
        return []
    stop = end or await trace.forward(hop, tree.onward)
    last = stop.hop if isinstance(stop, End) else stop
    first = await trace.backward(
        min(hop, last), lambda h, a: (h, a) in known or approaches.step(vantage, h, a)
    )
    hops = trace.hops(first, last)
    if isinstance(stop, End):
        _note_end(tracer, tree, hops[-1][1])
    tree.extend(hops)
    if not first:
        approaches.add(vantage, *hops[0], None, hops[0][0] - 1)
    if approaches.step(vantage, *hops[0]):
        for (near_hop, near), (far_hop, far) in pairwise(hops):
            approaches.add(vantage, far_hop, far, near, far_hop - near_hop - 1)
        if vantage not in tree.crossings:
            tree.cross(vantage, hops[0])
    for hop, address in hops:
        sight(tracer, tree, vantage, hop, address)
    return hops


def sight(tracer: Tracer, tree: Tree, vantage: int, hop: int, address: Address) -> None:
    """Remember how to reach an interface again, in case too few flows come by it."""
    graph = tracer.graph
    if graph.hits[address] < FLOWS_PER_INTERFACE and address not in graph.foreign:
        sightings = tree.sightings.setdefault(address, [])
        if len(sightings) < SIGHTINGS_KEPT and (vantage, hop) not in sightings:
            sightings.append((vantage, hop))


def _note_end(tracer: Tracer, tree: Tree, address: Address) -> None:
    tracer.last_hops[address] = tracer.last_hops.get(address, 0) + 1
    if tree.onward:  # the first entry of a tree is its first last hop
        tracer.graph.add_siblings(next(iter(tree.onward)), address, terminal=True)
