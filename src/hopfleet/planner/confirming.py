"""A link is published only when no route change or per-packet balancer can have made it up."""

from copy import copy
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.planner.graph import Link, Passage
from hopfleet.planner.prober import Flow
from hopfleet.planner.tracer import Tracer

GAP_RETRY_S = 1.5  # time for a drained bucket to refill, or to be noticed
GAP_RETRIES = 2
REPEATS = (2, 5)  # at each end, next to a per-packet balancer
TRIES = 4  # to get the answers, where some are lost

# Routers that still yield links are worth this many more optional probes.
REFUND = 16


class Sighting(NamedTuple):
    """One flow's answers at the two ends of a link."""

    flow: Flow
    link: Link
    near_hop: int
    near_came_first: bool


def report_link(tracer: Tracer, sighting: Sighting) -> None:
    graph, flow, link = tracer.graph, sighting.flow, sighting.link
    near, far, gap = link
    graph.seen_by[link] |= 1 << flow.vantage
    graph.sightings[link] += 1
    if link not in graph.passages:
        far_hop = sighting.near_hop + 1 + gap
        graph.passages[link] = Passage(flow.vantage, flow.prefix, far_hop, flow.target, flow.flow)
        tracer.notebook.note("passages", *link, *graph.passages[link])
    if link in graph.checking or (link in graph.links and not graph.is_suspect(link)):
        return
    if graph.unstable.isdisjoint((near, far)) and graph.joins(near, far, gap):
        graph.sponsors[link] = flow.vantage
        graph.confirm(link)
    elif {(flow.vantage, near), (flow.vantage, far)} <= graph.scrambled:
        graph.doubters.setdefault(link, set()).add(flow.vantage)
    elif flow.vantage not in graph.doubters.get(link, ()):
        graph.checking.add(link)
        if flow.optional:
            tracer.ledger.account(near).spared -= REFUND
            tracer.ledger.account(far).spared -= REFUND
        flow.optional = False
        tracer.tasks.spawn(_check(tracer, sighting))


async def _check(tracer: Tracer, sighting: Sighting) -> None:
    """A link that fails for want of answers is checked again when a trace next crosses it."""
    near, far, gap = sighting.link
    if not gap or await _gap_holds(tracer, sighting):
        # If the end that was asked first has not changed, no one route change lies between them.
        first = _ends(sighting)[not sighting.near_came_first]
        vantage = sighting.flow.vantage
        steady = tracer.graph.scrambled.isdisjoint(((vantage, near), (vantage, far)))
        if steady and await _repeat(tracer, sighting.flow, *first, 1) == [True]:
            tracer.graph.sponsors[sighting.link] = vantage
            tracer.graph.confirm(sighting.link)
        else:
            await _check_both_ends(tracer, sighting)
    tracer.graph.checking.discard(sighting.link)


def _ends(sighting: Sighting) -> list[tuple[int, Address]]:
    near, far, gap = sighting.link
    return [(sighting.near_hop, near), (sighting.near_hop + gap + 1, far)]


async def _gap_holds(tracer: Tracer, sighting: Sighting) -> bool:
    near, _, gap = sighting.link
    await tracer.prober.sleep(GAP_RETRY_S)
    for _ in range(GAP_RETRIES):
        for hop in range(sighting.near_hop + 1, sighting.near_hop + gap + 1):
            result = await tracer.prober.probe(
                sighting.flow, hop, "retry", tracer.graph.around(near, 0)
            )
            if result is None or result.responder is not None:
                return False
    return not tracer.graph.leads_to_drained(near)


async def _check_both_ends(tracer: Tracer, sighting: Sighting) -> None:
    """By a per-packet balancer, a link holds if one end always answers and the other recurs."""
    graph, link, ends = tracer.graph, sighting.link, _ends(sighting)
    flow = copy(sighting.flow)
    flow.optional = True  # a hot router there has very many such links, most of them false
    same: list[list[bool]] = [[], []]
    for times in REPEATS:
        more = await tracer.tasks.gather(_repeat(tracer, flow, *end, times) for end in ends)
        if not all(more):
            return
        same = [earlier + later for earlier, later in zip(same, more, strict=True)]
        for (_, address), answers in zip(ends, same, strict=True):
            if not all(answers):
                graph.scramble(flow.vantage, address, flow.priority)
        if not any(map(all, same)):
            break
    if any(map(all, same)) and all(map(any, same)):
        if link in graph.sponsors:
            del graph.sponsors[link]
        graph.confirm(link)
    else:
        graph.doubters.setdefault(link, set()).add(flow.vantage)


async def _repeat(tracer: Tracer, flow: Flow, hop: int, address: Address, times: int) -> list[bool]:
    """Whether each answer at a hop is the same as before. Empty if there are too few."""
    context = tracer.graph.repeats[flow.priority] if times > 1 else None
    same: list[bool] = []
    for _ in range(TRIES):
        missing = range(times - len(same))
        for future in [tracer.prober.probe(flow, hop, "again", context, address) for _ in missing]:
            if (result := await future) and result.responder:
                same.append(result.responder == address)
            elif result and tracer.ledger.account(address).is_backed_off(tracer.ledger.cursor):
                tracer.ledger.lose_reply(address, tracer.prober.now)  # so that is not helping
        if len(same) == times:
            return same
    return []
