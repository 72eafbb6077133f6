"""Load balancers' branches, by the MDA's stopping rule with evidence pooled over the fleet.

The MDA stops at a hop when the flows sent outnumber the branches found about seven to one. The
same holds when every branch has been reached by seven flows, whoever sent them and wherever they
were going. Put that way it needs no per-hop state, and busy interfaces meet it for free.
"""

from contextlib import suppress

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.planner.stitch import FLOWS_PER_INTERFACE, stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

MOST_ROUNDS = 3  # for an interface that few flows reach


async def enumerate_branches(tracer: Tracer, tree: Tree) -> None:
    """Top up the interfaces that the tree's traces came by, and those that this brings to light."""
    done: set[Address] = set()
    while pending := [address for address in tree.sightings if address not in done]:
        done.update(pending)
        await tracer.tasks.gather(_top_up(tracer, tree, address) for address in pending)
    tree.sightings.clear()


async def _top_up(tracer: Tracer, tree: Tree, address: Address) -> None:
    hits, sightings, context = tracer.graph.hits, tree.sightings[address], Context()
    for _ in range(MOST_ROUNDS if is_identity(address) else 0):
        missing = FLOWS_PER_INTERFACE - hits[address]
        if missing <= 0:
            return
        await tracer.tasks.gather(
            _try_flow(tracer, tree, address, *sightings[i % len(sightings)], context)
            for i in range(missing)
        )


async def _try_flow(
    tracer: Tracer, tree: Tree, address: Address, vantage: int, hop: int, context: Context
) -> None:
    trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
    with suppress(Abandoned):
        await trace.probe(hop, "branch", context, address, 0.8)
        other = trace.routers.get(hop)
        if other is not None and other != address:
            tracer.graph.add_siblings(address, other, terminal=False)
            if other not in tree.onward:
                await stitch(trace, tree, hop)
