"""A shard's side of its exchange with the calendar."""

import math

from hopfleet.agent.clock import ShardClock
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Answer, Booking, Claim, Miss, Slots

MOST_ROWS = 4_000  # of each kind in one Booking
MOST_UNTOLD = 100_000  # answers, while there is no calendar
IDLE_S = 0.25  # between Bookings, when nothing waits
READINGS = 3  # of a new calendar's clock, before its slots are trusted
PEAK_MEMORY_S, PEAK_MEMORY_SLOTS = 1.0, 15  # whichever is longer, as a busy calendar answers seldom
MOST_LAG_S = 1.0


class Booker:
    """Each claim gets one slot, or comes back as void."""

    def __init__(self, shard: int, epoch: int) -> None:
        self.answers: list[Answer] = []
        self._misses: list[Miss] = []
        self.steps: list[tuple[Address, Address]] = []
        self.wavering: list[Address] = []
        self.siblings: list[tuple[Address, Address]] = []
        self.lead_s = 0.0  # the recent peak of the time that Slots took to come
        self.offset_s: float | None = None  # by which our clock is ahead of the calendar's
        self._shard, self._epoch = shard, epoch
        self._calendar = self._serial = 0
        self._clock = ShardClock()
        self._open: Booking | None = None  # not yet answered
        self._asked_at = self._answered_at = -math.inf
        self._gap_s = 0.0  # the recent peak between two Slots

    @property
    def is_ready(self) -> bool:
        return self._open is None and self._serial >= READINGS

    def miss(self, router: Address, refused: bool | None, slot: float) -> None:
        if self.offset_s is not None:
            self._misses.append((router, refused, slot - self.offset_s))

    def ask(self, claims: list[Claim], notice_s: float, now: float, eager: bool) -> Booking | None:
        """The Booking to send, if one is due. Give `claims` only while `is_ready`."""
        if self._open is None:
            is_due = eager or self.answers or self._serial < READINGS
            if not is_due and now < self._asked_at + IDLE_S:
                self._answered_at = now
                return None
            self._asked_at = now
            leads = self.lead_s, self.lead_s + self._gap_s + notice_s
            head = self._shard, self._epoch, self._calendar, self._serial
            answers = self.answers[:MOST_ROWS]
            self._open = Booking(*head, *leads, claims, answers, self._misses)
            self._open.wavering, self._open.siblings = self.wavering, self.siblings
            self._misses, self.wavering, self.siblings = [], [], []
            self._open.steps, self.steps = self.steps, []
            del self.answers[:MOST_ROWS]
        del self.answers[:-MOST_UNTOLD]
        return self._open

    def accept(self, slots: Slots, now: float) -> list[tuple[int, float]] | None:
        """Claims' ids and their slots on our clock, or None if all that had no slot are void."""
        self._open = None
        if not slots.known:
            self._calendar, self._serial = slots.calendar, 0
            self._clock, self.offset_s = ShardClock(), None
            return None
        self._clock.observe(self._asked_at, slots.clock, slots.clock, now)
        self.offset_s = offset_s = self._clock.offset_s
        gap_s, self._answered_at = min(now - self._answered_at, MOST_LAG_S), now
        if self._serial >= READINGS:
            fade = 1 / (1 + min(gap_s / PEAK_MEMORY_S, 1 / PEAK_MEMORY_SLOTS))
            self._gap_s = max(gap_s, self._gap_s * fade)
            self.lead_s = max(min(now - offset_s - slots.clock, MOST_LAG_S), self.lead_s * fade)
        self._serial += 1
        return [(claim, slot + offset_s) for claim, slot in slots.slots]
