"""Loss that follows one vantage is that vantage's, and no router's.

A firewall that polices incoming ICMPv6 makes every router look tight. But its vantage misses far
more than others do, and at routers that it has not asked for a while. A `Backoff` of that vantage
then tells a policer from plain loss. Only sure misses count, since the others are mostly wrong
forecasts, and one slowed vantage holds up every tree.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.backoff import EXCESS, LEASED_S, Backoff, Sample, Verdict
from hopfleet.budget.drops import JITTERS_S, PROBE, SURE_MISSES, Reals, explain
from hopfleet.budget.misses import Misses
from hopfleet.budget.routers import Router, Routers
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import LONGEST_DELAY_S, Miss

SAMPLED_REPLIES, KEPT_MISSES, LOOK_MISSES = 2_048, 1_024, 8
FEWEST_ROUTERS, SHORTEST_S = 3, 3.0  # of the trouble that a test is for
DEAF_ROUTERS, DEAF_SPELLS, SIFTED_S = 4, 16, 8.0
IDLE = (0, 1.0), (4, 6.0)  # at most so many replies in so many seconds
WORSE = 3  # times the part that other vantages miss
USED_PART = 0.7  # of a policer's rate. Nobody else draws on it
LOOK_S, HALF_LIFE_S = 1.0, 60.0
UNFADED = 400  # results, by which a vantage that has finished is still known
MOST_ROUTERS, ROUTER_REPLIES = 12, 256  # at which a vantage is compared with others
# Not every probe draws a reply, and a drop there harms no router. So the pace rises by a step after
# each so many seconds in which probes waited, and falls back by two when misses come in a run.
STEP, STEP_S, LOWEST_STEP, MOST_STEPS = 1.25, 10.0, -3, 10
LONGEST_STEP_S, STEP_EXCESS = 80.0, 4
GROWTH = 2  # of that time after a fall, and of the misses that bring a test after a futile one


@dataclass
class _Vantage:
    misses: dict[float, Address] = field(default_factory=dict)  # by slot
    recent: dict[float, None] = field(default_factory=dict)  # those slots that are not too old
    sure: set[float] = field(default_factory=set)  # of those slots
    missed: float = 0  # sure ones of late, like its inlet's replies
    unjudged: int = 0
    deaf: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=DEAF_SPELLS))
    since: float = -np.inf  # earlier misses have been judged
    excess: float = EXCESS
    test: Backoff | None = None
    rate: float | None = None  # of its policer
    steps: int = 0
    waited_s: float = 0.0
    patience_s: float = STEP_S
    is_lossy: bool = False

    @property
    def is_stepping(self) -> bool:
        """At the lowest step, misses have some other cause."""
        return bool(self.rate) and self.steps > LOWEST_STEP


class Policers:
    """`inlets` has one for each vantage. Its log has all replies from beyond its own site, and all
    probes are booked at its account while that is `limited`."""

    def __init__(
        self,
        routers: Routers,
        vantages: int,
        misses: Misses,
        replies_of: Callable[[Interface, int], bytes],
    ) -> None:
        self.inlets = [_inlet() for _ in range(vantages)]
        self.troubles: dict[int, str] = {}  # for the operator
        self.on_suspected: Callable[[int], None] = lambda _: None
        self.on_proved: Callable[[int], None] = lambda _: None
        self._routers, self._misses, self._log = routers, misses, replies_of
        self._vantages = [_Vantage() for _ in range(vantages)]
        self._unsifted: Counter[int] = Counter()  # misses
        self._held: dict[int, _Vantage] = {}
        self._looked_at = self._fades_at = -np.inf

    @property
    def rates(self) -> dict[int, float]:
        return {number: it.rate for number, it in self._held.items() if it.rate}

    def _troubles(self) -> dict[int, str]:
        """A lossy vantage is not named: one behind a per-packet balancer looks the same."""
        return {
            number: f"only about {rate:g} replies a second get in, so it is slowed"
            for number, rate in self.rates.items()
        }

    def missed_at(self, vantage: int) -> set[Address]:
        return set(self._vantages[vantage].misses.values())

    def take(self, miss: Miss) -> bool:
        """Whether the miss may be its router's."""
        address, at, number, _, is_sure = miss
        if number >= len(self._vantages):
            return True
        vantage = self._vantages[number]
        vantage.misses[at], vantage.recent[at] = address, None
        if is_sure:
            vantage.sure.add(at)
            vantage.missed, vantage.unjudged = vantage.missed + 1, vantage.unjudged + 1
        if len(vantage.misses) > KEPT_MISSES:
            del vantage.misses[first := next(iter(vantage.misses))]
            vantage.recent.pop(first, None)
            vantage.sure.discard(first)
            vantage.since = max(vantage.since, first)
        if not vantage.test and vantage.unjudged >= (1 if vantage.is_stepping else LOOK_MISSES):
            vantage.unjudged = 0
            self._judge(number, vantage)
        self._unsifted[number] += 1
        if any(first <= at <= last for first, last in vantage.deaf):
            return False
        is_judged = vantage.rate and at < vantage.since
        return not (vantage.test or vantage.is_stepping or vantage.is_lossy or is_judged)

    def tick(self) -> None:
        if (elapsed_s := (now := self._routers.now) - self._looked_at) < LOOK_S:
            return
        self._looked_at = now
        for number in [each for each, n in self._unsifted.items() if n >= DEAF_ROUTERS]:
            del self._unsifted[number]
            self._sift(number, self._vantages[number])
        if now >= self._fades_at:
            self._fades_at = now + HALF_LIFE_S
            self._fade()
        for number, vantage in [*self._held.items()]:
            if vantage.test:
                self._conclude(number, vantage, vantage.test)
            elif self.inlets[number].router.waiting:
                vantage.waited_s += elapsed_s
                if vantage.waited_s > vantage.patience_s:
                    vantage.steps, vantage.waited_s = vantage.steps + 1, 0
                if vantage.steps > MOST_STEPS:
                    vantage.rate, vantage.steps, vantage.patience_s = None, 0, STEP_S
            self._hold(number, vantage)
        self.troubles = self._troubles()

    def _sift(self, number: int, vantage: _Vantage) -> None:
        """While it heard nothing from several routers, as in a stall, its misses were its own."""
        replies = np.frombuffer(self._log(self.inlets[number], ROUTER_REPLIES), PROBE)
        heard_at = np.sort(replies["at"][replies["delay_s"] < 2 * LONGEST_DELAY_S])
        since = self._routers.now - SIFTED_S
        slots = [at for at in vantage.recent if at > since]
        vantage.recent = dict.fromkeys(slots)
        runs = defaultdict(list)
        for at, run in zip(slots, heard_at.searchsorted(slots).tolist(), strict=True):
            runs[run].append(at)
        for run, its in runs.items():
            addresses, spell = {vantage.misses[at] for at in its}, (min(its), max(its))
            routers = {self._routers[each].router for each in addresses}
            if run and len(routers) >= DEAF_ROUTERS and spell not in vantage.deaf:
                vantage.deaf.append(spell)
                self._misses.acquit(number, addresses, spell)

    def _judge(self, number: int, vantage: _Vantage) -> None:
        sample = self._sample(number, vantage)
        if vantage.is_stepping:
            if sample.excess() >= STEP_EXCESS:
                vantage.steps, vantage.waited_s = max(vantage.steps - 2, LOWEST_STEP), 0
                vantage.since = self._routers.now + LEASED_S
                vantage.patience_s = min(GROWTH * vantage.patience_s, LONGEST_STEP_S)
        elif vantage.rate:
            if sample.trouble():  # so its pace is not the cause
                vantage.rate, vantage.excess = None, GROWTH * vantage.excess
        elif (trouble := sample.trouble(vantage.excess)) and self._follows(number, trouble):
            vantage.test = Backoff(
                self._sample(number, vantage, is_whole=True), trouble, self._routers.now
            )
            self.on_suspected(number)
        self._hold(number, vantage)

    def _conclude(self, number: int, vantage: _Vantage, test: Backoff) -> None:
        now = self._routers.now
        if (verdict := test.verdict(self._sample(number, vantage), now)) is Verdict.OPEN:
            return
        vantage.test, vantage.since = None, now
        vantage.is_lossy = verdict is Verdict.FUTILE and bool(self._sound_beside(number))
        if verdict is Verdict.CURED:
            vantage.rate, vantage.steps = test.rate, 0
            self.on_proved(number)
        elif verdict is Verdict.FUTILE:
            vantage.excess *= GROWTH

    def _follows(self, number: int, trouble: Sample) -> bool:
        """Whether the loss follows the vantage."""
        vantage, at = self._vantages[number], trouble.probes["at"]
        if np.ptp(at) < SHORTEST_S:
            return False
        missed_at: defaultdict[Router, list[float]] = defaultdict(list)
        for slot in at[trouble.missed].tolist():
            missed_at[self._routers[vantage.misses[slot]].router.whole].append(slot)
        sound = self._sound_beside(number)
        idle = lost = heard = 0
        for whole in sorted(missed_at, key=lambda it: -len(missed_at[it]))[:MOST_ROUTERS]:
            addresses = [each for piece in (whole, *whole.hosted) for each in piece.addresses]
            logs = [self._log(self._routers[each], ROUTER_REPLIES) for each in addresses]
            replies, ends = np.frombuffer(b"".join(logs), PROBE), np.array(missed_at[whole])
            own = np.sort(replies["at"][replies["vantage"] == number])
            idle += _was_idle(own, ends)
            misses = self._misses.recent(addresses)[0]
            lost += np.isin(misses["vantage"][misses["at"] > at[0]], sound).sum()
            heard += np.isin(replies["vantage"][replies["at"] > at[0]], sound).sum()
        is_shared = WORSE * (lost - 1) > trouble.missed.mean() * (lost + heard)
        if is_shared or not sound or len(missed_at) < FEWEST_ROUTERS:
            return False
        return idle >= FEWEST_ROUTERS or _is_one_bucket(self._sample(number, vantage))

    def _sound_beside(self, number: int) -> list[int]:
        """The vantages that have of late missed far less, if they are at least a quarter."""
        heard = [inlet.replies for inlet in self.inlets]
        parts = {
            other: (it.missed + 1) / (it.missed + heard[other] + 1)
            for other, it in enumerate(self._vantages)
            if heard[other] or it.missed
        }
        sound = [other for other, part in parts.items() if WORSE * part < parts.get(number, 0)]
        return sound if 4 * len(sound) >= len(parts) else []

    def _fade(self) -> None:
        for number, vantage in enumerate(self._vantages):
            if vantage.missed + self.inlets[number].replies > UNFADED:
                vantage.missed /= 2
                self.inlets[number].replies /= 2
        for number, vantage in enumerate(self._vantages):
            vantage.is_lossy = vantage.is_lossy and bool(self._sound_beside(number))

    def _hold(self, number: int, vantage: _Vantage) -> None:
        account = self.inlets[number].router
        rate = vantage.test.rate if vantage.test else (vantage.rate or 0) * STEP**vantage.steps
        account.limited = bool(rate)
        if rate:
            account.slot_s = 1 / (USED_PART * rate)
            self._held[number] = vantage
        else:
            self._held.pop(number, None)

    def _sample(self, number: int, vantage: _Vantage, is_whole: bool = False) -> Sample:
        replies = np.frombuffer(self._log(self.inlets[number], SAMPLED_REPLIES), PROBE)
        misses = np.zeros(len(vantage.sure), PROBE)
        misses["at"], misses["vantage"] = sorted(vantage.sure), number
        since = max(-np.inf if is_whole else vantage.since, replies["at"].min(initial=np.inf))
        return Sample.of(replies[replies["at"] >= since], misses[misses["at"] > since])


def _was_idle(replies_at: Reals, missed_at: Reals) -> bool:
    """Whether a router missed when it had given the vantage too little to empty a bucket."""
    before = replies_at.searchsorted(missed_at + JITTERS_S[-1])
    is_idle = [before - replies_at.searchsorted(missed_at - s) <= n for n, s in IDLE]
    return bool(np.any(is_idle, axis=0).sum() >= SURE_MISSES)


def _is_one_bucket(sample: Sample) -> bool:
    """Whether one for all of a vantage's replies explains its misses."""
    replies, misses = sample.probes[~sample.missed], sample.probes[sample.missed]
    replies["refused"] = replies["delay_s"] = 0
    rows = [(at, number, False, True) for at, _, number, _ in misses.tolist()]
    return bool(explain(replies, rows, -np.inf, {}, np.inf))


def _inlet() -> Interface:
    inlet = Interface()
    inlet.router = Account()  # type: ignore[assignment]
    return inlet
