"""Routers that answer from the interface that leads back to the asker, and so show different
vantages different faces. A tree holds one of them, so each vantage is asked once for its own."""

from contextlib import suppress
from itertools import pairwise

from hopfleet.core.addresses import Address
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# To rule out that a balancer chooses between the two addresses:
FLOWS_TO_RULE_OUT, ANSWERS_TO_RULE_OUT = (2, 4, 8), 5
ATTEMPTS = 3
IDLE_SWEEPS = 3  # that find no new vantage, after which grafts no longer look


async def is_two_faced(
    tracer: Tracer, tree: Tree, trace: Trace, hop: int, near: Address, expected: Address
) -> bool:
    """Whether a trace got another face of the router that was `expected` at a hop."""
    vantage, other, identity = trace.flow.vantage, trace.routers[hop], tracer.ledger.identity
    ours, theirs = tree.onward.get(other), tree.onward.get(expected)
    if not ours or not theirs or expected in tracer.approaches.steps[vantage]:
        return False
    same_next = ours.far == theirs.far or bool(
        ours.far and theirs.far and identity(ours.far) == identity(theirs.far)
    )
    if not same_next and identity(other) != identity(expected):
        return False
    answers = [other]
    for flows in FLOWS_TO_RULE_OUT:
        asked = (_ask(tracer, tree, vantage, hop, other) for _ in range(flows))
        answers += filter(None, await tracer.tasks.gather(asked))
        if expected in answers:
            return False
        if answers.count(other) >= ANSWERS_TO_RULE_OUT:
            before = trace.routers.get(hop - 1)
            if before is None:
                with suppress(Abandoned):
                    await trace.backward(hop, lambda at, _: at < hop)
            return (before := trace.routers.get(hop - 1)) is None or (
                identity(before) == identity(near) or tracer.graph.joins(before, expected, 0)
            )
    return False


async def find_faces(tracer: Tracer, tree: Tree) -> None:
    """For every vantage whose path in this tree meets a two-faced router."""
    graph, identity = tracer.graph, tracer.ledger.identity
    if graph.faces.keys().isdisjoint(tree.onward.keys()):
        return
    links = {(identity(near), o.far) for near, o in tree.onward.items() if o.far in graph.faces}
    if tree.base and all(far and graph.idle_sweeps[n, far] >= IDLE_SWEEPS for n, far in links):
        return
    wanted, new_links = [], set()
    for vantage in range(tracer.vantages):
        for (near_hop, near), (hop, address) in pairwise(tree.path(vantage)):
            if (faces := graph.faces.get(address)) is None:
                continue
            face = faces.get(vantage)
            if face is None and address in tracer.approaches.steps[vantage]:
                face = faces[vantage] = address
            if face is None:
                faces[vantage] = address  # until it is known, so that it is asked for only once
                wanted.append((vantage, hop, near, address))
            elif not graph.joins(near, face, hop - near_hop - 1) and (near, face) not in new_links:
                new_links.add((near, face))
                wanted.append((vantage, hop, near, address))
    busy = {address for *_, address in wanted}
    graph.idle_sweeps.update((near, far) for near, far in links if far and far not in busy)
    await tracer.tasks.gather(_find_face(tracer, tree, *place) for place in wanted)


async def _find_face(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, near: Address, address: Address
) -> None:
    graph, identity = tracer.graph, tracer.ledger.identity
    for _ in range(ATTEMPTS):  # a balancer may take a flow past the router
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        trace.flow.optional = graph.faces[address].get(vantage) != address
        with suppress(Abandoned):
            await trace.probe(hop, "face", None, address)
            if (face := trace.routers.get(hop)) is None:
                continue
            if not graph.joins(near, face, 0):
                await trace.backward(hop, lambda at, _: at < hop)
            if face not in graph.longest_gap:
                await trace.forward(hop, tree.onward)
            if face in graph.faces or identity(face) == identity(address):
                graph.faces.setdefault(face, {})
                if graph.faces[address].get(vantage) == address != face:
                    graph.faces[address][vantage] = face
                    tracer.notebook.note("faces", vantage, address, face)
                return


async def _ask(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, guess: Address
) -> Address | None:
    trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
    with suppress(Abandoned):
        await trace.probe(hop, "face", None, guess)
    return trace.routers.get(hop)
