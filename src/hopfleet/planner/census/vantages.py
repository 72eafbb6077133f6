"""Which vantages can be believed, and when."""

import math
from collections.abc import Container, Sequence
from dataclasses import dataclass, field, replace
from random import Random

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import NO_PREFIX
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Task
from hopfleet.planner import constants
from hopfleet.planner.census.trace import distance
from hopfleet.planner.probing import Flow, Prober
from hopfleet.planner.proving import router_of


@dataclass(slots=True)
class _Record:
    heard_at: float = -math.inf
    deaf_at: float = -math.inf  # when a check last failed
    check: Task[bool] | None = None
    nearest: tuple[int, Address] | None = None  # the hop and router that answered the last check
    answering: set[int] = field(default_factory=set)  # the hops that have answered any check
    flow: Flow | None = None  # for checks; one that draws no reply may end before any router
    strikes: int = 0
    # An outage may lie beyond its own routers. So replies from at least the mean distance count
    # apart, and the latest of them, by prefix, can be asked for again.
    far_at: float = -math.inf
    far: dict[int, tuple[Flow, Result]] = field(default_factory=dict)
    hops: int = 0  # the sum, over so many `replies` from past its own routers
    replies: int = 0
    cut_since: float = math.inf  # when those stopped answering

    def hear_far(self, now: float) -> None:
        if self.cut_since < math.inf:  # the outage may have lasted until just now
            self.deaf_at, self.cut_since = now, math.inf
        self.heard_at = self.far_at = now

    def keep(self, flow: Flow, reply: Result) -> bool:
        """Take a router's reply to ask for again. Whether it came from far."""
        if is_far := reply.hop_limit >= self.hops // self.replies:
            self.far[flow.prefix] = flow, reply
            if len(self.far) > constants.FAR_CHECKS:
                del self.far[next(iter(self.far))]
        return is_far


class Vantages:
    def __init__(self, prober: Prober, count: int, random: Random) -> None:
        self._prober, self._random = prober, random
        self.first_met: dict[Address, tuple[Flow, int]] = {}  # each router, with the hop
        self._records = [_Record() for _ in range(count)]
        self._started = prober.now
        self.bad: set[int] = set()
        self.was_alone = False

    def restore(self, hops: pa.Table) -> None:
        """The routers that answered a predecessor tell an outage that is on from an end."""
        if not len(hops):
            return
        is_hop = pc.field("outcome") == int(Outcome.TIME_EXCEEDED)
        is_far = (pc.field("hop_limit") > constants.OWN_HOPS) & (pc.field("prefix") != NO_PREFIX)
        names = ["vantage", "prefix", "id", "method", "target", "flow", "hop_limit", "outcome"]
        hops = hops.select([*names, "responder"]).filter(is_hop & is_far)
        sums = hops.group_by("vantage").aggregate([("hop_limit", "sum"), ("hop_limit", "count")])
        for row in sums.to_pylist():
            record = self._records[row["vantage"]]
            record.hops, record.replies = row["hop_limit_sum"], row["hop_limit_count"]
        keys = hops.select(["vantage", "hop_limit"])
        keys = keys.append_column("slot", [hops["prefix"].to_numpy() % constants.FAR_CHECKS])
        rows = keys.append_column("row", [np.arange(len(hops))]).group_by(keys.column_names)
        latest = np.sort(rows.aggregate([("row", "max")])["row_max"].to_numpy())
        for row in hops.take(latest).to_pylist():
            vantage, prefix, *fields = row.values()
            reply = msgspec.convert(fields, Result)
            if reply.target not in self._prober.blocklist:
                flow = Flow(vantage, reply.method, reply.target, reply.flow, prefix)
                self._records[vantage].keep(flow, reply)

    def note_alone(self, vantage: int) -> None:
        """Its view of an end was taken without a second opinion, since none came."""
        if not self.was_alone and len(self._records) > 1:
            self.was_alone = True
            self._prober.note("alone", vantage)

    def hearing(self) -> list[int]:
        records = self._records
        return [n for n in self._prober.alive if records[n].heard_at >= records[n].deaf_at]

    def trusted(self) -> Sequence[int]:
        alive = self._prober.alive
        return [vantage for vantage in alive if vantage not in self.bad] if self.bad else alive

    def pick(self, other_than: Container[int]) -> int | None:
        """A live vantage, and a bad one only if no other is left."""
        for pool in self.trusted(), self._prober.alive:
            if others := [vantage for vantage in pool if vantage not in other_than]:
                return self._random.choice(others)
        return None

    def judge(self, vantage: int, *, saw_less: bool) -> None:
        record = self._records[vantage]
        record.strikes = record.strikes + 1 if saw_less else 0
        if record.strikes >= constants.FEW_TRIES:
            self.bad.add(vantage)
        else:
            self.bad.discard(vantage)

    def heard(self, flow: Flow, reply: Result) -> None:
        record, now = self._records[flow.vantage], self._prober.now
        record.heard_at, record.flow = now, record.flow or flow
        if reply.responder not in self.first_met and (router := router_of(reply)):
            own = replace(flow, target=reply.target, number=reply.flow, results={})
            self.first_met[router] = own, reply.hop_limit
        if reply.outcome is not Outcome.TIME_EXCEEDED:
            is_prompt = reply.quoted_hop_limit and reply.rtt_ms < 1000 * constants.FRESH_S
            if is_prompt and distance(reply) * record.replies > record.hops:
                record.hear_far(now)
        elif (hop := reply.hop_limit) > constants.OWN_HOPS:
            record.hops, record.replies = record.hops + hop, record.replies + 1
            if record.keep(flow, reply):
                record.hear_far(now)

    async def was_hearing(self, flow: Flow, since: float, waited_s: float = 0.0) -> bool:
        """Whether the silence that a probe has just met means anything. A vantage without other
        replies asks routers that have answered it, once for all who want to know."""
        record = self._records[flow.vantage]
        now = self._prober.now
        is_cut = bool(record.far) and now - record.far_at > max(constants.FRESH_S, waited_s)
        if is_cut or now - record.heard_at > constants.FRESH_S:
            if record.check is None or record.check.done:
                record.check = self._prober.tasks.spawn(self._check(flow, record))
            await record.check
        return record.deaf_at < since

    async def recovers(self, flow: Flow) -> bool:
        """Wait out an outage. A vantage that stays deaf, or always was, while others hear is not
        waited for."""
        prober, record = self._prober, self._records[flow.vantage]
        while not await self.was_hearing(flow, prober.now):
            if record.far and flow.vantage in prober.alive:
                await prober.sleep(constants.REFILL_S)
                continue
            latest = max(self._started, *(other.heard_at for other in self._records))
            if latest > record.deaf_at - constants.FRESH_S or flow.vantage not in prober.alive:
                return prober.now - record.heard_at <= constants.FRESH_S
            if prober.now - latest > constants.OUTAGE_S:
                return False
            await prober.sleep(constants.REFILL_S)
        return True

    async def _check(self, flow: Flow, record: _Record) -> bool:
        if record.far and await self._check_far(record):
            return True
        now = self._prober.now
        if record.far and now - record.cut_since <= constants.OUTAGE_S:
            record.deaf_at, record.cut_since = now, min(record.cut_since, now)
            return False
        # What has lasted so long may be the network's new shape.
        record.far, record.hops, record.replies, record.cut_since = {}, 0, 0, math.inf
        return await self._check_near(flow, record)

    async def _check_far(self, record: _Record) -> bool:
        """The coolest router first. Then all of them, and the least hop that counts as far."""
        prober, least = self._prober, record.hops // record.replies
        known = sorted(record.far.values(), key=lambda each: prober.heat(each[1].responder or b""))
        if prober.heat(known[0][1].responder or b"") > constants.SAMPLED_HEAT:
            # Its tokens are dear, and those who queue for them may soon show the same.
            began = prober.now
            while prober.now < began + constants.LATE_REPLY_S:
                await prober.sleep(constants.FRESH_S / 4)
                if record.far_at > began:
                    return True
        again = [(flow, reply.hop_limit, reply.responder) for flow, reply in known]
        nearer = [(flow, least, None) for flow, hop, _ in again if hop > least]
        is_slow = any(reply.rtt_ms > 1000 * constants.FRESH_S for _, reply in known)
        # Behind a per-packet balancer, many of them take a shorter branch and meet nobody.
        for asks in again[:1], again + nearer, again * constants.FEW_TRIES:
            asked = []
            for flow, hop, router in asks:
                footprint, like = [(router, 1.0)] * bool(router), ("check", "far", bool(router))
                own = replace(flow, results={}, rank=0)
                asked.append(
                    prober.probe(own, hop, footprint, like, constants.LATE_REPLY_S * is_slow)
                )
            for future in asked:
                if (result := await future) and result.responder:
                    record.hear_far(prober.now)
                    return True
        return prober.now - record.far_at <= constants.FRESH_S

    async def _check_near(self, flow: Flow, record: _Record) -> bool:
        prober, flow = self._prober, replace(record.flow or flow, results={}, rank=0)
        first = record.nearest[0] if record.nearest else 1
        if record.nearest and prober.heat(record.nearest[1]) > constants.SPARED_HEAT:
            # All would wait in its queue.
            others = sorted(hop for hop in record.answering if hop != first)
            first = self._random.choice(others) if others else first + 1
        for hops in [first], range(1, 2 * constants.HOPS_AT_ONCE):
            nearest = record.nearest or (0, None)
            asked = [
                prober.probe(flow, hop, [(nearest[1], 1.0)] * (hop == nearest[0]), ("check", hop))
                for hop in hops
            ]
            for future in asked:
                if (result := await future) and result.responder:
                    record.nearest = result.hop_limit, result.responder
                    record.answering.add(result.hop_limit)
                    record.heard_at = prober.now
                    return True
        record.deaf_at, record.flow = prober.now, None
        return False
