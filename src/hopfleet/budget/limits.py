"""An unlisted router's misses, and the limits that they have shown: see `drops`.

A router that is held to its limit drops nothing, so nothing would show that the limit has gone. It
therefore gets a *trial* now and then: its rate is doubled until it is the configured one, or until
drops return.
"""

import math
from collections import Counter
from itertools import islice
from typing import NamedTuple

from hopfleet.budget import drops
from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitKind as Kind

KEPT_MISSES = 96
FIT_GROWTH = 8  # a fit is due after one new miss for every so many that are kept
# Replies that others had to wait behind: before a trial, in seconds of the limit; before each
# further doubling; and at most.
PATIENCE_S, TRIAL_PATIENCE, MOST_PATIENCE = 600, 40, 60_000
FIRST_REST = 8  # misses; each further rest takes twice as many
REVISED_S = 5.0  # for which the same drops may yet be explained by another kind of limit


class Limit(NamedTuple):
    rate: float
    patience: int


class Limits:
    def __init__(self) -> None:
        self.standing: dict[Kind, Limit] = {}  # what a later round starts with
        self.rates: dict[Kind, float] = {}  # in force: higher during a trial
        self._misses: dict[tuple[float, int], tuple[bool, bool, Address]] = {}
        self.forgotten_at = -math.inf  # of the latest miss that is no longer kept
        self._unfitted, self._unrested, self._rests = 0, 0, 0
        self.is_inherited = False  # from a piece, and not yet held against the whole's replies
        self._learned_at: dict[Kind, float] = {}
        self._waited: Counter[Kind] = Counter()

    def miss(self, address: Address, at: float, vantage: int, refused: bool, is_sure: bool) -> bool:
        """Whether a fit is due. A miss may be told again, once it is sure."""
        self._misses[at, vantage] = refused, is_sure, address
        for oldest in [*islice(self._misses, max(len(self._misses) - KEPT_MISSES, 0))]:
            del self._misses[oldest]
            self.forgotten_at = max(self.forgotten_at, oldest[0])
        self._unfitted += 1
        self._unrested += 1
        if self._unfitted * FIT_GROWTH < len(self._misses):
            return False
        self._unfitted = 0
        return self.is_suspect

    @property
    def is_suspect(self) -> bool:
        return self._sure >= drops.SURE_MISSES

    @property
    def _sure(self) -> int:
        return sum(sure for _, sure, _ in self._misses.values())

    def take_rest(self) -> bool:
        """Whether it should be left alone for a moment. A bucket that is never full again looks
        like loss."""
        if is_due := not self.rates and self._unrested >= FIRST_REST << self._rests:
            self._unrested, self._rests = 0, self._rests + 1
        return is_due

    def misses_of(self, addresses: list[Address]) -> list[tuple[float, int, bool, bool]]:
        return [(*key, *it[:2]) for key, it in self._misses.items() if it[2] in addresses]

    @property
    def most_missed(self) -> Address:
        return Counter(address for *_, address in self._misses.values()).most_common(1)[0][0]

    def learn(self, found: dict[Kind, float], configured: float) -> bool:
        """Whether any of these limits is news."""
        found = {kind: rate for kind, rate in found.items() if rate < configured}
        if not found and self._sure >= FIRST_REST:  # a trial has failed, whatever the cause
            found = {k: it.rate for k, it in self.standing.items() if self._is_on_trial(k)}
        before, (now, _) = dict(self.rates), max(self._misses)
        for kind in self.rates.keys() - found.keys() if found else ():
            if kind in self._learned_at and now < self._learned_at[kind] + REVISED_S:
                del self.standing[kind], self.rates[kind]
        for kind, rate in sorted(found.items() - before.items()):
            self._learned_at[kind] = now
            patience = round(PATIENCE_S * rate)
            if self._is_on_trial(kind):
                patience = 4 * max(self.standing[kind].patience, patience)
            self.hold(kind, Limit(rate, min(patience, MOST_PATIENCE)))
        return self.rates != before

    def hold(self, kind: Kind, limit: Limit) -> None:
        self.standing[kind], self.rates[kind], self._waited[kind] = limit, limit.rate, 0
        total = self.standing.get(Kind.TOTAL)
        for part in Kind.SOURCE, Kind.UNREACHABLES:
            if total and part in self.standing and self.standing[part].rate >= total.rate:
                del self.standing[part], self.rates[part]

    def absorb(self, other: "Limits") -> None:
        """Of another piece of the router."""
        self._misses |= other._misses
        self._unfitted, self.is_inherited = len(self._misses), True
        for kind, limit in other.standing.items():
            self.hold(kind, max(limit, self.standing.get(kind, limit)))

    def refute(self, replies: drops.Probes) -> None:
        """Lift those that it has outrun. One for all may then have been one for each source."""
        self.is_inherited = False
        for kind in Kind:
            if (limit := self.standing.get(kind)) and drops.has_outrun(replies, kind, limit.rate):
                del self.standing[kind], self.rates[kind]
                if kind is Kind.TOTAL and Kind.SOURCE not in self.standing:
                    self.hold(Kind.SOURCE, limit)

    def hear(self, binding: list[Kind]) -> bool:
        """Whether a reply raises one of the limits that probes wait for."""
        self._waited.update(binding)
        for kind in binding:
            patience = TRIAL_PATIENCE if self._is_on_trial(kind) else self.standing[kind].patience
            if self._waited[kind] >= patience:
                self.rates[kind] *= 2
                self._waited[kind] = 0
                self._misses.clear()
                return True
        return False

    def drop_above(self, configured: float) -> None:
        for kind in [kind for kind, rate in self.rates.items() if rate >= configured]:
            del self.standing[kind], self.rates[kind]

    def _is_on_trial(self, kind: Kind) -> bool:
        return kind in self.rates and self.rates[kind] > self.standing[kind].rate
