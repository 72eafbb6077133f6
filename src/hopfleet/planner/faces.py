"""Routers that answer from the interface that leads back to the asker, and so show different
vantages different faces. A tree holds one of them, so each vantage is asked once for its own."""

from contextlib import suppress
from itertools import pairwise

from hopfleet.core.addresses import Address
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

# To rule out that a balancer chooses between the two addresses:
FLOWS_TO_RULE_OUT, ANSWERS_TO_RULE_OUT = (2, 4, 8), 6
ATTEMPTS = 3
MOST_SWEPT = 100  # vantages for one tree; the map lends a face to those that were never asked
IDLE_SWEEPS = 3  # that find no new vantage, after which grafts no longer look


async def unmask(tracer: Tracer, tree: Tree) -> None:
    """Test the addresses that lie between the same two routers, but have no vantage in common."""
    graph, identity = tracer.graph, tracer.ledger.identity
    first: dict[tuple[Address, Address | None], Address] = {}
    tests = []
    for (near, far, after), places in tree.sightings.items():
        if near is None:
            continue
        other = first.setdefault((identity(near), identity(after[0]) if after else None), far)
        known = far in graph.faces and other in graph.faces
        if not (known or graph.seen_together(far, other) or (far, other) in graph.tested):
            graph.tested.update(((far, other), (other, far)))
            tests.append(_test_in_turn(tracer, tree, places[0], far, other))
    await tracer.tasks.gather(tests)


async def _test_in_turn(
    tracer: Tracer, tree: Tree, place: Place, own: Address, other: Address
) -> None:
    """A router's first test goes alone. Once it has two faces, its other addresses need none."""
    graph, account = tracer.graph, tracer.ledger.account(own)
    if other in account.addresses:
        if (first := graph.first_tests.get(account.identity)) is None:
            first = tracer.tasks.spawn(_test(tracer, tree, *place, own, other))
            graph.first_tests[account.identity] = first
            return await first
        await first
        if graph.seen_together(own, other):
            return None
        if not graph.faces.keys().isdisjoint(tracer.ledger.account(own).addresses):
            return graph.add_faces(own, other)
    return await _test(tracer, tree, *place, own, other)


async def _test(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, own: Address, other: Address
) -> None:
    """They are two faces if no balancer ever takes the vantage to the other."""
    answers: list[Address | None] = [own]
    for flows in FLOWS_TO_RULE_OUT:
        answers += await tracer.tasks.gather(
            _ask(tracer, tree, vantage, hop, own) for _ in range(flows)
        )
        if other in answers:
            return
        if answers.count(own) >= ANSWERS_TO_RULE_OUT:
            tracer.graph.add_faces(own, other)
            return


async def find_faces(tracer: Tracer, tree: Tree) -> None:
    """For the vantages whose paths in this tree meet a two-faced router."""
    graph, identity = tracer.graph, tracer.ledger.identity
    if graph.faces.keys().isdisjoint(tree.onward.keys()):
        return
    links = {(identity(near), o.far) for near, o in tree.onward.items() if o.far in graph.faces}
    if tree.base and all(far and graph.idle_sweeps[n, far] >= IDLE_SWEEPS for n, far in links):
        return
    wanted, new_links = [], set()
    for vantage in tracer.rng.sample(range(tracer.vantages), min(tracer.vantages, MOST_SWEPT)):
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
        # Nearly every vantage meets a hot router anyway, and the map will know its face.
        trace.flow.optional = graph.faces[address].get(vantage) != address or tracer.is_hot(address)
        with suppress(Abandoned):
            await trace.probe(hop, "face", None, address)
            if (face := trace.routers.get(hop)) is None:
                continue
            if (near, face, 0) not in graph.links:
                await trace.backward(hop, lambda at, _: at < hop)
            if face not in graph.longest_gap:
                await trace.forward(hop, tree.onward)
            if face != address and graph.seen_together(face, address):
                return
            if face in graph.faces or identity(face) == identity(address):
                graph.add_faces(address, face)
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
