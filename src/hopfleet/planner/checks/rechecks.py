"""Silences, refusals and loops are asked about again once an outage would have passed.

The steps believe them at once, so that none waits. If a probe then gets through, the results toward
its prefix are outdated. Only saved results are read, so this serves every step, and a successor.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, hashed, to_numpy
from hopfleet.core.bookings import NAMELESS
from hopfleet.core.findings import RECHECK, Findings, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future, Group
from hopfleet.evidence import outages, rules
from hopfleet.evidence.hops import flow_hashes
from hopfleet.evidence.loops import SHORTEST_TURN
from hopfleet.planner import constants
from hopfleet.planner.checks.distances import SLOTS, Distances
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.probing import Prober
from hopfleet.planner.repeats import (
    RARE_WAY_TURNS,
    Sent,
    count_losses,
    originals,
    repeat,
    sent_in,
    try_to_refute,
)

ROWS_AT_ONCE = 500  # some 5 ms of work; a shard that stalls misses its slots
# The census asks again by itself, and nothing in a map rests on the others.
_EXEMPT = pa.array(["census", "check", "twin", "hearing"])


class Rechecks:
    """A *run* is one pair's unanswered probes, between which it drew no reply from as far."""

    def __init__(
        self,
        prober: Prober,
        explanations: Explanations,
        saved: Findings,
        outdate: Callable[[list[int], int], None],
    ) -> None:
        self._prober, self._explanations, self._outdate = prober, explanations, outdate
        self._noted: float = pc.max(saved["rechecked"]["time"]).as_py() or 0.0
        hops = saved["hops"].filter(pc.greater_equal(saved["hops"]["time"], self._noted))
        self._unread = originals(hops)
        self._repeated = defaultdict[Hashable, list[Sent]](list)  # by a predecessor
        for sent in sent_in(hops.filter(pc.equal(hops["step"], RECHECK))):
            self._repeated[sent.vantage, _name(sent)].append(sent)
        self._distances = Distances(SLOTS)
        self._runs: dict[int, list[Sent]] = {}  # by pair
        self._stops: set[Hashable] = set()  # who has refused or looped a prefix in this trace
        self._checks, self._numbers = Group(prober.tasks), count()
        self._waiting: dict[int, float] = {}  # the time of each check's first probe
        self._alarms: dict[int, Future[None]] = {}  # of those that sleep until they are due
        self._is_closing = False
        self._outdated: dict[int, float] = {}  # by prefix, until when its results are

    def read(self, hops: pa.Table, until: float) -> None:
        """Take further results. All that were sent before `until` have come by now."""
        self._unread = pa.concat_tables([self._unread, hops])
        self._checks.start(self._read(until))

    def reopen(self, prefixes: list[int]) -> None:
        """These are traced again from now on."""
        self._outdated |= dict.fromkeys(prefixes, self._prober.now)

    def _is_outdated(self, sent: Sent) -> bool:
        return sent.time < self._outdated.get(sent.prefix, 0)

    async def _read(self, until: float) -> None:
        hops = self._unread.sort_by("time")
        ripe = int(to_numpy(hops["time"]).searchsorted(until))
        hops, self._unread = hops[:ripe], hops[ripe:]
        pairs = to_numpy(hops["prefix"]).astype(np.int64) << 16 | to_numpy(hops["vantage"])
        is_target = to_numpy(pc.equal(hops["responder"], hops["target"]).fill_null(False))
        outcomes = to_numpy(hops["outcome"])
        passed = outages.got_through(outcomes, to_numpy(hops["code"]), is_target)
        passed &= ~self._have_looped(hops)
        counts = ~to_numpy(pc.is_in(hops["step"], _EXEMPT))
        rows = np.flatnonzero(counts & np.isin(pairs, [*self._runs, *pairs[counts & ~passed]]))

        async def take(some: Array) -> None:
            columns = sent_in(hops.take(some)), pairs[some].tolist(), passed[some], outcomes[some]
            for each in zip(*columns, strict=True):
                self._take(*each)

        starts = range(0, len(rows), ROWS_AT_ONCE)
        await self._prober.tasks.gather(take(rows[at : at + ROWS_AT_ONCE]) for at in starts)
        for pair in [k for k, run in self._runs.items() if outages.due(run[0].time) <= until]:
            self._close(self._runs.pop(pair))
        firsts = (run[0].time for run in self._runs.values())
        self._note(min(until, self._prober.now, *firsts, *self._waiting.values()))

    async def finish(self) -> None:
        """Wait until all the results so far have been asked about, or explained."""
        began, self._is_closing = self._prober.now, True
        for alarm in self._alarms.values():
            self._prober.tasks.resolve(alarm, None)
        await self._read(math.inf)
        await self._checks.finish()
        self._is_closing = False
        self._note(began)

    def _have_looped(self, hops: pa.Table) -> Array:
        """A vantage's flows differ in length too, so between them only a second turn tells."""
        vantages = to_numpy(hops["vantage"])
        flows, by_flow = hashed(vantages, flow_hashes(hops)), Distances(16 * len(hops) + 1)
        looped: Array = by_flow.have_looped(hops, flows, SHORTEST_TURN)
        looped |= self._distances.have_looped(hops, vantages, 2 * SHORTEST_TURN)
        return looped

    def _note(self, time: float) -> None:
        if time > self._noted:
            self._noted = time
            self._prober.note("rechecked", time)

    def _take(self, sent: Sent, pair: int, has_passed: bool, outcome: int) -> None:
        if self._is_outdated(sent):
            return
        if pair in self._runs and self._is_outdated(self._runs[pair][0]):
            del self._runs[pair]
        if sent.responder is None:
            self._runs.setdefault(pair, []).append(sent)
            return
        run = self._runs.pop(pair, [])
        drained = sent.time - constants.LATE_REPLY_S  # since when a bucket may have been empty
        self._close([k for k in run if k.hop_limit <= sent.hop_limit and k.time < drained])
        if further := [each for each in run if each.hop_limit > sent.hop_limit]:
            self._runs[pair] = further
        stop = sent.prefix, sent.responder, self._outdated.get(sent.prefix)
        if not has_passed and stop not in self._stops:
            self._stops.add(stop)
            self._start([sent], 1, outcome)

    def _close(self, run: list[Sent]) -> None:
        """Fewer may be lost replies, and no step believes those."""
        if len(run) >= constants.STRIKES:
            self._start(run, constants.STRIKES, Outcome.UNANSWERED)

    def _start(self, probes: list[Sent], needed: int, outcome: int) -> None:
        async def check() -> None:
            if not self._is_closing:
                tasks, alarm = self._prober.tasks, self._alarms.setdefault(number, Future())
                tasks.after(
                    self._prober.until(outages.due(probes[0].time)), tasks.resolve, alarm, None
                )
                await alarm
                del self._alarms[number]
            reply = await self._contradiction(probes, needed, outcome)
            if reply and not self._is_outdated(probes[0]):
                self._outdated[prefix] = math.inf
                self._outdate([prefix], reply.id)
            del self._waiting[number]

        number, prefix = next(self._numbers), probes[0].prefix
        self._waiting[number] = probes[0].time
        self._checks.start(check())

    async def _contradiction(self, probes: list[Sent], needed: int, outcome: int) -> Result | None:
        """A reply, if so many of the probes now get through, and not by a per-packet branch."""
        firsts = {_name(each): each for each in reversed(probes)}
        times = Counter(firsts[_name(each)] for each in probes)
        asks = _nearest_first(times)
        if not (replies := await self._replies(asks[: constants.PROBE_TRIES], outcome)):
            return None
        if sum(times[each] for each in replies) < needed:
            replies |= await self._replies(
                asks[constants.PROBE_TRIES : constants.MOST_TRIES], outcome
            )
        if sum(times[each] for each in replies) < needed or self._is_outdated(probes[0]):
            return None
        sent, reply = next(iter(replies.items()))
        turns = constants.PROOF_TURNS
        most = rules.LIMITED_SHARE * turns
        for _ in range(RARE_WAY_TURNS // turns):
            if await count_losses(self._prober, sent, reply, turns, most) is None:
                return None
            if needed > 1 or self._outdated:  # or the one reply may have come by a rare branch
                break
        return reply

    async def _replies(self, probes: list[Sent], outcome: int) -> dict[Sent, Result]:
        results = await self._prober.tasks.gather(self._reply(k, outcome) for k in probes)
        return {sent: result for sent, result in zip(probes, results, strict=True) if result}

    def _was_borne_out(self, sent: Sent) -> bool:
        """Whether a predecessor has repeated it an outage later, and drawn nothing new."""
        repeats = self._repeated.get((sent.vantage, _name(sent)), ())
        later = {each.responder for each in repeats if outages.has_lasted(sent.time, each.time)}
        return bool(later) and later <= {None, sent.responder}

    async def _reply(self, sent: Sent, outcome: int) -> Result | None:
        would_hold_up = self._is_closing and self._prober.now < outages.due(sent.time)
        if would_hold_up and await self._explanations.explain(sent, outcome):
            return None
        await self._prober.until(outages.due(sent.time))
        if self._is_outdated(sent) or self._was_borne_out(sent):
            return None
        footprint = [(sent.responder, 0.9)] if sent.responder else []
        result = await repeat(self._prober, sent, footprint, sent.prefix)
        if not (result and result.responder) or result.responder == sent.responder:
            return None
        is_target = result.responder == result.target
        is_nameless = is_target and result.outcome is Outcome.TIME_EXCEEDED
        router = NAMELESS if is_nameless else result.responder
        if sent.responder is None and self._prober.learned_rate(router):
            return None  # its limit explains the silence
        if outages.got_through(result.outcome, result.code, is_target):
            self._doubt(sent, result)
            return result
        # The map would show this refusal, which may be an outage's too.
        refused = sent._replace(responder=result.responder, time=result.time)
        self._take(refused, 0, False, result.outcome)
        return None

    def _doubt(self, sent: Sent, reply: Result) -> None:
        """A path would list this reply, which may be a passing loop's, unless its prefix is traced
        again. One from where the vantage usually meets that router is none."""

        async def refute() -> None:
            await self._prober.until(outages.due(reply.time))
            if not self._is_outdated(sent):
                await try_to_refute(self._prober, sent._replace(responder=router, time=reply.time))

        router, hop = reply.responder, sent.hop_limit
        is_listed = sent.purpose == Purpose.MAP and reply.outcome is Outcome.TIME_EXCEEDED
        is_listed &= router != reply.target
        if is_listed and router and not self._distances.is_nearest(sent.vantage, router, hop):
            self._checks.start(refute())


def _name(sent: Sent) -> tuple[Address, int, int]:
    return sent.target, sent.flow, sent.hop_limit


def _nearest_first(probes: Iterable[Sent]) -> list[Sent]:
    """One for each hop, and then the others. The very nearest may be a silent router."""
    ordered = sorted(probes, key=lambda each: each.hop_limit)
    firsts = {each.hop_limit: each for each in reversed(ordered)}
    return sorted(ordered, key=lambda each: each is not firsts[each.hop_limit])
