"""A flow that has met one of its tree's routers at a distance that no known branch explains."""

from contextlib import suppress

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent


async def trace_back(tracer: Tracer, tree: Tree, flow: Flow, hop: int, reply: Interface) -> None:
    """To where it left the tree. The map learns the branch from its replies and their links."""
    if tree.loops or not tracer.is_steady(tree, flow.vantage):
        return
    at: Interface | None = reply
    with suppress(Unsent):
        while hop > 1 and not (at and tree.may_meet(at.node, (flow.vantage, hop))):
            nears = [link.near for link in at.before[: constants.FOOTPRINT]] if at else []
            if any(map(tracer.is_hot, nears)):
                break
            footprint = [(each.address, constants.PASSING / len(nears)) for each in nears]
            at = await tracer.ask(flow, hop := hop - 1, footprint, "branch")
            tree.refresh()
        if not (at and reply.node in at.node.before):  # or it has met a passing loop
            await tracer.proving.prove_all(flow)
