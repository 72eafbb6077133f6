"""Fragment-id counters: where each stood, how fast it runs, and which could have given an id."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.addresses import Address

ID_SPACE = 2**32
MAX_SPEED = 10_000  # ids a second; anything faster is taken for random
# How far our own probes to a router's other addresses can move its counter between two readings.
SLACK = 512
OWN_SPEED = 50  # or so many ids a second, since a test may wait long behind hotter addresses'
MAX_IDS = 1024  # of each counter
NEIGHBOURHOOD = 1 << 16  # ids each way, over which the density of counters is measured
UNSEEN_COUNTERS = 48  # assumed near any id, so that a round's first tests are no laxer
RECENT_IDS = 1 << 20  # places in the table of when ids were given
INTERFACES = 48  # of a large router

# How much likelier a counter is to be the one, given a hint, or an address in the same network.
HINTED_ODDS = 1e4
NEARBY_ODDS = {32: 5.0, 48: 20.0}  # by prefix length
NEW_ROUTER_ODDS = 3.0
LEAST_CHANCE = 0.05  # that is worth a probe
SHORTLIST = 48  # checked for repeated ids
MAX_CANDIDATES = 6
FEWEST_WITH_RIVALS = 4  # addresses; those of a smaller router seldom come to light at once


class Reading(NamedTuple):
    """The router gave this id at some time between `asked` and `answered`."""

    id: int
    asked: float
    answered: float

    @property
    def at(self) -> float:
        return (self.asked + self.answered) / 2

    def since(self, earlier: "Reading") -> int:
        return (self.id - earlier.id) % ID_SPACE

    def follows(self, earlier: "Reading", speed: float = MAX_SPEED) -> bool:
        """Whether one counter of at most that speed can have given both, in this order."""
        span_s = abs(self.answered - earlier.asked)
        return 0 < self.since(earlier) <= max(SLACK, OWN_SPEED * span_s) + speed * span_s


class Speed(NamedTuple):
    """Ids a second that others use up: an estimate, and generous bounds."""

    likely: float
    least: float
    most: float


@dataclass(slots=True, eq=False)
class Counter:
    """An address's counter. Of those found to be one, the root holds all the readings."""

    row: int
    address: Address
    vantage: int  # that the router was told to fragment for
    first: Reading
    last: Reading
    readings: int = 0
    ids: set[int] = field(default_factory=set)
    addresses: int = 1
    same_as: "Counter | None" = None
    tested: list["Counter"] = field(default_factory=list)  # against it, just now
    rivals_at: int = FEWEST_WITH_RIVALS  # addresses, at which other roots are looked at again

    @property
    def root(self) -> "Counter":
        counter = self
        while counter.same_as:
            counter = counter.same_as
        return counter

    @property
    def speed(self) -> Speed:
        first, last = self.first, self.last
        used = max(0, last.since(first) - self.readings + 1)
        noise = 4 * sqrt(used) + 4
        span = max(last.at - first.at, 0.01)
        shortest = max(last.asked - first.answered, span / 4)
        least = max(0, used - noise - SLACK) / (2 * span)
        return Speed(used / span, least, 1.5 * (used + noise) / shortest)

    def count(self, reading: Reading) -> None:
        self.readings += 1
        if len(self.ids) < MAX_IDS:
            self.ids.add(reading.id)

    def may_be(self, other: "Counter") -> bool:
        """Whether two counters that are not known to be one could be. None gives an id twice."""
        a, b = self.root, other.root
        if a is b or not a.ids.isdisjoint(b.ids):
            return False
        speed = min(a.speed.most, b.speed.most)
        return a.last.follows(b.last, speed) or b.last.follows(a.last, speed)


class SavedCounter(NamedTuple):
    """What a successor needs of a root."""

    vantage: int
    first: Reading
    last: Reading
    readings: int
    ids: frozenset[int]
    addresses: int

    def counter(self, address: Address, shift_s: float) -> Counter:
        """On a clock that is `shift_s` ahead."""
        first, last = (
            Reading(r.id, r.asked + shift_s, r.answered + shift_s) for r in (self.first, self.last)
        )
        history = first, last, self.readings, set(self.ids)
        return Counter(0, address, self.vantage, *history, self.addresses)


class Counters:
    """One row for each root. A search is one pass over the columns."""

    def __init__(self) -> None:
        self._rows: list[Counter] = []
        self._ids = np.zeros(0, np.uint32)
        self._networks = np.zeros(0, np.uint64)
        self._motion = np.zeros((5, 0))  # of the last reading: `at`, `answered`; then `Speed`
        self._given = np.zeros((RECENT_IDS, 2))  # when each id was last given, twice

    def add(self, address: Address, vantage: int, first: Reading, last: Reading) -> Counter:
        counter = Counter(0, address, vantage, first, last)
        self._count(counter, first)
        self._count(counter, last)
        return self.enter(counter)

    def records(self) -> dict[Address, SavedCounter]:
        return {
            c.address: SavedCounter(
                c.vantage, c.first, c.last, c.readings, frozenset(c.ids), c.addresses
            )
            for c in self._rows
        }

    def enter(self, counter: Counter) -> Counter:
        counter.row = len(self._rows)
        if counter.row == len(self._ids):
            more = (0, counter.row + 64)
            self._ids, self._networks = np.pad(self._ids, more), np.pad(self._networks, more)
            self._motion = np.pad(self._motion, ((0, 0), more))
        self._rows.append(counter)
        self._store(counter)
        return counter

    def record(self, counter: Counter, reading: Reading) -> None:
        counter = counter.root
        if reading.follows(counter.last):
            counter.last = reading
        elif reading.asked >= counter.last.answered:  # the router has restarted
            counter.first = counter.last = reading
            counter.readings, counter.ids = 0, set()
        self._count(counter, reading)
        self._store(counter)

    def givers(self, id: int, since: float) -> int:
        """How many counters have given us the id since then, up to two."""
        return int(np.count_nonzero(self._given[id % RECENT_IDS] > since))

    def unite(self, a: Counter, b: Counter) -> None:
        kept, gone = sorted((a.root, b.root), key=lambda counter: counter.first.asked)
        if kept is gone:
            return
        gone.same_as = kept
        kept.readings += gone.readings
        kept.addresses += gone.addresses
        kept.tested += gone.tested
        if len(kept.ids) < MAX_IDS:
            kept.ids |= gone.ids
        gone.ids.clear()
        if gone.last.follows(kept.last):
            kept.last = gone.last
        moved = self._rows.pop()
        if moved is not gone:
            moved.row = gone.row
            self._rows[moved.row] = moved
            self._store(moved)
        self._store(kept)

    def candidates(self, counter: Counter, hinted: Iterable[Counter]) -> list[Counter]:
        """The few counters that a new one may well be, the likeliest first."""
        rows, odds = self._fits(counter)
        if not len(rows):
            return []
        distance = self._networks[rows] ^ self._networks[counter.row]
        for length, factor in NEARBY_ODDS.items():
            odds[distance < 1 << 64 - length] *= factor
        for other in hinted:
            odds[rows == other.row] *= HINTED_ODDS
        shortlist = np.argpartition(-odds, min(SHORTLIST, len(odds) - 1))[:SHORTLIST]
        for index in shortlist:
            if not self._rows[rows[index]].ids.isdisjoint(counter.ids):
                odds[index] = 0
        best = shortlist[np.argsort(-odds[shortlist], kind="stable")[:MAX_CANDIDATES]]
        if odds[best].sum() <= LEAST_CHANCE * odds.sum():
            return []  # too many fit equally well; a hint may come later
        new_router = NEW_ROUTER_ODDS * self.density(counter.last) / len(self._rows)
        best = best[odds[best] > LEAST_CHANCE * odds[best[0]] + new_router]
        return [self._rows[row] for row in rows[best]]

    def rivals(self, counter: Counter) -> list[Counter]:
        """The roots that stand nearest to this one's and may be it, each time that it has doubled.
        Addresses that come to light together can found two roots for one router."""
        root, size = counter.root, len(self._rows)
        if root.addresses < root.rivals_at:
            return []
        root.rivals_at = 2 * root.addresses
        gaps = np.abs((np.uint32(root.last.id) - self._ids[:size]).view(np.int32))
        (rows,) = np.nonzero((gaps <= SLACK) & (self._motion[1, :size] > root.first.asked))
        nearest = (self._rows[row] for row in rows[gaps[rows].argsort()[:SHORTLIST]])
        return [other for other in nearest if other.addresses > 1 and root.may_be(other)]

    def _fits(self, counter: Counter) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
        """The rows that can have given a new counter's two ids, and how likely each is to."""
        size, first, last = len(self._rows), counter.first, counter.last
        at, answered, _, _, most = self._motion[:, :size]
        gaps = (np.uint32(last.id) - self._ids[:size]).view(np.int32)
        own, margin = last.since(first), last.answered - last.asked + 1
        meanwhile = answered > first.asked  # so the ids may come in either order
        fits = np.abs(gaps) <= SLACK + most * (last.at + 2 * margin - at)
        fits &= (gaps > own) | meanwhile
        fits[counter.row] = False
        (rows,) = np.nonzero(fits)

        gaps, (at, _, likely, least, most) = gaps[rows], self._motion[:, rows]
        ages, speed = last.at - at, counter.speed
        fits = meanwhile[rows] | (gaps > least * (ages - margin))
        fits &= (least <= speed.most) & (most >= speed.least)
        # Heavy tails, since lost replies and bursts of traffic move a counter unseen.
        spread = own + likely * (margin + np.abs(ages) / 4)
        return rows, fits * spread / (spread**2 + (gaps - likely * ages - own - 1) ** 2)

    def density(self, reading: Reading) -> float:
        """Counters per id around a reading. Many start from zero, so low ids are always crowded."""
        ids, span = self._ids[: len(self._rows)], min(2 * reading.id + 2, ID_SPACE - 1)
        below = np.count_nonzero(ids < span) + UNSEEN_COUNTERS
        near = np.count_nonzero(
            ids - np.uint32((reading.id - NEIGHBOURHOOD) % ID_SPACE) < 2 * NEIGHBOURHOOD
        )
        # The nearest few may be this very router's addresses, not yet joined.
        return float(max(below / span, (near - INTERFACES) / (2 * NEIGHBOURHOOD)))

    def _count(self, counter: Counter, reading: Reading) -> None:
        counter.count(reading)
        times = self._given[reading.id % RECENT_IDS]
        times[:] = times[1], reading.answered

    def _store(self, counter: Counter) -> None:
        self._ids[counter.row] = counter.last.id
        self._networks[counter.row] = int.from_bytes(counter.address[:8])
        self._motion[:, counter.row] = (counter.last.at, counter.last.answered, *counter.speed)
