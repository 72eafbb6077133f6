"""Who will answer a probe, judged by who answered probes like it."""

import heapq
import math
from collections.abc import Callable
from operator import itemgetter

from hopfleet.budget.accounts import Account, Ramp
from hopfleet.core.addresses import Address

Footprint = list[tuple[Account, float]]

# Rarer responders are left out of footprints and count as surprises, unless their budget is tight.
LEAST_CHANCE = 0.02
FEW_TRIALS = 3  # after more, so is one that has answered only once

# An unseen router may take about this many in every n probes after n have missed it.
UNSEEN = 2.0

POOL_HALF_LIFE_S = 2.0
POOL_LEAST_TRIALS = 1_400  # over the reserve: a small one must be judged on many probes


class Context(Ramp):
    """Probes that are alike, such as those one hop past one router. As a gate, it holds them to
    the rate at which a responder that their footprint leaves out stays within its reserve.

    A new context borrows the footprint of its `wider` one, which learns from it in turn.
    """

    width = 1.0  # when it serves as a funnel
    __slots__ = (
        "_footprint",
        "_late",
        "_matured",
        "_stale_at",
        "answers",
        "left_out",
        "one_router",
        "trials",
        "wider",
    )

    def __init__(self, wider: "Context | None" = None, *, one_router: bool = False) -> None:
        super().__init__()
        self.wider = wider
        self.one_router = one_router  # its responders may all be one, however they are counted
        self.trials = 0
        self.answers: dict[Address, int] = {}
        self.left_out = 1.0  # the chance of the likeliest responder outside the footprint
        self._late: dict[Address, int] = {}
        self._matured = 1  # trials whose late errors have had time to come
        self._footprint: Footprint = []
        self._stale_at = 0

    def tried(self) -> None:
        self.trials += 1
        if self.wider is not None:
            self.wider.tried()

    def answered(self, address: Address) -> None:
        count = self.answers[address] = self.answers.get(address, 0) + 1
        if count == 1 and self.trials < 2 / LEAST_CHANCE:
            self._stale_at = 0
        if self.wider is not None:
            self.wider.answered(address)

    def answered_late(self, address: Address, trial: int) -> None:
        if address not in self._late:
            self._stale_at = 0
        self._late[address] = self._late.get(address, 0) + 1
        self._matured = max(self._matured, trial)

    def footprint(
        self, account_of: Callable[[Address], Account], is_tight: Callable[[Account], bool]
    ) -> Footprint:
        trials = self.trials
        if self.wider is not None and not (self.answers or self._late):
            self.left_out = UNSEEN / (trials + UNSEEN)
            return self.wider.footprint(account_of, is_tight)
        if trials < self._stale_at:
            for account, _ in self._footprint:
                if not account.addresses:  # it has been merged into another
                    break
            else:
                return self._footprint
        self._stale_at = trials + 1 + min(trials // 4, 200)
        counts: dict[Account, float] = {}
        for answers, weight in ((self.answers, 1.0), (self._late, max(trials / self._matured, 1))):
            for address, times in answers.items():
                account = account_of(address)
                counts[account] = counts.get(account, 0.0) + weight * times
        self._footprint, most_left_out = [], 0.0
        for account, count in counts.items():
            if count >= max(LEAST_CHANCE * trials, 1 + (trials > FEW_TRIALS)) or is_tight(account):
                chance = (count + math.sqrt(count) / 2) / max(trials, 1)
                self._footprint.append((account, min(chance, 1.0)))
            else:
                most_left_out = max(most_left_out, count)
        self.left_out = (most_left_out + UNSEEN) / (trials + UNSEEN)
        return self._footprint


class Pool(Ramp):
    """Probes of one kind, or toward one place. Their recent surprises bound any one router's
    share of the next, and as a gate the pool holds that share to the router's reserve."""

    def __init__(self, *, local: bool = False) -> None:
        super().__init__()
        self.local = local  # its probes all go to one place, which no other shard probes
        self.trials = 0
        self.replies = 0
        self._recent_trials = 0.0
        self._reserve_used: dict[Account, float] = {}  # seconds of each router's reserve
        self._most_used = 0.0
        self._halve_at = 0.0

    def tried(self, now: float, reserve: float) -> None:
        self.trials += 1
        self._recent_trials += 1
        if now >= self._halve_at and self._recent_trials > POOL_LEAST_TRIALS / reserve:
            self._halve_at = now + POOL_HALF_LIFE_S
            self._recent_trials /= 2
            self._most_used /= 2
            kept = heapq.nlargest(50, self._reserve_used.items(), key=itemgetter(1))
            self._reserve_used = {account: used / 2 for account, used in kept}

    def surprised(self, account: Account, reserve_s: float) -> None:
        used = self._reserve_used[account] = self._reserve_used.get(account, 0.0) + reserve_s
        self._most_used = max(self._most_used, used)

    def cost_s(self, unseen_reserve: float) -> float:
        """The most reserve that one more probe can be expected to use at any router."""
        seen = self._most_used / (self._recent_trials + 1)
        return max(seen, UNSEEN / ((self.trials + 1) * unseen_reserve))
