"""Packet loss on watched pairs: a quick sentinel at each one's end, and a tally after a miss."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import chain, count

import numpy as np
from msgspec.structs import replace

from hopfleet.core.addresses import Address, parse, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind
from hopfleet.evidence.loss import pooled
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import TIGHT_RATE, End
from hopfleet.monitor.countings import TELLING_PART, Counting, Strayed, Unhidden, Way
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.sentinels import Gate, Sentinels
from hopfleet.monitor.tallies import LOW, USUAL, Lossy, Tally, is_clean

PERIOD_S, MOST_PER_S = 2.0, 200  # of the sentinels
IN_ROUND_PER_S = 1.0  # of those, at one router
MOST_PART = 0.1  # of a router's rate, for one of them
MOST_TALLIES = 32  # at once
AT_A_ROUTER, DURING_ROUND = 4, 2  # tallies that ask one router
TAIL_LOSSES, TAIL_TURNS = 2, 20  # a way's tail is asked alone, until it has lost so many
RARE_S, RARE_BURST = 60.0, 3  # one tally in so long is spared that
LEAST_TURNS, MOST_TURNS = 30, 240  # at all hops
PATIENCE_S = 140.0  # from the first sign, after which a link is named with its rivals
REST_S, LONG_REST_S = 30.0, 600.0  # the second for a lost pair, or a responder with a limit
FADE_S = 60.0  # of a missed sentinel's weight in the queue
ENDED = 6.0  # nats


class Losses:
    """One row for each pair. `courses` are theirs in the round."""

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        impact: Impact,
        courses: Sequence[Course],
        emit: Callable[[Event], None],
        has_round: bool,
    ) -> None:
        self._gate, self._prober, self._baseline = gate, gate.prober, gate.baseline
        self._asker, self._impact, self._emit = asker, impact, emit
        self._ways = [*map(Way, courses)]
        self._open: dict[str, Event] = {}  # by subject, each with its latest loss
        self._crossing: dict[str, set[int]] = {}  # the rows across those
        self._reviewed_at: dict[str, float] = {}
        self._is_lost = np.zeros(len(courses), bool)  # it rests until its sentinel is answered
        self._most_askers = DURING_ROUND if has_round else AT_A_ROUTER
        self._askers = Counter[Address]()
        self._tallied: set[int] = set()
        self._limiting: dict[Address, float] = {}  # until when it is passed over
        self._suspicion, self._rests_until, self._first_missed = np.zeros((3, len(courses)))
        self._look_at = self._rare_at = 0.0
        self._sentinels = Sentinels(gate, "loss", len(courses), self._miss)
        self._periods_s = np.full(len(courses), max(PERIOD_S, len(courses) / MOST_PER_S))
        if has_round:  # whose time its busiest last hops set
            ends = self._baseline.identity[[each.ids[each.top] for each in courses]]
            self._periods_s = np.maximum(self._periods_s, np.bincount(ends)[ends] / IN_ROUND_PER_S)
        self._watch(range(len(courses)))

    @property
    def unwatched(self) -> set[str]:
        """Open subjects that no pair crosses."""
        return {subject for subject, rows in self._crossing.items() if not rows}

    def of(self, row: int) -> float:
        """The share of a pair's round trips that lossy links drop."""
        crossed = (self._open[it] for it, rows in self._crossing.items() if row in rows)
        return round(1 - math.prod(1 - (each.loss or 0.0) for each in crossed), 3)

    def resume(self, story: Sequence[Event]) -> None:
        if story[-1].state:
            self._open[story[-1].subject] = story[-1]
            self._find_crossing()

    def tick(self) -> None:
        if len(normal := self._sentinels.tick()):
            back = normal[self._is_lost[normal]]
            self._rests_until[back], self._is_lost[back] = 0.0, False
        if (now := self._prober.now) >= self._look_at:
            self._look_at = now + 1
            self._look(now)

    def _look(self, now: float) -> None:
        if rested := {address for address, until in self._limiting.items() if until <= now}:
            self._limiting = {it: until for it, until in self._limiting.items() if until > now}
            moved = (n for n, it in enumerate(self._ways) if rested & {*it.responders.values()})
            self._watch(row for row in moved if row not in self._tallied)
        self._suspicion *= math.exp(-1 / FADE_S)
        is_due = (self._suspicion > 1 / math.e) & (self._rests_until <= now)
        # The pairs across a lossy link take turns, to see it end, and what else they lose.
        for subject, rows in self._crossing.items():
            is_due[[*rows]] = False
            if not self._tallied.isdisjoint(rows):
                self._reviewed_at[subject] = now
            elif rows and now > self._reviewed_at.get(subject, 0.0) + REST_S:
                row = min(rows, key=self._rests_until.item)
                if self._rests_until[row] <= now:
                    self._begin(row)
        due = np.flatnonzero(is_due)
        for row in due[np.argsort(-self._suspicion[due])][: 4 * MOST_TALLIES].tolist():
            self._begin(row)

    def _watch(self, rows: Iterable[int]) -> None:
        """At the last responder whose silence tells, and that can bear it if any can."""
        it, rates, placed = self._sentinels, self._baseline.rate, []
        for row in rows:
            way, ids = self._ways[row], dict[int, int]()
            for hop, address in [*way.responders.items()][1:]:
                id = self._baseline.id(way.course.last if hop == way.target else address)
                if id != NONE and address not in self._limiting:
                    ids[hop] = id
            if ids:
                hop = max(ids, key=lambda hop: (rates[ids[hop]] >= TIGHT_RATE, hop))
                it.flow_hop[row], it.expected[row] = way.course.flow_hop.at(hop), ids[hop]
                it.end[row] = End.REACHED if hop == way.target else NONE
                it.period_s[row] = max(self._periods_s[row], 1 / (MOST_PART * rates[ids[hop]]))
                placed.append(row)
        it.begin(np.array(placed, int))

    def _miss(self, row: int) -> None:
        if self._suspicion[row] <= 1 / math.e:
            self._first_missed[row] = self._prober.now
        self._suspicion[row] += 1
        if row not in self._tallied:
            self._sentinels.resume(row)

    def _begin(self, row: int) -> None:
        way = self._ways[row]
        is_barred = any(_would_meet(way, self._ways[other]) for other in self._tallied)
        if is_barred or len(self._tallied) >= MOST_TALLIES or row in self._tallied:
            return
        if all(self._askers[way.responders[hop]] < self._most_askers for hop in way.tail):
            self._tallied.add(row)
            self._prober.tasks.spawn(self._examine(row, self._claim(way, way.tail)))

    def _claim(self, way: Way, hops: Iterable[int]) -> set[int]:
        free = {hop for hop in hops if self._askers[way.responders[hop]] < self._most_askers}
        self._askers.update(way.responders[hop] for hop in free)
        return free

    async def _examine(self, row: int, hops: set[int]) -> None:
        way, rest_s = self._ways[row], 0.0
        times = Times(0.0, self._first_missed.item(row) or self._prober.now)
        try:
            if self.of(row) or self._is_rare() or await self._loses_at_its_end(row, hops):
                rest_s = REST_S * await self._locate(row, hops, times)
        except Unhidden as unhidden:
            self._ways[row] = unhidden.way
            self._find_crossing()
        except Strayed:
            courses = [
                it for it in await self._asker.traces([way.course.flow_hop]) if not it.is_lost
            ]
            self._is_lost[row], rest_s = not courses, REST_S if courses else LONG_REST_S
            for course in courses:
                self._ways[row] = Way(course)
                self._find_crossing()
        self._askers -= Counter(way.responders[hop] for hop in hops)
        self._tallied.remove(row)
        self._suspicion[row], self._rests_until[row] = 0, self._prober.now + rest_s
        self._first_missed[row] = 0
        self._watch([row])

    def _is_rare(self) -> bool:
        """Where few probes go missing, one miss is reason enough to ask all hops."""
        now = self._prober.now
        self._rare_at = max(self._rare_at, now - RARE_BURST * RARE_S)
        is_rare = self._rare_at + RARE_S <= now
        self._rare_at += RARE_S * is_rare
        return is_rare

    def _counting(self, row: int) -> Counting:
        """The pair's sentinel rests meanwhile."""
        self._sentinels.due[row] = math.inf
        return Counting(self._gate, self._asker, self._ways[row])

    async def _loses_at_its_end(self, row: int, hops: set[int]) -> bool:
        counting = self._counting(row)
        for _ in range(TAIL_TURNS):
            await counting.turn(hops)
            heard = counting.tally.heard().values()
            if sum(each.lost for each in heard) >= TAIL_LOSSES:
                return True
        if len(counting.tally.heard()) < len(hops):
            raise Strayed
        return False

    async def _locate(self, row: int, hops: set[int], times: Times) -> bool:
        """Ask all hops, until it is clear which links lose. Return whether any does."""
        way, counting = self._ways[row], self._counting(row)
        for turn in count(1):
            hops |= self._claim(way, way.responders.keys() - hops)
            await counting.turn(hops, seeks_second=True)
            if turn < LEAST_TURNS or turn % 2:
                continue
            tally, is_last = counting.tally, turn >= MOST_TURNS
            if (heard := tally.heard()).keys().isdisjoint(way.tail[-2:]):
                raise Strayed
            lossy = [*tally.lossy([hop for hop in heard if self._is_tight(way.responders[hop])])]
            is_late = is_last or self._prober.now > times.first_seen + PATIENCE_S
            for each in lossy:
                self._take(way, each, times, may_doubt=is_late)
                counting.pace(chain(each[:2], *each.rivals) if each.rivals else (), TELLING_PART)
            named = [way.responders[hop] for it in lossy for hop in (it.far, *dict(it.rivals))]
            pending = self._close(row, tally, named)
            is_told = all(self._event_of(way, each) for each in lossy)
            ends = [is_clean(it) for it in heard.values()][-2:]
            if is_last or (is_told and not pending and (lossy or ends[-1])):
                break
            if not (lossy or pending) and ends[0] and not counting.second:
                break
        if not (lossy or self.of(row)):
            for hop in reversed(heard):
                if is_clean(heard[hop]) or hop not in way.tail:
                    break
                self._limiting[way.responders[hop]] = self._prober.now + LONG_REST_S
        return bool(lossy or self.of(row))

    def _is_tight(self, address: Address) -> bool:
        id, learned = self._baseline.id(address), self._prober.learned_rate(address)
        return (
            min(self._baseline.rate[id] if id != NONE else math.inf, learned or math.inf)
            < TIGHT_RATE
        )

    def _event_of(self, way: Way, lossy: Lossy) -> Event | None:
        """An open one that may be about it."""
        fars = {text(way.responders[far]) for _, far in (lossy[:2], *lossy.rivals)}
        for event in self._open.values():
            if fars.intersection([event.far, *(each.far for each in event.alternatives)]):
                return event
        return None

    def _take(self, way: Way, lossy: Lossy, times: Times, may_doubt: bool) -> None:
        loss = round(lossy.loss, 3)
        if known := self._event_of(way, lossy):
            self._open[known.subject] = replace(known, loss=loss)
            return
        if lossy.rivals and not may_doubt:
            return
        course = way.course
        link, *rivals = (course.link(*each) for each in (lossy[:2], *lossy.rivals))
        touched = self._impact.between(
            course.ids[lossy.near], course.ids[lossy.far], course.flow_hop
        )
        subject = f"loss {link.near} {link.far}"
        event = course.event(Kind.LOSS, subject, "lossy", times, self._prober.now, touched)
        self._open[subject] = event = replace(
            event, near=link.near, far=link.far, links=(link,), alternatives=(*rivals,), loss=loss
        )
        self._find_crossing()
        self._emit(event)

    def _close(self, row: int, tally: Tally, named: list[Address]) -> bool:
        """End the events on its way whose loss has gone. Return whether any is undecided."""
        way, heard, is_pending = self._ways[row], tally.heard(), False
        for event in [self._open[it] for it, rows in self._crossing.items() if row in rows]:
            fars = [parse(each.far) for each in (*event.links, *event.alternatives)]
            if not {*fars}.isdisjoint(named):
                continue
            hops = [hop for hop, address in way.routers.items() if address in fars]
            before = tally.before(hops[0])
            usual = before.share
            levels = (1 - (1 - usual) * (1 - it) for it in (USUAL, max(LOW, (event.loss or 0) / 2)))
            past = [it for hop, it in heard.items() if hop >= hops[-1]]
            clean, lossy = levels
            runs = (pooled(past[: n + 1]) for n in range(len(past)))
            if any(is_clean(each, clean, lossy, ENDED) for each in (*past, *runs)):
                now = self._prober.now
                del self._open[event.subject], self._crossing[event.subject]
                self._reviewed_at.pop(event.subject, None)
                self._emit(
                    replace(way.course.sequel(event, Kind.LOSS, Times(0, now), now), loss=0.0)
                )
            elif pooled(past).excess_over(before) < ENDED:
                is_pending = True
        return is_pending

    def _find_crossing(self) -> None:
        self._crossing = {}
        for subject, event in self._open.items():
            far = parse(event.far or "::")
            rows = (row for row, way in enumerate(self._ways) if far in way.routers.values())
            self._crossing[subject] = {row for row in rows if self._ways[row].hop_into(event)}


def _would_meet(one: Way, other: Way) -> bool:
    """Two tallies of one vantage could exceed a limit for each source. At the last responders of
    either, that would look like loss."""
    if one.course.flow_hop.vantage != other.course.flow_hop.vantage:
        return False
    pairs = (one, other), (other, one)
    return any(a.responders[hop] in b.responders.values() for a, b in pairs for hop in a.tail)
