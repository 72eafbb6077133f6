"""Fragment-id counters: where each stood, how fast it runs, and which could have given an id."""

from collections.abc import Iterable
from dataclasses import dataclass
from math import sqrt
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address

ID_SPACE = 2**32
MAX_SPEED = 10_000  # ids a second; anything faster is taken for random
# How far our own probes to a router's other addresses can move its counter between two readings.
SLACK = 512
NEIGHBOURHOOD = 4096  # ids each way, over which the density of counters is measured

# How much likelier a counter is to be the one, given a hint or an address in the same /32.
HINTED_ODDS = 1e4
NEARBY_ODDS = 30.0
NEW_ROUTER_ODDS = 30.0

_COLUMNS = np.dtype([(name, "f8") for name in ("at", "answered", "speed", "slowest", "fastest")])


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
        """Whether one counter of at most that speed can have given both."""
        return 0 < self.since(earlier) <= SLACK + speed * (self.answered - earlier.asked)


@dataclass(slots=True, eq=False)
class Counter:
    row: int
    address: Address  # where to read it
    vantage: int  # that the router was told to fragment for
    first: Reading
    last: Reading
    readings: int = 2
    matched: bool = False  # it has been compared with the counters before it
    same_as: "Counter | None" = None

    @property
    def root(self) -> "Counter":
        counter = self
        while counter.same_as:
            counter = counter.same_as
        return counter

    def speeds(self) -> tuple[float, float, float]:
        """Ids a second that others use up: an estimate, and generous lower and upper bounds."""
        first, last = self.first, self.last
        used = max(0, last.since(first) - self.readings + 1)
        noise = 4 * sqrt(used) + 4
        span = max(last.at - first.at, 0.01)
        shortest = max(last.asked - first.answered, span / 4)
        slowest = max(0, used - noise - SLACK) / (2 * span)
        return used / span, slowest, 1.5 * (used + noise) / shortest


class Counters:
    """One row for each counter. A search is one pass over the columns."""

    def __init__(self) -> None:
        self._rows: list[Counter] = []
        self._ids = np.zeros(0, np.uint32)
        self._networks = np.zeros(0, np.uint32)
        self._motion = np.zeros(0, _COLUMNS)

    def add(self, address: Address, vantage: int, first: Reading, last: Reading) -> Counter:
        counter = Counter(len(self._rows), address, vantage, first, last)
        if counter.row == len(self._ids):
            size = counter.row * 2 + 64
            self._ids, self._networks = np.resize(self._ids, size), np.resize(self._networks, size)
            self._motion = np.resize(self._motion, size)
        self._rows.append(counter)
        self._store(counter)
        return counter

    def record(self, counter: Counter, reading: Reading) -> None:
        counter = counter.root
        counter.readings += 1
        if reading.follows(counter.last):
            counter.last = reading
        elif reading.asked >= counter.last.answered:  # the router has restarted
            counter.first = counter.last = reading
            counter.readings = 1
        self._store(counter)

    def unite(self, a: Counter, b: Counter) -> None:
        kept, gone = sorted((a.root, b.root), key=lambda counter: counter.first.asked)
        if kept is gone:
            return
        gone.same_as = kept
        kept.readings += gone.readings
        if gone.last.follows(kept.last):
            kept.last = gone.last
        moved = self._rows.pop()
        if moved is not gone:
            moved.row = gone.row
            self._rows[moved.row] = moved
            self._store(moved)
        self._store(kept)

    def candidates(self, counter: Counter, hinted: Iterable[Counter], limit: int) -> list[Counter]:
        """Other counters that could have given this one's last id, the likeliest first."""
        counter = counter.root
        size, last = len(self._rows), counter.last
        gaps = (np.uint32(last.id) - self._ids[:size]).view(np.int32)
        motion = self._motion[:size]
        ages = last.at - motion["at"]
        margin = last.answered - last.asked + 1
        (rows,) = np.nonzero(np.abs(gaps) <= SLACK + motion["fastest"] * (np.abs(ages) + margin))
        gaps, motion, ages = gaps[rows].astype(float), motion[rows], ages[rows]
        _, slowest, fastest = counter.speeds()
        lowest = last.since(counter.first) + motion["slowest"] * np.maximum(ages - margin, 0)
        possible = (gaps > lowest) | (motion["answered"] > counter.first.asked)
        possible &= (motion["slowest"] <= fastest) & (motion["fastest"] >= slowest)
        # Heavy tails, since lost replies and bursts of traffic move a counter unseen.
        expected = motion["speed"] * ages + counter.readings
        spread = 1 + motion["speed"] * (margin + np.abs(ages) / 4)
        odds = spread / (spread**2 + (gaps - expected) ** 2)
        odds[self._networks[rows] == self._networks[counter.row]] *= NEARBY_ODDS
        for row in {other.root.row for other in hinted}:
            odds[rows == row] *= HINTED_ODDS
        possible &= rows != counter.row
        if not possible.any():
            return []
        # Past this, a router that has not been seen before is the better explanation.
        possible &= odds > NEW_ROUTER_ODDS * self.density(last) / size
        best = np.argsort(-odds[possible], kind="stable")[:limit]
        return [self._rows[row] for row in rows[possible][best]]

    def density(self, reading: Reading) -> float:
        """Counters per id around a reading. Many routers start near zero."""
        size = len(self._rows)
        near = self._ids[:size] - np.uint32((reading.id - NEIGHBOURHOOD) % ID_SPACE)
        # Those still being compared are most likely this very router.
        (rows,) = np.nonzero(near <= 2 * NEIGHBOURHOOD)
        crowd = len(rows) if len(rows) > SLACK else sum(self._rows[row].matched for row in rows)
        return max(size / ID_SPACE, (crowd - 1) / (2 * NEIGHBOURHOOD))

    def _store(self, counter: Counter) -> None:
        self._ids[counter.row] = counter.last.id
        self._networks[counter.row] = int.from_bytes(counter.address[:4])
        self._motion[counter.row] = (counter.last.at, counter.last.answered, *counter.speeds())
