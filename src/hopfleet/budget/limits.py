"""The limits that a router has shown: see `drops`.

A router that is held to its limit drops nothing, so nothing would show that the limit has gone. It
therefore gets a *trial* now and then: its rate is doubled a few times, or until drops return.
"""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitKind as Kind

# Replies that others had to wait behind: before a trial, in seconds of the limit; before each
# further doubling; and at most.
PATIENCE_S, TRIAL_PATIENCE, MOST_PATIENCE = 600, 40, 60_000
TRIAL_S, URGENT_S = 10, 20
# A trial that reaches so many times its rate ends it. No probe may ever wait for a further step.
REFUTED = 16
LEASED_S = 0.5  # for which earlier slots still run
REVISED_S = 5.0  # for which the same drops may yet be explained by another kind of limit


def bucket(kind: Kind, vantage: int) -> tuple[Kind, int]:
    return kind, vantage if kind is Kind.SOURCE else 0


def least_patience(rate: float) -> int:
    return max(TRIAL_PATIENCE, round(URGENT_S * rate))


class Limit(NamedTuple):
    rate: float
    patience: int


class Limits:
    """They belong to the interface at `address`, whatever identity that has."""

    def __init__(self, address: Address) -> None:
        self.address = address
        self.held: set[Address] = set()  # the interfaces that they apply to
        self.witnesses: Counter[int] = Counter()  # the vantages whose sure misses taught them
        self.is_doubtful = False  # its router had long been busy without it
        self.shown_at = -math.inf  # when misses last bore them out
        self.depths: dict[Kind, float] = {}  # the most tokens that were seen in use
        self.standing: dict[Kind, Limit] = {}  # what a later round starts with
        self.rates: dict[Kind, float] = {}  # in force: higher during a trial
        self._learned_at: dict[Kind, float] = {}
        self._waited: Counter[tuple[Kind, int]] = Counter()  # by bucket

    @property
    def on_trial(self) -> dict[Kind, float]:
        return {kind: it.rate for kind, it in self.standing.items() if self.rates[kind] > it.rate}

    def to_save(self, kind: Kind) -> Limit | None:
        """A doubt must outlast this keeper, or a false limit would stand round after round."""
        limit = self.standing.get(kind)
        return limit and Limit(limit.rate, self._patience(kind, is_urgent=False))

    def _patience(self, kind: Kind, is_urgent: bool) -> int:
        """If `is_urgent`, or if it is doubtful, a limit that has failed no trial soon gets one."""
        rate, patience = self.standing[kind]
        is_soon = (is_urgent or self.is_doubtful) and patience <= round(PATIENCE_S * rate)
        return min(patience, least_patience(rate)) if is_soon else patience

    def learn(self, found: dict[Kind, float], now: float, missed_at: float) -> bool:
        """Whether any of these limits is news. Misses that came despite one never raise it. Only
        they lower it: a piece would explain the earlier ones again, by its own part of the rate."""
        before = dict(self.rates)
        self.lift(
            k for k, at in self._learned_at.items() if k not in found and now < at + REVISED_S
        )
        for kind, rate in sorted(found.items() - before.items()):
            is_untried = missed_at < self._learned_at.get(kind, -math.inf) + LEASED_S
            held = self.rates.get(kind, rate)
            if rate < held if is_untried else rate > held:
                continue
            self._learned_at[kind] = now
            patience = round(PATIENCE_S * rate)
            if kind in self.on_trial:
                patience = 4 * max(self.standing[kind].patience, patience)
            self.hold(kind, Limit(rate, min(patience, MOST_PATIENCE)))
        return self.rates != before

    def hold(self, kind: Kind, limit: Limit) -> None:
        self.standing[kind], self.rates[kind] = limit, limit.rate
        self._waited.clear()
        if total := self.standing.get(Kind.TOTAL):
            parts = self.standing.keys() - {Kind.TOTAL}
            self.lift(part for part in parts if self.standing[part].rate >= total.rate)

    def lift(self, kinds: Iterable[Kind]) -> None:
        for kind in self.standing.keys() & set(kinds):
            del self.standing[kind], self.rates[kind]

    def absorb(self, other: "Limits") -> None:
        """Of another piece of the router. Where they differ, drops will correct the laxer."""
        self.held |= other.held
        self.witnesses += other.witnesses
        self.shown_at = max(self.shown_at, other.shown_at)
        self.depths = other.depths | self.depths
        both = [*self.standing.items(), *other.standing.items()]
        for_each = {limit.rate for kind, limit in both if kind is Kind.SOURCE}
        self.lift(Kind)
        for kind, limit in sorted(both):
            if kind is not Kind.TOTAL or limit.rate not in for_each:
                self.hold(kind, limit)

    def hear(self, binding: list[Kind], vantage: int, is_urgent: bool) -> bool:
        """Whether a reply raises one of the limits that probes wait for."""
        for kind in binding:
            self._waited[own := bucket(kind, vantage)] += 1
            patience = self._patience(kind, is_urgent)
            if kind in self.on_trial:  # long enough to use up a window
                patience = max(TRIAL_PATIENCE, round(TRIAL_S * self.standing[kind].rate))
            if self._waited[own] >= patience:
                self.rates[kind] *= 2
                if self.rates[kind] >= REFUTED * self.standing[kind].rate:
                    self.lift([kind])
                self._waited.clear()
                return True
        return False
