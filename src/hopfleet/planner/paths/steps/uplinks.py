"""The hop after each gateway. That may choose its uplink by prefix, and no other vantage's flows
show it, nor any later hop that answers from a loopback."""

from contextlib import suppress
from itertools import islice

from hopfleet.planner.model.graph import Interface, Link
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Unsent

_STEP = "step"


async def check_uplinks(tracer: Tracer, tree: Tree) -> None:
    """Measure those that its walks have only inferred."""

    async def check(vantage: int, link: Link) -> None:
        if link.arc.interfaces.isdisjoint(tree.answered) and not tracer.is_hot(link.far):
            with suppress(Unsent):
                await step_from(tracer, tree, tracer.flow(tree, vantage), link.near.node, 1, _STEP)

    async def check_silence(vantage: int, start: Interface) -> None:
        flow = tracer.flow(tree, vantage)
        with suppress(Unsent):
            if await tracer.ask(flow, 2, [(None, 0.9)], _STEP):
                await Walk(tracer, tree, flow, _STEP).run(start, 0)

    checks = [check(*each) for each in _uplinks(tree).items()]
    for start, [(vantage, _)] in tree.ingresses.items():
        if (arcs := tree.next.get(start.node)) and arcs[0].between[1:2] == (None,):
            checks.append(check_silence(vantage, start))
    await tracer.tasks.gather(checks)


def _uplinks(tree: Tree) -> dict[int, Link]:
    """By vantage, if both its first hops answer."""
    tree.refresh()
    found = {}
    for start, [(vantage, _)] in tree.ingresses.items():
        arcs = [
            arc
            for arc in islice(tree.reference_path(start.node), 2)
            if arc.links and not arc.between
        ]
        if len(arcs) == 2 and arcs[1].far.before:  # which its end has not
            found[vantage] = arcs[1].links[0]
    return found
