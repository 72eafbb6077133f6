"""Where each address lies, as its replies show: their hop limit and least round trip to each
vantage. A router's interfaces all lie in one place, whatever they are numbered from."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.arrays import NONE, find
from hopfleet.core.bookings import ECHOED

# A place is one number: the reply's hop limit in the high byte, and its speed in the low one. So
# the highest is the shortest way, which leaves out loops and queues. 0 is for none.
Places: TypeAlias = NDArray[np.uint16]
Columns: TypeAlias = NDArray[np.intp]  # addresses, by number

LANDMARKS = 3  # vantages that send an Echo Request to every address
COMPARED, SEARCHED = 16, 3  # of the vantages that have seen an identity

# Round trips agree within 10 ms and 5%.
SCALE_S, STEPS, NEAR = 0.2, 100, 5
SPEED, FASTEST = np.uint16(0xFF), 250
MOST_PLACES = 1 << 28  # later addresses get no position


def places(reply_hop_limits: NDArray[np.uint8], rtts_s: NDArray[np.float32]) -> Places:
    slowness = np.minimum(STEPS * np.log1p(np.abs(rtts_s) / SCALE_S), FASTEST).astype(np.uint16)
    seen: Places = reply_hop_limits.astype(np.uint16) << 8 | FASTEST - slowness
    return seen


def agree(a: Places, b: Places) -> NDArray[np.bool_]:
    """Unsigned differences wrap around, so one comparison serves for both sides."""
    return a - (b - NEAR) <= 2 * NEAR


def are_as_far(a: Places, b: Places) -> NDArray[np.bool_]:
    """By their round trips alone, since a router's replies may take different ways back."""
    return agree(a & SPEED, b & SPEED) & (a > 0)


class Position(NamedTuple):
    rows: Columns  # a sample of those that have a place
    places: Places
    seen_by: float  # this part of the vantages
    is_echoed: bool  # to every landmark

    @property
    def is_comparable(self) -> bool:
        """Any two such positions have rows in common."""
        return self.is_echoed or self.seen_by > 0.5

    def only(self, kept: NDArray[np.bool_]) -> "Position":
        return Position(self.rows[kept], self.places[kept], self.seen_by, False)


class Positions:
    """A row for each landmark's Echoes and each vantage's errors, and a column for each address."""

    def __init__(self, vantages: int) -> None:
        self._table: Places = np.zeros((LANDMARKS + max(vantages, 1), 1), np.uint16)
        self._most = MOST_PLACES // len(self._table)

    def record(self, columns: Columns, answers: NDArray[np.void], tight: Columns) -> list[int]:
        """Take replies. Return the addresses that have just answered their last landmark, and those
        without Echoes in whose place a vantage has just seen its first reply from a `tight` one.
        Those are in order. The last column stays empty, and stands for all beyond it.
        """
        if not (kept := columns < self._most).all():
            columns, answers = columns[kept], answers[kept]
        if (needed := int(columns.max(initial=0)) + 2) > (width := self._table.shape[1]):
            self._table = np.pad(self._table, ((0, 0), (0, needed + needed // 4 - width)))
        is_echo = answers["id"] == ECHOED
        seen = places(answers["reply_hop_limit"], 2 * answers["delay_s"])
        rows = answers["vantage"] + LANDMARKS * ~is_echo
        firsts = columns[:0]
        if len(tight):
            firsts = np.flatnonzero(self._table[rows, columns] == 0)
            firsts = firsts[find(tight, columns[firsts]) != NONE]
        np.maximum.at(self._table, (rows, columns), seen)
        echoed = columns[is_echo]
        located: list[int] = echoed[self._table[:LANDMARKS, echoed].all(axis=0)].tolist()
        if not len(firsts):
            return located
        firsts = firsts[~is_echo[firsts] & ~self.are_echoed(columns[firsts])]
        for row, place in dict.fromkeys(zip(rows[firsts], seen[firsts], strict=True)):
            there = np.flatnonzero(agree(self._table[row], np.array([place])))
            located += there[~self.are_echoed(there)].tolist()
        return located

    def of(self, columns: Sequence[int]) -> Position:
        """An identity's. It may hold a stranger, so the first address with a place decides."""
        seen = self._table.take(columns[:COMPARED], axis=1, mode="clip")
        rows = np.flatnonzero(seen.any(axis=1))
        echoes = int(rows.searchsorted(LANDMARKS))
        seen_by = (len(rows) - echoes) / (len(seen) - LANDMARKS)
        rows = np.concatenate([rows[:echoes], rows[echoes :: len(rows) // COMPARED + 1]])
        first = (seen[rows] > 0).argmax(axis=1)
        return Position(rows, seen[rows, first][:, None], seen_by, echoes == LANDMARKS)

    def is_echoed(self, columns: Sequence[int]) -> bool:
        """As in `of`, which reads every vantage's row."""
        echoes = self._table[:LANDMARKS].take(columns[:COMPARED], axis=1, mode="clip")
        return bool(echoes.any(axis=1).all())

    def near(self, position: Position) -> Columns:
        """The addresses that most landmarks see there, or else one of a few vantages."""
        rows, seen, _, is_echoed = position
        few = slice(LANDMARKS) if is_echoed else slice(None, None, len(rows) // (SEARCHED + 1) + 1)
        agreed = np.zeros(self._table.shape[1], np.uint8)
        for row, place in zip(rows[few].tolist(), seen[few], strict=True):  # no copy of the rows
            agreed += agree(self._table[row], place).view(np.uint8)
        return np.flatnonzero(agreed > is_echoed * LANDMARKS // 2)

    def echoing_alike(self, position: Position, columns: Columns) -> Columns:
        """Those of the addresses that all landmarks see there."""
        echoes = self._table[:LANDMARKS].take(columns, axis=1, mode="clip")
        alike: Columns = columns[agree(echoes, position.places[:LANDMARKS]).all(axis=0)]
        return alike

    def echoing_as_far(self, position: Position, columns: Columns) -> Columns:
        """Those of the addresses that most landmarks hear as soon, over however many routers."""
        echoes = self._table[:LANDMARKS].take(columns, axis=1, mode="clip")
        agreed = are_as_far(echoes, position.places[:LANDMARKS]).sum(axis=0)
        there: Columns = columns[2 * agreed > LANDMARKS]
        return there

    def are_echoed(self, columns: Columns) -> NDArray[np.bool_]:
        return np.asarray(self._table[:LANDMARKS].take(columns, axis=1, mode="clip").all(axis=0))

    def votes(self, position: Position, columns: Columns) -> NDArray[np.int64]:
        """For each address, the rows that see it there, less those that see it elsewhere."""
        seen = self._table[position.rows[:, None], columns.clip(max=self._table.shape[1] - 1)]
        each = 2 * agree(seen, position.places) - (seen > 0)
        is_echoed_alike = each[: LANDMARKS * position.is_echoed].sum(axis=0) == LANDMARKS
        votes: NDArray[np.int64] = each.sum(axis=0)
        votes[is_echoed_alike & (votes < 0)] = 0
        return votes

    def echo_apart(self, position: Position, columns: list[int]) -> bool:
        """Whether most landmarks' round trips differ. Replies may take different ways back."""
        agreed, common = self.compare(position.only(position.rows < LANDMARKS), columns, are_as_far)
        return 2 * agreed < common

    def share_a_vantage(self, one: list[int], other: list[int]) -> bool:
        a, b = (self._table[LANDMARKS:].take(each, axis=1, mode="clip") for each in (one, other))
        return bool((a.any(axis=1) & b.any(axis=1)).any())

    def compare(
        self,
        position: Position,
        columns: list[int],
        by: Callable[[Places, Places], NDArray[np.bool_]] = agree,
    ) -> tuple[int, int]:
        """How many rows see one of the addresses there, and how many see any at all. Errors come
        back by ways that may depend on the way there, so Echoes that all agree decide."""
        within = [column for column in columns if column < self._table.shape[1]]
        seen = self._table[position.rows[:, None], within or [-1]]
        agreed = np.asarray(by(seen, position.places).any(axis=1))
        if position.is_echoed and agreed[:LANDMARKS].all():
            return LANDMARKS, LANDMARKS
        return int(np.count_nonzero(agreed)), int(np.count_nonzero(seen.any(axis=1)))
