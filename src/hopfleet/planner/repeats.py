"""Sending a saved result's probe again."""

from collections.abc import Hashable
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import NO_PREFIX, RECHECK, Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.evidence import outages
from hopfleet.planner.probing import Flow, Footprint, Prober

WAVE = 4
RARE_WAY_TURNS = 224  # in which a way that one packet in 32 takes shows, but for once in 1,000


class Sent(NamedTuple):
    """Some columns of `hops`."""

    vantage: int
    prefix: int
    purpose: int
    method: int
    target: Address
    flow: int
    hop_limit: int
    responder: Address | None
    time: float
    wait_s: float

    def again(self) -> Flow:
        method, purpose = Method(self.method), Purpose(self.purpose)
        return Flow(self.vantage, method, self.target, self.flow, self.prefix, purpose)


def originals(hops: pa.Table) -> pa.Table:
    """The results that were sent toward a prefix, and repeat no others."""
    is_original = pc.and_(
        pc.not_equal(hops["prefix"], NO_PREFIX), pc.not_equal(hops["step"], RECHECK)
    )
    return hops.filter(is_original)


def sent_in(hops: pa.Table) -> list[Sent]:
    return list(map(Sent, *(hops[name].to_pylist() for name in Sent._fields)))


async def repeat(prober: Prober, sent: Sent, footprint: Footprint, kin: Hashable) -> Result | None:
    """None also if its vantage is away, which is no reason to wait."""
    if sent.vantage not in prober.alive:
        return None
    return await prober.probe(sent.again(), sent.hop_limit, footprint, (RECHECK, kin), sent.wait_s)


async def try_to_refute(prober: Prober, sent: Sent) -> bool:
    """Repeat it an outage later, until its router answers or the builder will set that aside.
    Whether its router has answered."""
    sent = sent._replace(purpose=Purpose.SAMPLE)
    await prober.until(outages.due(sent.time))
    footprint, stray = [(sent.responder, 0.9)], (sent.responder, Outcome.TIME_EXCEEDED)
    for _ in range(outages.REFUTING):  # in turn, as a silence may be a drained bucket's
        result = await repeat(prober, sent, footprint, sent.prefix)
        if not result or (result.responder, result.outcome) == stray:
            return bool(result)
        if result.responder:
            footprint = [(result.responder, 0.6), (sent.responder, 0.3)]
    return False


async def wavers(prober: Prober, sent: Sent, turns: int) -> bool:
    """Whether its repeats draw several different replies, as behind a per-packet balancer."""
    heard: set[tuple[Address, Outcome]] = set()
    for _ in range(turns // WAVE):
        footprint: Footprint = [(each, 0.9) for each, _ in heard]
        footprint = footprint or [(sent.responder, 0.6)]
        wave = (repeat(prober, sent, footprint, "wavering") for _ in range(WAVE))
        results = await prober.tasks.gather(wave)
        heard.update((k.responder, k.outcome) for k in results if k and k.responder)
        if len(heard) > 1:
            return True
    return False


async def count_losses(
    prober: Prober, sent: Sent, reply: Result, turns: int, most: float
) -> int | None:
    """Of so many repeats, in waves that drain no bucket. None if there are more than the `most`,
    or if any draws another reply, as behind a per-packet balancer."""
    lost, footprint = 0, [(reply.responder or sent.responder, 0.9)]
    for _ in range(turns // WAVE):
        wave = (repeat(prober, sent, footprint, "again") for _ in range(WAVE))
        for result in await prober.tasks.gather(wave):
            if result and result.responder is None:
                lost += 1
            elif not result or (result.responder, result.outcome) != (
                reply.responder,
                reply.outcome,
            ):
                return None
        if lost > most:
            return None
    return lost
