"""Plain traces, as rows of one table for all of a shard's blocks.

A trace begins past the likely end, where probes cost no router a reply. It comes down until a
router answers, and then asks the hops after that router which it has left out. Each tick plans for
the rows that have nothing in flight. A row ends as soon as its replies need more reading than that.
"""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context, Odds
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.probing import Footprint
from hopfleet.planner.waves import TARGET, Replies, Waves

TICK_S = 0.1  # a plan takes about a millisecond, however few rows it has
BEGUN_AT_ONCE = 500  # rows in a tick; a shard that stalls misses its slots

_FIRST, _DOWN, _UP, _PAST = range(4)  # why a probe is sent
_HARDLY_ANY: Footprint = ((None, 0.99),)
_HOPS = np.arange(constants.LONGEST_PATH + 1)


class Sight(NamedTuple):
    """All that a plain trace has drawn. Addresses are ids."""

    top: int = 0  # the hop of the one router that said Time Exceeded
    router: int = NONE
    quoted: int = 0  # by that router
    distance: int = 0  # of a refusal, or of the target's nearest answer
    sender: int = NONE  # of that
    outcome: int = 0
    code: int = 0
    is_exact: int = 0  # the distance is from a quote
    is_late: int = 0
    was_lost: int = 0  # an earlier probe should have drawn that refusal


@dataclass(slots=True)
class Pace:
    """Of probes on the way down. One that has queued cannot go to another vantage any more."""

    room: float  # for more at once


@dataclass(eq=False, slots=True)
class Descent:
    """How one vantage traces any number of prefixes.

    `on_done` gets each one's tag, its sight unless that is not plain, and when its last probe left.
    Only during that call, `Descents.trace` has its results.
    """

    view: View
    kind: str  # of those that go astray together
    on_done: Callable[["Descent", int, Sight | None, float], None]
    first: Mapping[int, Footprint | None]  # by hop; None for whoever has answered such probes
    guess: tuple[Address | None, int] = None, 0  # a likely last hop, and the hop to come down from
    is_recalled: bool = False  # that guess is the last map's
    twin: Address | None = None  # that router's address for another vantage
    wait_s: float = 0.0  # for a probe that goes further than any before it
    comes_down: bool = True
    pace: Pace | None = None
    look: int = 0  # hops past the router
    after: Trace | None = None  # like each one's so far, by which the budget knows who may answer

    def odds(self, why: int, hop: int) -> Odds:
        address, at = self.guess
        return self.view.asker.odds[(self.kind, why), (hop - at) * (why == _DOWN), address is None]

    def footprint(self, why: int, hop: int) -> Footprint:
        if known := _HARDLY_ANY if why == _PAST else self.first.get(hop):
            return known
        prior = 1 if hop == self.guess[1] or self.wait_s else constants.LATE_SHARE
        return self.view.asker.footprint(self.odds(why, hop), self.guess[0], self.twin, 0.0, prior)


_ROW = np.dtype(
    [
        *((name, np.int32) for name in (*Sight._fields, "tag", "vantage", "prefix", "rank")),
        *((name, np.int64) for name in ("flow", "descent", "asked")),  # the last has a bit a hop
        ("flying", np.int32),
        ("is_odd", bool),
        ("has_room", bool),  # of its descent's pace
        ("began", float),
        ("sent", float),
    ]
)


class Descents:
    def __init__(self, context: Context) -> None:
        self._context, self._prober, self._vantages = context, context.prober, context.vantages
        self._waves = Waves(context.prober, context.flows, "census")
        self._rows = np.zeros(0, _ROW)  # one without a descent is free
        self._descents: dict[int, Descent] = {}  # that have rows
        self._users: Counter[int] = Counter()  # those rows
        self._new: deque[tuple[Descent, int, int, int]] = deque()
        self._is_running, self._ending, self._late_s = False, NONE, 0.0

    @property
    def clock(self) -> float:
        """Seconds, without those in which the rows have waited for their shard's CPU."""
        return self._prober.now - self._late_s

    def start(self, descent: Descent, tag: int, prefix: int) -> None:
        self._new.append((descent, tag, prefix, descent.view.asker.next_rank(is_descent=True)))
        self._waves.wake()
        if not self._is_running:
            self._is_running = True
            self._prober.tasks.spawn(self._run())

    def trace(self) -> Trace | None:
        """Of the row that is ending. None if its vantage was away or cut off."""
        row, [flow] = self._rows[self._ending], self._waves.flows(self._ending)
        flow.results = {hop: it for hop, it in flow.results.items() if row["asked"] >> hop & 1}
        is_whole = len(flow.results) == int(row["asked"]).bit_count()
        if is_whole and self._vantages.has_heard_since(flow.vantage, row["began"]):
            flow.rank = self._descents[row["descent"]].view.asker.next_rank()
            return Trace.so_far(flow, float(row["began"]))
        return None

    async def _run(self) -> None:
        while self._descents or self._new:
            self._take(self._waves.take() if self._new else await self._waves.receive())
            self._plan(np.flatnonzero((self._rows["descent"] != 0) & (self._rows["flying"] == 0)))
            self._begin([self._new.popleft() for _ in range(min(len(self._new), BEGUN_AT_ONCE))])
            await self._prober.until(due := self._prober.now + TICK_S)
            self._late_s += max(self._prober.now - due - TICK_S, 0.0)
        self._is_running, self._rows = False, np.zeros(0, _ROW)

    def _begin(self, new: list[tuple[Descent, int, int, int]]) -> None:
        if not new:
            return
        while len(rows := np.flatnonzero(self._rows["descent"] == 0)[: len(new)]) < len(new):
            self._rows = np.append(self._rows, np.zeros(len(new) + len(self._rows), _ROW))
        self._descents |= {id(descent): descent for descent, *_ in new}
        self._users.update(id(descent) for descent, *_ in new)
        table, now, blank = self._rows, self._prober.now, Sight()
        table[rows] = [
            (*blank, tag, descent.view.vantage, prefix, rank, 0, id(descent), 0, 0, 0, 0, now, now)
            for descent, tag, prefix, rank in new
        ]
        table["flow"][rows] = self._context.flows.steady_keys(table["prefix"][rows])
        for row, (descent, _, prefix, rank) in zip(rows.tolist(), new, strict=True):
            if descent.after:
                flow = self._context.flows.steady(descent.view.vantage, prefix, rank)
                self._waves.adopt(row, descent.after.copy(flow).flow)
        hops = [sum(1 << hop for hop in descent.first) for descent, *_ in new]
        self._send(rows, np.array(hops), np.full(len(rows), _FIRST))

    def _take(self, replies: Replies) -> None:
        if not len(replies):
            return
        table, is_answered = self._rows, replies.responder != NONE
        np.subtract.at(table["flying"], replies.row, 1)
        np.maximum.at(table["sent"], replies.row, replies.time)
        table["is_odd"][replies.row[replies.outcome == Outcome.NOT_SENT]] = True
        has_expired = replies.outcome == Outcome.TIME_EXCEEDED
        if has_expired.any():
            self._take_routers(replies[has_expired])
        if (is_final := is_answered & ~has_expired).any():
            self._take_finals(replies[is_final])
        self._count(replies)
        self._vantages.heard_from(set(replies.vantage[is_answered].tolist()))
        for vantage in set(replies.vantage[~is_answered].tolist()):
            if not self._vantages.is_hearing(vantage):
                table["flying"][rows := np.unique(replies.row[replies.vantage == vantage])] += 1
                self._prober.tasks.spawn(self._check_hearing(rows))

    def _take_routers(self, replies: Replies) -> None:
        table, rows = self._rows, replies.row
        table["is_odd"][rows[(table["top"][rows] > 0) | replies.is_target]] = True
        table["top"][rows], table["router"][rows] = replies.hop, replies.responder
        table["quoted"][rows] = replies.quoted
        table["is_odd"][rows[table["top"][rows] != replies.hop]] = True  # two in this tick

    def _take_finals(self, replies: Replies) -> None:
        """Refusals, and the targets' answers."""
        replies = replies[np.argsort(-replies.hop)]  # so that a row's nearest is written last
        table, rows, is_refusal = self._rows, replies.row, ~replies.is_target
        is_exact = (replies.quoted > 0) & (replies.quoted <= replies.hop)
        distance = replies.hop - (replies.quoted - 1) * is_exact
        had_one = table["sender"][rows] != NONE
        is_odd = (replies.quoted > replies.hop) | (had_one & (is_exact | is_refusal))
        is_odd |= is_refusal & (~is_exact | (replies.code == PORT_UNREACHABLE))
        is_odd |= (table["top"][rows] > 0) & (is_exact | is_refusal)
        table["is_odd"][rows[is_odd]] = True
        table["distance"][rows], table["is_exact"][rows] = distance, is_exact
        table["sender"][rows], table["outcome"][rows] = replies.responder, replies.outcome
        table["code"][rows] = replies.code
        table["is_late"][rows] = is_refusal & (replies.rtt_ms > 1000 * constants.REFILL_S)
        table["was_lost"][rows] = is_refusal & (table["asked"][rows] != 1 << replies.hop)
        for row, hop in np.column_stack([rows, replies.hop])[is_refusal].tolist():
            [flow] = self._waves.flows(row)
            self._vantages.heard(flow, flow.results[hop])

    def _count(self, replies: Replies) -> None:
        """Who has spent an error on each kind of probe, for the next ones' footprints."""
        names, router = self._prober.addresses, self._context.router
        columns = self._rows["descent"][replies.row], replies.stream, replies.responder
        for key, count in Counter(zip(*(each.tolist() for each in columns), strict=True)).items():
            descent, spender = self._descents[key[0]], names[key[2]] if key[2] >= 0 else None
            odds, guess = descent.view.asker.streams[key[1]], descent.guess[0]
            odds.count(spender and router(spender), guess and router(guess), count)

    async def _check_hearing(self, rows: Array) -> None:
        await self._vantages.was_hearing(self._waves.flows(rows[0])[0], self._prober.now)
        self._rows["flying"][rows] -= 1
        self._waves.wake()

    def _plan(self, rows: Array) -> None:
        """Ask what each trace still lacks."""
        if not len(rows):
            return
        it = self._rows[rows]
        ids, own = np.unique(it["descent"], return_inverse=True)
        descents = [self._descents[each] for each in ids.tolist()]
        starts = [(each.guess[1] or each.view.first_hop) * each.comes_down for each in descents]
        start, look = np.array(starts)[own], np.array([each.look for each in descents])[own]
        top, is_reached = it["top"], it["sender"] == TARGET
        asked = it["asked"]
        last = np.where(is_reached, it["distance"] - 1, constants.LONGEST_PATH)  # for a router

        start = np.where((it["is_exact"] > 0) & (start > 0), last, np.minimum(start, last))
        down = _highest(_between(1, start) & ~asked)
        is_whole = is_reached & (look == constants.LONG_LOOK)
        past = _between(top + 1, np.where(is_whole, last, np.minimum(top + look, last))) & ~asked
        is_furthest = asked >> top == 1  # so a loop may answer all the hops after it
        why = np.select([top == 0, is_furthest], [_DOWN, _UP], _PAST)
        hops = np.select([why == _DOWN, why == _UP], [down, past & -past], past)
        hops[it["is_odd"] | (it["sender"] >= 0)] = 0
        for slow in self._vantages.slow:  # another begins anew sooner than it would end
            for at in np.flatnonzero(it["vantage"] == slow).tolist():
                hops[at] *= self._vantages.has_heard_since(slow, it["began"][at])

        goes = hops > 0
        paces = [each.pace or Pace(len(rows)) for each in descents]
        for n in own[it["has_room"]].tolist():
            paces[n].room += 1
        for at in np.flatnonzero(goes & (why == _DOWN)).tolist():
            goes[at] = has_room = (pace := paces[own[at]]).room >= 1
            pace.room -= has_room
        self._rows["has_room"][rows] = goes & (why == _DOWN)
        if goes.any():
            self._send(rows[goes], hops[goes], why[goes])
        if not hops.all():
            self._end(rows[hops == 0])

    def _send(self, rows: Array, hops: Array, why: Array) -> None:
        """`hops` has a bit for each."""
        table = self._rows
        own, hop = np.nonzero(hops[:, None] >> _HOPS & 1)
        row = rows[own]
        columns = table["descent"][row], why[own], hop * (why[own] != _PAST)
        kinds: dict[tuple[int, ...], int] = {}
        keys = zip(*(each.tolist() for each in columns), strict=True)
        kind = np.array([kinds.setdefault(key, len(kinds)) for key in keys])
        aims = [self._aim(self._descents[key[0]], *key[1:]) for key in kinds]
        footprints, streams, waits, recalls = zip(*aims, strict=True)
        width = max(1, *map(len, footprints))
        padded = np.array([each + [(NONE, 0.0)] * (width - len(each)) for each in footprints])[kind]
        table["asked"][rows] |= hops
        table["flying"][rows] = np.bincount(own)
        self._waves.send(
            row,
            table["vantage"][row],
            table["prefix"][row],
            table["flow"][row],
            hop,
            expected=padded[..., 0].astype(np.int64),
            chance=padded[..., 1],
            stream=np.array(streams)[kind],
            rank=table["rank"][row],
            wait_s=np.array(waits)[kind],
            recalled=np.array(recalls)[kind],
        )

    def _aim(
        self, descent: Descent, why: int, hop: int
    ) -> tuple[list[tuple[int, float]], int, float, bool]:
        """Such probes' footprint, stream and wait, and whether they rest on the last map."""
        asker, id_of, odds = descent.view.asker, self._prober.addresses.id, descent.odds(why, hop)
        footprint = [(id_of(a) if a else NONE, chance) for a, chance in descent.footprint(why, hop)]
        long_s = constants.DISCOVERY_S * (descent.look > 1)  # for slow routers
        wait_s = (descent.wait_s, 0.0, descent.wait_s, long_s)[why]
        is_recalled = descent.is_recalled and why in (_FIRST, _DOWN)
        return footprint, asker.stream(odds), max(wait_s, asker.least_wait_s), is_recalled

    def _end(self, rows: Array) -> None:
        it = self._rows[rows]
        sights = it[list(Sight._fields)].tolist()
        others = it[["descent", "tag", "vantage", "is_odd", "began", "sent"]].tolist()
        for row, sight, other in zip(rows.tolist(), sights, others, strict=True):
            key, tag, vantage, is_odd, began, sent = other
            is_plain = not is_odd and self._vantages.has_heard_since(vantage, began)
            descent, self._ending = self._descents[key], row
            descent.on_done(descent, tag, Sight._make(sight) if is_plain else None, sent)
        self._waves.close(rows)
        self._rows["descent"][rows] = 0
        self._users -= Counter(it["descent"].tolist())
        self._descents = {key: self._descents[key] for key in self._users}


def _between(first: Array | int, last: Array) -> Array:
    """A bit for each of these hops."""
    bits: Array = np.maximum((np.int64(2) << last) - (np.int64(1) << first), 0)
    return bits


def _highest(bits: Array) -> Array:
    highest: Array = np.int64(1) << np.frexp(bits)[1] >> 1
    return highest
