"""Doubletree's blind spot: a vantage may reach one interface, at one hop, by two different routes,
chosen by destination. So inferred hops are spot-checked, more often where they have erred."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.graph import anonymous
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

CHECKED_HOPS = range(2, 10)  # routes part in the first few networks, if at all
PRIOR_ERRORS, PRIOR_CHECKS = 0.3, 2.0
TOLERATED = 0.05  # the chance of error at which an interface is no longer checked every time
SPOT_CHECKS = 0.05  # of the other paths
FLOWS_TO_DIFFER = (1, 3)  # more, before a different answer is blamed on routing

# To call a hop silent that is not is the worse error, and asking a silent router costs little.
TOLERATED_SILENT = 0.005

REVIEWED_PER_PREFIX = 4  # vantages
LEAST_DETOUR = 2  # routers; a route that differs in one is nearly always a balancer's branch
MOST_RIVALS = 32  # ways to one interface


class Doubt(NamedTuple):
    vantage: int
    hop: int
    expected: Address | None  # None for silence


async def check_approach(tracer: Tracer, tree: Tree, vantage: int, crossing: Hop) -> None:
    """Probe the inferred hops most likely to be wrong. If one is, trace the real route."""
    inferred = tracer.approaches.path(vantage, *crossing)
    doubts: list[tuple[int, Address, Address | None]] = [
        (near_hop + 1, anonymous(near), None)
        for (near_hop, near), (far_hop, _) in pairwise(inferred)
        if far_hop > near_hop + 1 and _risk(tracer, vantage, anonymous(near)) > TOLERATED_SILENT
    ]
    if riskiest := _riskiest(tracer, vantage, inferred[:-2]):
        doubts.append((*riskiest, riskiest[1]))
    approaches = tracer.approaches
    approaches.checks.update((vantage, key) for _, key, _ in doubts)
    asked = (_detour(tracer, tree, vantage, hop, expected) for hop, _, expected in doubts)
    for (hop, key, _), trace in zip(doubts, await tracer.tasks.gather(asked), strict=True):
        if trace is None:
            continue
        if await _reroute(trace, tree, hop):
            missed = {address for _, address in inferred} - {a for _, a in tree.path(vantage)}
            approaches.errors.update((vantage, address) for address in missed | {key})
            approaches.checks.update((vantage, address) for address in missed - {key})
        return


async def review(tracer: Tracer, tree: Tree) -> None:
    """Check a tree's paths where the grown map gives cause for doubt. One vantage is asked for all
    that share a doubt, and the others only if it proves right."""
    await tracer.mature
    doubts: defaultdict[Address, list[Doubt]] = defaultdict(list)
    reviewed = min(tracer.vantages, REVIEWED_PER_PREFIX * tree.weight)
    for vantage in tracer.rng.sample(range(tracer.vantages), reviewed):
        _cut_short(tracer, tree, vantage)
        for key, doubt in _doubts(tracer, tree, vantage):
            doubts[key].append(doubt)
    rerouted: set[int] = set()

    async def is_wrong(doubt: Doubt) -> bool:
        trace = None if tracer.closing else await _detour(tracer, tree, *doubt)
        if trace and doubt.vantage not in rerouted:
            rerouted.add(doubt.vantage)
            await _reroute(trace, tree, doubt.hop)
        return trace is not None

    async def settle(first: Doubt, *others: Doubt) -> None:
        if await is_wrong(first):
            await tracer.tasks.gather(map(is_wrong, others))

    await tracer.tasks.gather(settle(*shared) for shared in doubts.values())


def _cut_short(tracer: Tracer, tree: Tree, vantage: int) -> None:
    """No route passes a router twice. An approach and a tree that do so meet earlier than they
    were thought to."""
    if (crossing := tree.crossings.get(vantage)) is None:
        return
    path = tree.path(vantage)
    last_at = {tracer.ledger.identity(address): hop for hop, address in path}
    for hop, address in path:
        is_repeated = last_at[tracer.ledger.identity(address)] > hop + 1
        if hop < crossing[0] and is_repeated:
            met = [(at, a) for at, a in path if at <= hop and a in tree.onward]
            if met:
                tree.cross(vantage, met[-1])
            return


def _doubts(tracer: Tracer, tree: Tree, vantage: int) -> Iterator[tuple[Address, Doubt]]:
    """Each after the router that it is about."""
    approaches, identity = tracer.approaches, tracer.ledger.identity
    if tree.base:  # whose silent hops were checked toward another prefix
        for (near_hop, near), (far_hop, _) in pairwise(tree.path(vantage)):
            if far_hop > near_hop + 1 and near not in tree.onward:
                yield anonymous(identity(near)), Doubt(vantage, near_hop + 1, None)
    if (crossing := tree.crossings.get(vantage)) is None:
        return
    path = approaches.path(vantage, *crossing)
    yield from _erred_before(tracer, vantage, path)
    for index in range(2, len(path)):
        hop, far = path[index]
        for near, gap in tracer.graph.nears.get(far, ())[:MOST_RIVALS]:
            rival = hop - 1 - gap, near
            if rival != path[index - 1] and approaches.step(vantage, *rival):
                theirs = {(at, identity(a)) for at, a in approaches.path(vantage, *rival)}
                own = [(at, a) for at, a in path[:index] if (at, identity(a)) not in theirs]
                if len(own) >= LEAST_DETOUR:
                    at, address = min(own, key=lambda hop: tracer.heat(hop[1]))
                    yield identity(address), Doubt(vantage, at, address)
                    break


def _erred_before(tracer: Tracer, vantage: int, path: list[Hop]) -> list[tuple[Address, Doubt]]:
    """The silent hops of an approach, and its one worst other, that proved wrong elsewhere."""
    errors = tracer.approaches.errors
    silent = [
        (anonymous(near), Doubt(vantage, hop + 1, None))
        for (hop, near), (far_hop, _) in pairwise(path)
        if far_hop > hop + 1 and errors[vantage, anonymous(near)]
    ]
    erred = [(hop, a) for hop, a in path[:-1] if errors[vantage, a] and not tracer.is_hot(a)]
    if silent or not erred:
        return silent
    hop, address = max(erred, key=lambda hop: _risk(tracer, vantage, hop[1]))
    return [(tracer.ledger.identity(address), Doubt(vantage, hop, address))]


async def _reroute(trace: Trace, tree: Tree, hop: int) -> bool:
    """Make a trace that went elsewhere at this hop its vantage's path."""
    vantage = trace.flow.vantage
    with suppress(Abandoned):
        hops = await stitch(trace, tree, hop, back_to=hop)
        if hops and trace.tracer.approaches.step(vantage, *hops[0]):
            tree.cross(vantage, hops[0])
            return True
    return False


def _risk(tracer: Tracer, vantage: int, address: Address) -> float:
    errors, checks = tracer.approaches.errors, tracer.approaches.checks
    return (errors[vantage, address] + PRIOR_ERRORS) / (checks[vantage, address] + PRIOR_CHECKS)


def _riskiest(tracer: Tracer, vantage: int, hops: list[Hop]) -> Hop | None:
    risks = [
        (_risk(tracer, vantage, address), (hop, address))
        for hop, address in hops
        if hop in CHECKED_HOPS and not tracer.is_hot(address)
    ]
    if risks and max(risks)[0] >= TOLERATED:
        return max(risks)[1]
    return tracer.rng.choice(risks)[1] if risks and tracer.rng.random() < SPOT_CHECKS else None


async def _detour(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, expected: Address | None
) -> Trace | None:
    """A trace that went elsewhere at this hop, if no flow goes where it was expected to."""
    identity, graph = tracer.ledger.identity, tracer.graph

    def agrees(answer: Address | None) -> bool:
        if answer is None or expected is None:
            return answer is expected
        return identity(answer) == identity(expected) or graph.are_siblings(answer, expected)

    async def attempt() -> Trace | None:
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        trace.flow.optional = expected is not None
        try:
            result = await trace.probe(hop, "detour", tree.contexts["detour"], expected, 0.8)
        except Abandoned:
            return None
        trace.flow.optional = False
        return None if agrees(result.responder) else trace

    traces = [await attempt()]
    for flows in FLOWS_TO_DIFFER:
        if all(traces):
            traces += await tracer.tasks.gather(attempt() for _ in range(flows))
    return traces[0] if all(traces) else None
