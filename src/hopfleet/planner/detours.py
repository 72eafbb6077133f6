"""Doubletree's blind spot: a vantage may reach one interface, at one hop, by two different routes,
chosen by destination. So approaches are spot-checked, the more often the more they have erred."""

from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

CHECKED_HOPS = range(2, 10)  # routes part in the first few networks, if at all
PRIOR_ERRORS, PRIOR_CHECKS = 0.3, 2.0
TOLERATED = 0.05  # the chance of error at which an interface is no longer checked every time
SPOT_CHECKS = 0.05  # of the other paths
FLOWS_TO_DIFFER = (1, 3)  # more, before a different answer is blamed on routing


async def check_approach(tracer: Tracer, tree: Tree, vantage: int, crossing: Hop) -> None:
    """Probe the inferred hop most likely to be wrong. If it is, trace the real route."""
    approaches = tracer.approaches
    checks, errors = approaches.checks, approaches.errors
    inferred = approaches.path(vantage, *crossing)[:-1]
    risks = [
        ((errors[vantage, a] + PRIOR_ERRORS) / (checks[vantage, a] + PRIOR_CHECKS), hop, a)
        for hop, a in inferred[:-1]
        if hop in CHECKED_HOPS and not tracer.is_hot(a)
    ]
    if not risks:
        return
    risk, hop, expected = max(risks)
    if risk < TOLERATED:
        if tracer.rng.random() > SPOT_CHECKS:
            return
        _, hop, expected = tracer.rng.choice(risks)
    checks[vantage, expected] += 1
    with suppress(Abandoned):
        if (trace := await _detour(tracer, tree, vantage, hop, expected)) is None:
            return
        hops = await stitch(trace, tree, hop, back_to=hop)
        if hops and approaches.step(vantage, *hops[0]):
            tree.cross(vantage, hops[0])
            passed = {address for _, address in tree.path(vantage)}
            missed = [(vantage, address) for _, address in inferred if address not in passed]
            errors.update(missed)
            checks.update(key for key in missed if key[1] != expected)


async def _detour(
    tracer: Tracer, tree: Tree, vantage: int, hop: int, expected: Address
) -> Trace | None:
    """A trace that went elsewhere at this hop, if no flow goes where it was expected to."""
    identity, graph = tracer.ledger.identity, tracer.graph

    async def attempt() -> Trace | None:
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        trace.flow.optional = True
        try:
            await trace.probe(hop, "detour", tree.contexts["detour"], expected, 0.8)
        except Abandoned:
            return None
        answer = trace.routers.get(hop)
        agrees = answer and (
            identity(answer) == identity(expected) or graph.are_siblings(answer, expected)
        )
        trace.flow.optional = False
        return None if agrees else trace

    traces = [await attempt()]
    for flows in FLOWS_TO_DIFFER:
        if all(traces):
            traces += await tracer.tasks.gather(attempt() for _ in range(flows))
    return traces[0] if all(traces) else None
