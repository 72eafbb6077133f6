"""The hop after each gateway, which may choose its uplink by prefix."""

from contextlib import suppress

from hopfleet.core.tasks import Future, Work
from hopfleet.planner.model.graph import Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.steps.spanning import LATE_SHARE
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Unsent

_STEP = "step"
PATIENCE_S = 20.0  # for a probe, a silence and a proof


async def check_uplinks(tracer: Tracer, tree: Tree) -> None:
    """Those that are silent, since another that answers would end that silence."""

    async def check_silence(vantage: int, start: Interface) -> None:
        flow = tracer.flow(tree, vantage)
        with suppress(Unsent):
            if await tracer.ask(flow, 2, [(None, 0.9)], _STEP):
                await Walk(tracer, tree, flow, _STEP).run(start, 0)

    checks = []
    for start, [(vantage, _)] in tree.ingresses.items():
        if (arcs := tree.next.get(start.node)) and arcs[0].between[1:2] == (None,):
            checks.append(check_silence(vantage, start))
    await ask_vantages(tracer, checks)


async def ask_vantages(tracer: Tracer, checks: list[Work[None]]) -> None:
    """Checks that each serve one vantage, at its own routers. A large fleet always has some slow
    ones, so its trees go on without those."""
    tasks, over = tracer.tasks, Future[None]()

    async def run() -> None:
        await tasks.gather(checks)
        tasks.resolve(over, None)

    tracer.pairings.start(run())
    if checks and LATE_SHARE * len(tracer.graph.vantages) > 1:
        tasks.after(tracer.prober.until(tracer.prober.now + PATIENCE_S), tasks.resolve, over, None)
    await over
