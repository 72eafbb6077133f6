"""A silent hop after a gateway. That may choose its uplink by prefix, and the other may answer."""

from contextlib import suppress

from hopfleet.planner.model.graph import Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Unsent

_STEP = "step"


async def check_uplinks(tracer: Tracer, tree: Tree) -> None:
    async def check_silence(vantage: int, start: Interface) -> None:
        flow = tracer.flow(tree, vantage)
        with suppress(Unsent):
            if await tracer.ask(flow, 2, [(None, 0.9)], _STEP):
                await Walk(tracer, tree, flow, _STEP).run(start, 0)

    checks = []
    for start, [(vantage, _)] in tree.ingresses.items():
        if (arcs := tree.next.get(start.node)) and arcs[0].between[1:2] == (None,):
            checks.append(check_silence(vantage, start))
    await tracer.tasks.gather(checks)
