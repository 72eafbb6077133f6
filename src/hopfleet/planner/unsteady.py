"""Behind a per-packet balancer no link can be proved, so a spine may mix branches. The map lists
all that the vantage has met there, and with enough replies one whole flow is among them."""

from contextlib import suppress

from hopfleet.planner import constants
from hopfleet.planner.graph import Interface
from hopfleet.planner.probing import Unsent
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree


async def list_branches(tracer: Tracer, tree: Tree) -> None:
    """From every vantage that crosses a doubted step, if the tree's block affords that."""
    if not tracer.proving.doubted:
        return
    tree.refresh()
    places = [
        (vantage, *step)
        for [(vantage, _)] in tree.doors.values()
        for step in _unsteady(tracer, tree, vantage)
    ]
    probes = len(places) * constants.UNSTEADY_FLOWS
    if not tracer.allowance(tree.destination).take("unsteady", probes=probes):
        return

    async def ask(place: tuple[int, int, Interface]) -> None:
        vantage, hop, far = place
        if not tracer.is_hot(far):
            with suppress(Unsent):
                footprint = [(far.address, constants.PASSING)]
                await tracer.ask(tracer.flow(tree, vantage), hop, footprint, "unsteady")

    width = min(probes, constants.SPOTS_AT_ONCE)
    await tracer.tasks.each(places * constants.UNSTEADY_FLOWS, ask, width)


def _unsteady(tracer: Tracer, tree: Tree, vantage: int) -> list[tuple[int, Interface]]:
    """The hops and far ends of the vantage's steps, from its first doubted one to its last."""
    steps, hop = [], 0
    for arc in tree.spine(tracer.graph.vantages[vantage].node):
        if arc.far is not tracer.graph.end.node:
            steps.append((hop := hop + arc.length, arc))
    doubted = [n for n, (_, arc) in enumerate(steps) if tracer.is_doubted(arc)]
    steps = steps[doubted[0] : doubted[-1] + 1] if doubted else []
    return [(hop, arc.links[0].far) for hop, arc in steps]
