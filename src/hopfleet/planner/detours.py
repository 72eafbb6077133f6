"""Doubletree's blind spot: a vantage may reach one interface, at one hop, by two different routes,
chosen by destination. So inferred hops are spot-checked, more often where they have erred."""

from contextlib import suppress
from itertools import pairwise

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
        with suppress(Abandoned):
            hops = await stitch(trace, tree, hop, back_to=hop)
            if hops and approaches.step(vantage, *hops[0]):
                tree.cross(vantage, hops[0])
                missed = {address for _, address in inferred} - {a for _, a in tree.path(vantage)}
                approaches.errors.update((vantage, address) for address in missed | {key})
                approaches.checks.update((vantage, address) for address in missed - {key})
        return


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
