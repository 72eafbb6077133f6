"""Who will answer a probe, judged by who answered probes like it."""

import math
from collections import Counter
from collections.abc import Callable

from hopfleet.budget.accounts import Account, Gate
from hopfleet.core.addresses import Address

Footprint = list[tuple[Account, float]]

# Rarer responders are left out of footprints and count as surprises, unless their budget is tight.
LEAST_CHANCE = 0.03

# An unseen router may take about this many in every n probes after n have missed it.
UNSEEN = 2.0

POOL_HALF_LIFE_S = 4.0


class Context(Gate):
    """Probes that are alike, such as those one hop past one router. As a gate, it holds them to
    the rate at which a responder not seen so far would stay within its reserve."""

    __slots__ = ("_footprint", "_stale_at", "answers", "trials")

    def __init__(self) -> None:
        super().__init__()
        self.trials = 0
        self.answers: dict[Address, int] = {}
        self._footprint: Footprint = []
        self._stale_at = 0

    def answered(self, address: Address) -> None:
        count = self.answers[address] = self.answers.get(address, 0) + 1
        if count == 1 and self.trials < 2 / LEAST_CHANCE:
            self._stale_at = 0

    def footprint(self, account_of: Callable[[Address], Account], usual_rate: float) -> Footprint:
        trials = self.trials
        if trials >= self._stale_at or not all(a.addresses for a, _ in self._footprint):
            self._stale_at = trials + 1 + min(trials // 4, 200)
            counts: dict[Account, int] = {}
            for address, count in self.answers.items():
                account = account_of(address)
                counts[account] = counts.get(account, 0) + count
            self._footprint = [
                (account, min(1.0, (count + math.sqrt(count) / 2) / max(trials, 1)))
                for account, count in counts.items()
                if count >= LEAST_CHANCE * trials or account.pace.slots < usual_rate
            ]
        return self._footprint


class Pool:
    """All probes of one kind. Their recent surprises bound any one router's share of the next."""

    def __init__(self, expects_errors: bool = True) -> None:
        self.expects_errors = expects_errors
        self.trials = 0
        self._recent_trials = 0.0
        self._reserve_used: Counter[Account] = Counter()  # seconds of each router's reserve
        self._most_used = 0.0
        self._halve_at = 0.0

    def tried(self, now: float) -> None:
        self.trials += 1
        self._recent_trials += 1
        if now >= self._halve_at and self._recent_trials > 400:
            self._halve_at = now + POOL_HALF_LIFE_S
            self._recent_trials /= 2
            self._most_used /= 2
            kept = self._reserve_used.most_common(50)
            self._reserve_used = Counter({account: used / 2 for account, used in kept})

    def surprised(self, account: Account, reserve_s: float) -> None:
        self._reserve_used[account] += reserve_s  # type: ignore[assignment]
        self._most_used = max(self._most_used, self._reserve_used[account])

    def cost_s(self, unseen_reserve: float) -> float:
        """The most reserve that one more probe can be expected to use at any router."""
        seen = self._most_used / (self._recent_trials + 1)
        return max(seen, UNSEEN / ((self.trials + 1) * unseen_reserve))
