"""What paths have done after one router, and so how much silence past it makes an end."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Task, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.loss import silences_against


@dataclass(slots=True)
class RouterRecord:
    ends: int = 0
    end_hops: Counter[int] = field(default_factory=Counter)
    passes: int = 0
    onward: Counter[tuple[int, Address]] = field(default_factory=Counter)  # by hops further
    is_trusted: bool = False  # a first end at it has held up
    first_looks: Turnstile | None = None
    recoveries: int = 0  # paths that went on, after a probe had found nothing there
    recovering: float = 0.0  # their share of the latest retries
    rested_at: float = -math.inf  # when the router that answered the last has a token again
    is_patchy: bool = False  # it answered a probe, and then not the same one
    repeats: int = 0  # of probes that it had answered
    lost_repeats: int = 0
    has_host: bool = False  # a destination's own quote has put it right behind
    is_next_to_hosts: bool = False  # and has stayed there when it was asked again
    seems_at_host: bool = False  # or a destination's answer, where something may hide routers
    is_refuted: bool = False  # another vantage has got further toward one of its prefixes
    refusals: int = 0
    lost_refusals: int = 0  # of those, that a probe had found silent
    has_late_look: bool = False  # a long one, an outage after the end that it was for
    quotes: bool = False  # a hop limit of 1 in its Time Exceeded, where some always quote 0
    meeting: Task[bool] | None = None  # whether it lies on no rare branch of a per-packet balancer
    is_passed: Task[bool] | None = None  # on the way to other blocks
    is_on_every_way: Task[bool] | None = None

    @property
    def has_refused(self) -> bool:
        return self.refusals > 0

    @property
    def is_met_often(self) -> bool:
        return bool(self.meeting and self.meeting.done and self.meeting.value)

    @property
    def losing(self) -> float:
        """The chance that a refusal is lost."""
        return (self.lost_refusals + 1) / (self.refusals + 2)

    @property
    def refuses_freely(self) -> bool:
        """Whether so many refusals have come that none can have taken another's token."""
        return self.refusals >= constants.USUAL_ENDS * (1 + self.lost_refusals)

    def count_refusal(self, now: float, *, was_lost: bool) -> None:
        self.refusals += 1
        self.lost_refusals += was_lost
        if not self.refuses_freely:  # it may have taken the token that a dark path needed
            self.rested_at = now + constants.REFILL_S

    def silences(self) -> int:
        """That rule out a refusal, where some are lost."""
        tries = math.log(constants.FALSE_END_RISK, self.losing)
        return min(math.ceil(tries), 2 * constants.PROBE_TRIES)

    @property
    def is_strained(self) -> bool:
        """Whether a router after it drops too many replies for silence to mean much."""
        return self.recoveries > 1 + self.passes / 10

    def tries(self, missing: float) -> float:
        """The silences that make an end, if this share of probes find nothing where paths go on.

        The odds that a path goes on are those of the others, and each silence multiplies them by
        that share. While none has gone on, all their silences count together.
        """
        seen = min(self.recoveries / (self.passes + 2), constants.FICKLE_MISSES)
        odds = self.passes / (self.ends + 0.5) or 1.0
        tries = math.log(constants.FALSE_END_RISK / odds) / math.log(max(missing, seen))
        return tries if self.passes else tries / (self.ends + 1)

    def count_repeats(self, results: Sequence[Result]) -> None:
        self.repeats += len(results)
        self.lost_repeats += sum(not each.responder for each in results)

    @property
    def own_tries(self) -> int:
        """The silences that each end needs for itself, since any one prefix may go on or loop.
        Where this router's replies are lost, the next link may lose as much again."""
        if not self.lost_repeats:
            return 1
        returning = (self.repeats - self.lost_repeats + 0.5) / (self.repeats + 0.5)
        # The second opinion and the last look each add one.
        return silences_against(returning**2, constants.GOING_ON) - 2

    def passing(self, *, is_retry: bool) -> float:
        """The chance to book for a router after it. For retries it is twice what the latest have
        found, so that their pace falls until none is dropped."""
        share = (self.passes + 0.5) / (self.passes + self.ends + 1)
        return min(2 * self.recovering + share / 4, 1.0) if is_retry else share

    def successors(self, further: int, chance: float) -> list[tuple[Address, float]]:
        onward = self.onward.items()
        return [(far, chance * n / self.passes) for (hops, far), n in onward if hops == further]

    def count_retry(self, now: float, *, recovered: bool) -> None:
        self.recovering += (recovered - self.recovering) / constants.RECHECK_GROWTH
        if recovered:
            self.recoveries += 1
            self.rested_at = now + constants.REFILL_S
