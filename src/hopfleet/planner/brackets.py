"""Sparing a hot router, by asking the cooler hops on either side.

If it hides its ingress, its links are pairs of a router before it and one of its addresses. They
are very many, and most flows take one that is known. The hop after tells the address, and the hop
before the other end.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.planner.trace import Trace
from hopfleet.planner.tracer import Tracer

SIDE_CHANCE = 0.8  # that the expected router answers
COOLER = 1.5  # times, for a router to be asked in place of the hot one before it


class Bracket(NamedTuple):
    """What is expected at three hops in a row."""

    near: Address | None
    far: Address
    after: Address | None

    def pays(self, tracer: Tracer) -> bool:
        near, far, after = self
        graph = tracer.graph
        if not (near and after and tracer.is_hot(far) and graph.may_pair(far)):
            return False
        is_hottest = tracer.heat(far) > max(tracer.heat(near), tracer.heat(after))
        return is_hottest and graph.joins(far, after, 0)


async def ask_between(
    trace: Trace,
    hop: int,
    bracket: Bracket,
    pool: str,
    context: Context,
    chance: float,
    joins: Callable[[Address, Address], bool],
) -> Address | None:
    """Who answers at a hop, or would. `joins` tells whether a link is known."""
    tracer, (_, far, after) = trace.tracer, bracket

    def pays() -> bool:
        return hop > 1 and bracket.pays(tracer)

    if not pays() and await trace.probe_unless(pays, hop, pool, context, far, chance):
        return trace.routers.get(hop)
    await trace.probe(hop + 1, pool, context, after, SIDE_CHANCE)
    if (foretold := _address_before(trace, hop + 1, far)) is None:
        await trace.probe(hop, pool, context, far, min(chance, SIDE_CHANCE))
        return trace.routers.get(hop)
    await trace.probe(hop - 1, pool, tracer.graph.before(foretold))
    before = trace.routers.get(hop - 1)

    def is_known() -> bool:
        return before is None or joins(before, foretold)

    trace.flow.optional &= is_known()  # a new link is seen through
    if is_known() or not await trace.probe_unless(is_known, hop, pool, None, foretold):
        tracer.graph.coverage.hit(trace.flow, foretold)
        return foretold
    if hop in trace.routers:
        await trace.backward(hop, lambda at, _: at < hop)
    return trace.routers.get(hop)


async def comes_through(
    trace: Trace, hop: int, bracket: Bracket, fans: Mapping[Address | None, Context]
) -> bool:
    """Whether the cooler hop after a hot router that shows its ingress tells that a flow came
    through it. `fans` has a context for the probes past each router."""
    tracer, graph, (_, far, after) = trace.tracer, trace.tracer.graph, bracket
    if not (after and tracer.is_hot(far)) or COOLER * tracer.heat(after) > tracer.heat(far):
        return False
    if graph.may_pair(after) or graph.may_pair(far) or not graph.joins(far, after, 0):
        return False
    await trace.probe(hop + 1, "branch", fans[tracer.ledger.identity(far)], after, SIDE_CHANCE)
    answer = trace.routers.get(hop + 1)
    if answer is None or not graph.joins(far, answer, 0):
        return False
    tracer.ledger.account(far).spared += 1  # so that its stretches stay within their cap
    return True


def _address_before(trace: Trace, hop: int, like: Address) -> Address | None:
    """The address that the link into this hop's answer leaves from, if it is one `like` this."""
    graph, answer = trace.tracer.graph, trace.routers.get(hop)
    if answer is None or answer in graph.unstable or graph.may_pair(answer):
        return None
    if like in graph.faces:
        face = graph.faces[like].get(trace.flow.vantage)
        has_seen = face and graph.coverage.viewers[face] >> trace.flow.vantage & 1
        return face if face and has_seen and graph.joins(face, answer, 0) else None
    nears = graph.nears.get(answer, ())
    if len(nears) != 1 or nears[0][1]:
        return None
    near = nears[0][0]
    return near if near == like or graph.is_egress(near) else None
