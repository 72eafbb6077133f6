"""Routers under a `Backoff`, whose misses no replay has explained."""

from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from statistics import median

import numpy as np

from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.backoff import EXCESS, USUAL_PART, Backoff, Sample, Verdict
from hopfleet.budget.drops import PROBE
from hopfleet.budget.misses import Misses
from hopfleet.budget.routers import Router, Routers
from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitKind as Kind

SAMPLED_REPLIES = 2_048
LEAST_SURE = 6
MOST = 0.9  # of the misses, which make a limit one for that vantage or for Unreachables
PIECES_PART = 1.0  # misses for each reply
CONVINCING_MISSES, RETURN_S = 80, 10.0  # a cure of fewer sure ones is confirmed by lifting it
LOOK_S = 1.0
FIRST_TESTS, RECENT_TESTS = 2, 15
LOSS_MARGIN, MOST_LOST = 1.6, 1.0
FUTILE_GROWTH = 2  # times as many misses bring the next test


@dataclass(eq=False)
class Throttle:
    addresses: list[Address]  # that missed
    kind: Kind
    backoff: Backoff
    part: float  # of the probes at its gate, which the limit counts
    released: float = 0.0  # when, to see whether the misses return
    gate: Account = field(default_factory=Account)
    held: list[Router] = field(default_factory=list)

    def holds(self, vantage: int) -> bool:
        return self.kind is not Kind.SOURCE or vantage in self.backoff.vantages


class Throttles:
    def __init__(
        self, routers: Routers, misses: Misses, replies_of: Callable[[Interface, int], bytes]
    ) -> None:
        self.of: dict[Router, Throttle] = {}
        self._routers, self._misses, self._log = routers, misses, replies_of
        self._open: list[Throttle] = []
        self._futile: Counter[Address] = Counter()
        # Misses for each reply that asking less did not end: by address, and in the latest tests.
        self._lost: dict[Address, float] = {}
        self._losses = deque([0.0] * FIRST_TESTS, RECENT_TESTS)
        self._tested_at: dict[Address, float] = {}
        self._look_at = -np.inf

    def due(self, addresses: list[Address], is_part: bool) -> Throttle | None:
        """The test that their misses call for. `is_part` if some limit is known there, or if they
        may be a piece: a test would take the rest of a router's drops for a far lower limit."""
        excess = EXCESS * FUTILE_GROWTH ** max(self._futile[each] for each in addresses)
        if self._misses.lately(addresses) < excess or self._misses.sure(addresses) < LEAST_SURE:
            return None
        sample = self.sample(addresses)
        since = max(self._tested_at.get(each, -np.inf) for each in addresses)
        probes, missed = sample.only(is_new := sample.probes["at"] > since)
        if not missed.any():
            return None
        vantages, refused = sample.probes["vantage"], sample.probes["refused"] != 0
        scopes = {
            Kind.UNREACHABLES: refused,
            Kind.SOURCE: vantages == np.bincount(probes["vantage"][missed]).argmax(),
            Kind.TOTAL: np.ones_like(refused),
        }
        kind, scope = next(it for it in scopes.items() if it[1][is_new][missed].mean() >= MOST)
        usual = max(self.usual(addresses), is_part * PIECES_PART)
        if not (trouble := sample.only(scope & is_new).trouble(excess, usual)):
            return None
        backoff = Backoff(sample.only(scope), trouble, self._routers.now)
        if not trouble.trouble(excess, LOSS_MARGIN * sample.only(scope).odds_at_rest(backoff.rate)):
            return None
        meanwhile = scope[sample.probes["at"] >= trouble.probes["at"][0]]
        return Throttle(addresses, kind, backoff, meanwhile.mean() if scope is refused else 1)

    def begin(self, throttle: Throttle) -> None:
        self._open.append(throttle)
        self._hold(throttle)

    def cured(self) -> Iterator[Throttle]:
        """End the tests that have a verdict. Call often."""
        if (now := self._routers.now) < self._look_at:
            return
        self._look_at = now + LOOK_S
        for throttle in [*self._open]:
            sample = self.sample(throttle.addresses)
            if throttle.kind is Kind.UNREACHABLES:
                sample = sample.only(sample.probes["refused"] != 0)
            if throttle.released:
                verdict = self._confirm(throttle, sample)
                if verdict is Verdict.OPEN:
                    continue
            elif (verdict := throttle.backoff.verdict(sample, now)) is Verdict.OPEN:
                is_usual = throttle.backoff.odds < self.usual(throttle.addresses)
                (self.end if is_usual else self._hold)(throttle)
                continue
            elif verdict is Verdict.CURED and not self._is_convincing(throttle):
                throttle.released, throttle.gate.slot_s = now, 0
                continue
            self.end(throttle)
            if verdict is Verdict.CURED:
                self._losses.append(0)
                yield throttle
            else:
                self.fail(throttle.addresses, throttle.backoff)

    def _is_convincing(self, throttle: Throttle) -> bool:
        misses, since = self._misses.of(throttle.addresses), throttle.backoff.trouble_at
        sure = [vantage for _, at, vantage, _, is_sure in misses if is_sure and at >= since]
        return sum(map(throttle.holds, sure)) >= CONVINCING_MISSES

    def _confirm(self, throttle: Throttle, sample: Sample) -> Verdict:
        """A route that was withdrawn for a while seems cured too. A limit's misses return."""
        if sample.only(sample.probes["at"] > throttle.released).excess() >= EXCESS / 2:
            return Verdict.CURED
        is_over = self._routers.now > throttle.released + RETURN_S + throttle.backoff.period_s
        return Verdict.UNTRIED if is_over else Verdict.OPEN

    def fail(self, addresses: list[Address], test: Backoff) -> None:
        self._futile.update(addresses)
        if test.lost:
            self._losses.append(test.lost)
            self._lost |= dict.fromkeys(addresses, test.lost)

    def untested(self, suspects: dict[Address, float]) -> dict[Address, float]:
        """Without those whose misses two tests have not ended."""
        return {each: at for each, at in suspects.items() if self._futile[each] < 2}

    def end(self, throttle: Throttle) -> None:
        self._open.remove(throttle)
        self._tested_at |= dict.fromkeys(throttle.addresses, self._routers.now)
        self._release(throttle, throttle.held)

    def cancel(self, vantage: int) -> None:
        """That vantage's own test would end their misses too."""
        for throttle in [it for it in self._open if vantage in it.backoff.vantages]:
            self.end(throttle)

    def spare(self, addresses: Container[Address]) -> None:
        """They are tested together."""
        for throttle in [it for it in self._open if it.addresses[0] in addresses]:
            self.end(throttle)

    def usual(self, addresses: list[Address]) -> float:
        """The misses for each reply that loss explains, there or in most places."""
        there = min(max([self._lost.get(each, 0) for each in addresses], default=0), MOST_LOST)
        return max(LOSS_MARGIN * max(there, min(median(self._losses), MOST_LOST / 2)), USUAL_PART)

    def sample(self, addresses: list[Address], since: Mapping[Address, float] = {}) -> Sample:
        """As far back as both their replies and their misses are known."""
        replies, misses, known_since = [], [], -np.inf
        for address in addresses:
            answered = np.frombuffer(self._log(self._routers[address], SAMPLED_REPLIES), PROBE)
            missed, forgotten_at = self._misses.recent([address])
            if len(answered) == SAMPLED_REPLIES:
                forgotten_at = max(forgotten_at, answered["at"].min())
            known_since, first = max(known_since, forgotten_at), since.get(address, -np.inf)
            replies.append(answered[answered["at"] > first])
            misses.append(missed[missed["at"] > first])
        sample = Sample.of(np.concatenate(replies), np.concatenate(misses))
        return sample.only((sample.probes["at"] > known_since) & (np.cumsum(~sample.missed) > 0))

    def _hold(self, throttle: Throttle) -> None:
        """Identities change, and so may the rate."""
        routers = self._routers
        held = [*dict.fromkeys(routers[each].router for each in throttle.addresses)]
        self._release(throttle, [each for each in throttle.held if each not in held])
        rate = throttle.backoff.rate / throttle.part
        routers.set_pace(throttle.gate, routers.learned(rate, held[0].pace))
        throttle.held = held
        for router in held:
            if self.of.setdefault(router, throttle) is throttle and not router.is_throttled:
                router.is_throttled = True
                routers.review(router)

    def _release(self, throttle: Throttle, routers: Iterable[Router]) -> None:
        for router in routers:
            if self.of.get(router) is throttle:
                del self.of[router]
                router.is_throttled = False
                self._routers.review(router)
