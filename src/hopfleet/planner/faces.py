"""Routers that answer from the interface that leads back to the asker, and so show different
vantages different faces. A tree holds one of them, so each vantage is asked once for its own."""

from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

FLOWS_TO_RULE_OUT = (2, 4)  # that a balancer chooses between the two addresses
IDLE_SWEEPS = 3  # that find no new vantage, after which grafts no longer look


async def is_two_faced(
    tracer: Tracer, tree: Tree, trace: Trace, hop: int, near: Address, expected: Address
) -> bool:
    """Whether a trace that did not get the `expected` answer at a hop got that router's other face."""
    vantage, other, identity = trace.flow.vantage, trace.routers[hop], tracer.ledger.identity
    ours, theirs = tree.onward.get(other), tree.onward.get(expected)
    if not ours or not theirs or expected in tracer.approaches.steps[vantage]:
        return False
    same_next = ours.far == theirs.far or bool(
        ours.far and theirs.far and identity(ours.far) == identity(theirs.far)
    )
    if not same_next and identity(other) != identity(expected):
        return False
    for flows in FLOWS_TO_RULE_OUT:
        asked = (_ask(tracer, tree, vantage, hop, other) for _ in range(flows))
        if set(await tracer.tasks.gather(asked)) != {other}:
            return False
    before = trace.routers.get(hop - 1) or await _ask(tracer, tree, vantage, hop - 1, near)
    return before is not None and identity(before) == identity(near)


async def find_faces(tracer: Tracer, tree: Tree) -> None:
    """For every vantage whose path in this tree meets a two-faced router."""
    graph = tracer.graph
    wanted = {
        a for a in graph.faces.keys() & tree.onward.keys() if len(graph.faces[a]) < tracer.vantages
    }
    if tree.base is not None:
        wanted = {address for address in wanted if graph.idle_sweeps[address] < IDLE_SWEEPS}
    if not wanted:
        return
    missing = [
        (vantage, hop, address)
        for vantage in range(tracer.vantages)
        for hop, address in tree.path(vantage)
        if address in wanted and vantage not in graph.faces[address]
    ]
    graph.idle_sweeps.update(wanted.difference(address for _, _, address in missing))
    for vantage, _, address in missing:
        graph.faces[address].add(vantage)
    await tracer.tasks.gather(_find_face(tracer, tree, *place) for place in missing)


async def _find_face(tracer: Tracer, tree: Tree, vantage: int, hop: int, address: Address) -> None:
    graph, seen = tracer.graph, tracer.approaches.steps[vantage]
    if address in seen:
        return
    trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
    with suppress(Abandoned):
        await trace.probe(hop, "face", None, address)
        face = trace.routers.get(hop)
        if face is None or face == address:
            return
        if face not in tree.onward:  # a new face has new links
            await trace.backward(hop, lambda at, _: at < hop)
            await trace.forward(hop, tree.onward)
        if face in graph.faces or tracer.ledger.identity(face) == tracer.ledger.identity(address):
            graph.faces.setdefault(face, set())
            tracer.notebook.note("faces", vantage, address, face)
        else:  # a balancer took this flow past the router
            graph.faces[address].discard(vantage)


async def _ask(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, guess: Address
) -> Address | None:
    trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
    with suppress(Abandoned):
        await trace.probe(hop, "face", None, guess)
    return trace.routers.get(hop)
