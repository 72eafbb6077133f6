"""What probes queue for: routers' accounts, and gates on what is not yet known."""

import math
from typing import Any

from hopfleet.budget.backoff import BackOff
from hopfleet.budget.pacing import Pace
from hopfleet.core.addresses import Address

# An identity may be a fragment of a router whose other interfaces are not yet tied to it. Its
# allowance therefore grows with its replies, which are also what ties fragments together. Being
# linear, the allowances of all the fragments add up to about that of the whole.
# At first and for each reply, in parts of the slots. Several shards reach a router's fragments
# faster, while its identity comes no sooner.
ALLOWANCE_ALONE, ALLOWANCE_SHARED = (0.14, 0.007), (0.1, 0.003)

# Some routers stay in two or three pieces for good. So an inferred identity gets only this part of
# the pace, and the rest as it nears the hottest ones, which cannot be pieces of anything.
LEAST_TRUST = 0.4
LEAST_TRUSTED = 500  # replies to the fleet, of which a shard has about its part

CALIBRATED_AFTER, LEAST_CALIBRATION = 60, 0.8

# The chances of probes that come in bunches may all be wrong at once. Counted in full, such probes
# get this many times the slots, which is still within the budget.
POSSIBLE_GAIN, LEAST_POSSIBLE, POSSIBLE_SLACK_S = 1.7, 0.1, 0.02

REPLY_BURST_S = 0.25  # of slots; replies beyond it show that footprints were too hopeful
PIECES_AHEAD_S = 0.2  # by which they may overdraw their host

RAMP_GAIN = 1.45  # over the recent rate


class Gate:
    """Admits work in turn: each admission moves `free_at` on by its cost in seconds."""

    __slots__ = ("free_at", "queue", "turn_at")

    def __init__(self) -> None:
        self.free_at = 0.0
        self.queue: list[tuple[int, int, Any]] = []  # a heap of (priority, age, claim)
        self.turn_at: float | None = None  # when the ledger will come back to its queue


class Funnel(Gate):
    """Spaces probes that may all meet one unknown router, `width` times a stream's rate."""

    __slots__ = ("width",)

    def __init__(self, width: float = 1.0) -> None:
        super().__init__()
        self.width = width


class Ramp(Gate):
    """A gate that speeds up only gradually, so that replies can warn of what it lets through."""

    __slots__ = ("_admitted_at", "_rate")

    def __init__(self) -> None:
        super().__init__()
        self._rate = 0.0
        self._admitted_at = 0.0

    def admit(self, now: float, cost_s: float, first_rate: float, memory_s: float) -> None:
        kept = memory_s / (memory_s + max(now - self._admitted_at, 0.0))
        self._rate = self._rate * kept + 1 / memory_s
        self._admitted_at = now
        ramp_s = 1 / (first_rate + RAMP_GAIN * self._rate)
        self.free_at = max(self.free_at, now) + max(cost_s, ramp_s)


class Account(Gate):
    """This shard's slots at one budget identity."""

    __slots__ = (
        "absorbed",
        "addresses",
        "alarm_at",
        "back_off",
        "charged",
        "expected",
        "heard",
        "heard_at",
        "hosted",
        "identity",
        "known_since",
        "name",
        "pace",
        "part",
        "part_until",
        "possible_at",
        "remembered",
        "replies",
        "sharers",
        "spared",
        "spent_s",
    )

    def __init__(self, identity: Address, pace: Pace, now: float) -> None:
        super().__init__()
        self.identity = identity
        self.addresses: set[Address] = set()
        self.name: str | None = None  # in the inventory, which lists all its interfaces
        self.pace = pace
        self.known_since = now
        self.part = 0.0  # of the budget, leased from the keeper
        self.part_until = 0.0
        self.sharers = 1.0  # shards that ask it, by the smallest part that this one has had
        self.spent_s = 0.0  # of the whole budget, since the last report
        self.replies = 0
        self.absorbed = 0  # of the replies, those that came with an interface, less those that left
        self.hosted = 0  # replies from its pieces
        self.remembered = 0  # the last round's replies, as far as they still count as evidence
        self.expected = 0  # replies that planners have chosen to ask it for
        self.spared = 0.0  # replies to optional probes
        self.charged = self.heard = 0.0  # recent replies: as booked, and as they came
        self.alarm_at = 0.0  # runs ahead of the clock when surprises outrun the reserve
        self.heard_at = 0.0  # runs ahead of the clock when replies outrun the slots
        self.possible_at = 0.0  # when it would be free if every probe that may reach it did
        self.back_off: BackOff | None = None

    def charge(
        self,
        chance: float,
        now: float,
        start: float,
        standing: float,
        trusted_from: float,
        in_bunch: bool = False,
    ) -> None:
        """Book a probe that reaches this router with the given chance.

        Even at a small chance it costs a whole slot where the bucket is too small to absorb
        two probes that happen to arrive together.
        """
        part = self._part_at(start, standing)
        budget, slots, random, _, most = self.pace
        even = chance * max(part, 1 - 1 / (part * budget.burst))  # others' slots may coincide
        plain_s = min(chance / (random + (slots - random) * even), max(chance / slots, 1 / most))
        whole_s = plain_s * self._calibrate(chance)
        standing_s = whole_s / standing if standing < LEAST_TRUST else math.inf
        least_s = 0.0
        if self.name is None:  # it may be one piece of a router
            whole_s /= self._trust(max(trusted_from, LEAST_TRUSTED * part))
            least_s = chance / (self._allowance(part, standing) * slots)
        if self.back_off is not None and start < self.back_off.until:
            # The replies that it dropped have made it look less likely than it is.
            least_s = max(least_s, min(10 * chance, 1.0) / self.back_off.rate_at(start))
        cost_s = max(min(whole_s / part, standing_s), least_s)
        self.spent_s += whole_s
        # A probe that another router has put off must not take the time between from this one.
        self.free_at = max(self.free_at, start if chance > 0.4 else now) + cost_s
        if in_bunch and chance > LEAST_POSSIBLE:
            possible_s = cost_s / plain_s / (POSSIBLE_GAIN * slots)
            self.possible_at = max(self.possible_at, now - POSSIBLE_SLACK_S) + possible_s
            self.free_at = max(self.free_at, self.possible_at)

    def charge_piece(self, chance: float, now: float, standing: float) -> None:
        """Book a probe for another identity that may be this router too. That one's account holds
        it to an allowance, and this one only bounds their sum."""
        whole_s = chance / self.pace.slots
        self.spent_s += whole_s
        self.free_at = max(self.free_at, now) + whole_s / self._part_at(now, standing)

    def is_overdrawn(self, now: float, standing: float) -> bool:
        """For its pieces. Some are other routers, so they wait only for a lasting excess."""
        slot_s = 1 / (self._part_at(now, standing) * self.pace.slots)
        return self.free_at > now + slot_s + PIECES_AHEAD_S

    def hear(self, now: float, replies: float = 1.0) -> None:
        self.heard_at = max(self.heard_at, now) + replies / self.pace.slots
        self.free_at = max(self.free_at, self.heard_at - REPLY_BURST_S)

    def _part_at(self, time: float, standing: float) -> float:
        return self.part if time < self.part_until else standing

    def _calibrate(self, chance: float) -> float:
        """Count a charge, and return how much of such charges has come true. A wrong guess is
        booked twice: at the router expected, and at the one that answered."""
        self.charged += chance
        if self.charged > 4 * CALIBRATED_AFTER:
            self.charged, self.heard = self.charged / 2, self.heard / 2
        has_slack = self.back_off is None and self.pace.random > self.pace.slots / 2
        if self.charged <= CALIBRATED_AFTER or not has_slack:
            return 1.0
        return min(max(self.heard / self.charged, LEAST_CALIBRATION), 1.0)

    def _trust(self, trusted_from: float) -> float:
        return min(LEAST_TRUST + (1 - LEAST_TRUST) * self.replies / trusted_from, 1.0)

    def _allowance(self, part: float, standing: float) -> float:
        first, gain = ALLOWANCE_ALONE if standing == 1 else ALLOWANCE_SHARED
        return first * min(max(part, 2 * standing), 1) + gain * (self.replies + self.remembered)

    def is_backed_off(self, now: float) -> bool:
        return self.back_off is not None and now < self.back_off.until

    def may_withhold(self, now: float) -> bool:
        back_off = self.back_off
        return back_off is not None and (now < back_off.until or back_off.is_near(self.replies))

    def lose_reply(self, usual_loss: float, missed_at: float, now: float) -> None:
        if self.back_off is None:
            self.back_off = BackOff()
        self.back_off.lose(self.replies, usual_loss, missed_at, now)

    def cede(self, other: "Account", replies: int) -> None:
        """An interface takes its replies along."""
        self.replies, self.absorbed = self.replies - replies, self.absorbed - replies
        other.replies, other.absorbed = other.replies + replies, other.absorbed + replies

    def absorb(self, other: "Account", now: float) -> None:
        """Become one with `other`, whose booked slots still count."""
        self.free_at = max(self.free_at, now) + max(other.free_at - now, 0.0)
        other.cede(self, other.replies)
        self.remembered += other.remembered
        self.sharers = max(self.sharers, other.sharers)
        self.back_off = self.back_off or other.back_off
        self.known_since = min(self.known_since, other.known_since)
        other.remembered = 0
