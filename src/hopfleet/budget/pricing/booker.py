"""A shard's side of its exchange with the calendar."""

import math

from hopfleet.agent.clock import ShardClock
from hopfleet.budget._calendar import pack, pack_answers
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Answer, Booking, Claim, Miss, Slots

# In one Booking. Slots wait for their shard's next one, and so for the other shards' turns, which
# a busy calendar should take quickly.
MOST_CLAIMS, MOST_ANSWERS = 1_000, 4_000
MOST_UNTOLD = 100_000  # answers, while there is no calendar
IDLE_S = 0.25  # between Bookings, when nothing waits
READINGS = 3  # of a new calendar's clock, before its slots are trusted
PEAK_MEMORY_S, PEAK_MEMORY_SLOTS = 1.0, 15  # whichever is longer, as a busy calendar answers seldom
MOST_LAG_S = 1.0
# A lease cannot be called back. So a slot waits for the next Slots, if it has this to spare.
SPARE_S = 0.2


class Booker:
    """Each claim gets one slot, or comes back as void."""

    def __init__(self, shard: int, epoch: int) -> None:
        self.answers: list[Answer] = []
        self.misses: list[Miss] = []
        self.wavering: list[Address] = []
        self.lead_s = 0.0  # the recent peak of the time that Slots took to come
        self.offset_s: float | None = None  # by which our clock is ahead of the calendar's
        self._shard, self._epoch = shard, epoch
        self._calendar = self._serial = self._accepted = self._resumes_with = 0
        self._clock = ShardClock()
        self._open: Booking | None = None  # not yet answered
        self._early: list[tuple[int, float]] = []  # slots, on the calendar's clock
        self._asked_at = self._rests_until = -math.inf
        self._made_at = -math.inf  # the last Slots, on our clock
        self._queue_lead_s = 0.0  # the recent peak from the making of Slots until the next came
        self._notice_s = 0.0  # from a lease until any agent can send

    @property
    def is_ready(self) -> bool:
        return self._open is None and self._serial >= READINGS

    @property
    def is_halted(self) -> bool:
        """Whether the latest slots were made before the calendar had heard of an overrun."""
        return self._accepted < self._resumes_with or self._made_at < self._rests_until

    def halt(self, until: float) -> None:
        self._rests_until = max(self._rests_until, until)
        self._resumes_with = self._accepted + (self._open is not None) + 2

    def on_calendar(self, slot: float) -> float | None:
        return None if self.offset_s is None else slot - self.offset_s

    def ask(self, claims: list[Claim], notice_s: float, now: float, eager: bool) -> Booking | None:
        """The Booking to send, if one is due. Give `claims` only while `is_ready`."""
        if self._open is None:
            is_due = eager or self.answers or self._serial < READINGS
            if not is_due and now < self._asked_at + IDLE_S:
                self._made_at = now - self.lead_s
                return None
            self._asked_at = now
            leads = self.lead_s, self._queue_lead_s + notice_s
            self._notice_s = notice_s
            head = self._shard, self._epoch, self._calendar, self._serial
            answers = pack_answers(self.answers[:MOST_ANSWERS])
            self._open = Booking(*head, *leads, pack(claims), answers, self.misses, self.wavering)
            self.misses, self.wavering = [], []
            del self.answers[:MOST_ANSWERS]
        del self.answers[:-MOST_UNTOLD]
        return self._open

    def accept(self, slots: Slots, now: float) -> list[tuple[int, float]] | None:
        """Claims' ids and their slots on our clock, or None if all that had no slot are void."""
        self._open, self._accepted = None, self._accepted + 1
        if not slots.known:
            self._calendar, self._serial = slots.calendar, 0
            self._clock, self.offset_s, self._early = ShardClock(), None, []
            return None
        self._clock.observe(self._asked_at, slots.clock, slots.clock, now)
        self.offset_s = offset_s = self._clock.offset_s
        made_at = slots.clock + offset_s
        waited_s, self._made_at = min(now - self._made_at, MOST_LAG_S), made_at
        if self._serial >= READINGS:
            fade = 1 / (1 + min(waited_s / PEAK_MEMORY_S, 1 / PEAK_MEMORY_SLOTS))
            self._queue_lead_s = max(waited_s, self._queue_lead_s * fade)
            self.lead_s = max(min(now - made_at, MOST_LAG_S), self.lead_s * fade)
        self._serial += 1
        ahead_s = math.inf if self.is_halted else self._queue_lead_s + self._notice_s + SPARE_S
        booked, due_at = self._early + slots.slots, slots.clock + ahead_s
        self._early = [each for each in booked if each[1] > due_at]
        return [(claim, slot + offset_s) for claim, slot in booked if slot <= due_at]
