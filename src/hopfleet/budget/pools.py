"""Addresses that lose replies together share one account.

A router may pass for many, each of which stays within its budget. Its pieces then miss although
they have been idle, which no bucket of their own explains. They are put in a *pool*, and a
`Backoff` of them all shows whether that ends their misses.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count

import numpy as np

from hopfleet.budget._calendar import Interface
from hopfleet.budget.backoff import TOLD_S, Backoff, Verdict
from hopfleet.budget.drops import PROBE
from hopfleet.budget.routers import Pool, Routers
from hopfleet.budget.throttles import LOOK_S, RETURN_S, Throttles
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Miss
from hopfleet.core.findings import SHARED_LIMIT, LimitRow

IDLE_S, JITTER_S = 1.0, 0.1  # without a reply
LOOKED_BACK, MOST_FACES = 12, 4  # replies, of so many addresses of an identity
RATED_S, UNSEEN = 2.0, 1.3  # a pool's rate is so many times what its known pieces answered then
REPLAYED_S = 10.0  # in which a replay may yet explain a tight router's misses
GATHERING_S = 20.0  # for which further pieces join a test
APART_S, SUSPECT_S = 0.3, 12.0  # between the two misses that make a suspect
FEWEST = 3  # identities that missed while idle
# Of the default budget. What answers faster is no one router. Busy addresses may be tight routers
# of their own, so they join only a pool that seems to have the default budget.
MOST_RATES, WIDE_RATES = 1.5, 0.75
# Its rate grows so much with each round, and it ends at so many default budgets.
ROUND_GROWTH, LAST_RATES = 1.1, 4.0


def a_round_later(row: LimitRow) -> LimitRow:
    address, kind, rate, number = row
    return (address, kind, rate * ROUND_GROWTH, number) if rate and kind == SHARED_LIMIT else row


@dataclass
class _Test:
    backoff: Backoff
    pool: Pool
    began: float
    least: float  # of its rate, if it has members that were never idle
    released: float = 0.0  # when, to see whether the misses return
    before: dict[Address, Pool | None] = field(default_factory=dict)  # its members' pools


class Pools:
    def __init__(
        self,
        routers: Routers,
        throttles: Throttles,
        replies_of: Callable[[Interface, int], bytes],
        changed: list[LimitRow],
    ) -> None:
        self._routers, self._throttles, self._log = routers, throttles, replies_of
        self._changed, self._numbers = changed, count(1)
        self._missed_at: dict[Address, float] = {}  # of late
        self._idle: set[Address] = set()
        self._suspects: dict[Address, float] = {}  # since when
        self._tight: list[Pool] = []  # of this round
        self._test: _Test | None = None
        self._look_at = -np.inf

    def restore(self, rows: Iterable[LimitRow]) -> None:
        pools: dict[int, Pool] = {}
        members: dict[Address, Pool] = {}
        for address, _, rate, number in rows:
            if rate and rate < LAST_RATES * self._routers.usual.budget.rate:
                if number not in pools:
                    pools[number] = Pool(address, rate, self._number())
                members[address] = pool = pools[number]
                self._changed.append((address, SHARED_LIMIT, pool.rate, pool.number))
        self._routers.pool(members)

    def take(self, miss: Miss) -> None:
        address, at, *_, is_sure = miss  # a wrong guess leaves unsure ones at any idle router
        if not is_sure or (router := self._routers[address].router).name or router.limits:
            return
        logs = [
            self._log(self._routers[each], LOOKED_BACK) for each in router.addresses[:MOST_FACES]
        ]
        before_s = at - np.frombuffer(b"".join(logs), PROBE)["at"]
        if not abs(at - (last := self._missed_at.get(address, -np.inf))) < APART_S:
            # Loss seldom takes two of so few.
            if 0 < at - last < SUSPECT_S and np.count_nonzero(before_s < at - last) < LOOKED_BACK:
                self._suspects.setdefault(address, at)
            self._missed_at[address] = max(at, last)
        if address in self._suspects and not ((before_s > -JITTER_S) & (before_s < IDLE_S)).any():
            self._idle.add(address)

    def tick(self, are_tight: Callable[[], bool]) -> None:
        """Where many routers `are_tight`, their own drops pass for a tight pool's."""
        if (now := self._routers.now) < self._look_at:
            return
        self._look_at = now + LOOK_S
        self._missed_at = {a: at for a, at in self._missed_at.items() if at > now - SUSPECT_S}
        self._suspects = {a: at for a, at in self._suspects.items() if a in self._missed_at}
        self._idle &= self._suspects.keys()
        if self._tight and are_tight():  # replays will find the limit that others have
            gone = [each for each, pool in self._routers.pools.items() if pool in self._tight]
            self._changed += [(each, SHARED_LIMIT, None, 0) for each in gone]
            self._routers.pool(dict.fromkeys(gone))
            self._tight.clear()
        if self._test and not self._test.least and are_tight():
            self._end(self._test.before)
        elif self._test:
            self._conclude(self._test)
        else:
            self._begin(are_tight())

    def form(self, addresses: list[Address], rate: float) -> None:
        """A replay has shown that they share a bucket. Misses despite a pool never raise it."""
        pools = self._routers.pools
        if self._test and not self._test.before.keys().isdisjoint(addresses):
            self._end(self._test.before)
        known = {pools[each] for each in addresses if each in pools}
        rate = min([rate, *(each.rate for each in known)])
        if [each.rate for each in known] == [rate] and pools.keys() >= {*addresses}:
            return
        members = [*addresses, *(each for each, pool in pools.items() if pool in known)]
        self._tight.append(pool := Pool(min(members), rate, self._number()))
        self._changed += [(each, SHARED_LIMIT, rate, pool.number) for each in members]
        self._routers.pool(dict.fromkeys(members, pool))
        self._throttles.spare(members)

    def cancel(self, vantage: int) -> None:
        """That vantage's own test would end their misses too."""
        self._suspects.clear()
        if self._test and vantage in self._test.backoff.vantages:
            self._end(self._test.before)

    def _begin(self, are_tight: bool) -> None:
        """Suspects were picked for their misses, so only their later probes count."""
        routers, suspects = self._routers, self._throttles.untested(self._suspects)
        idle = {each: since for each, since in suspects.items() if each in self._idle}
        if len({routers[each].router.whole for each in idle}) < FEWEST:
            return
        usual = routers.usual.budget.rate
        choices = [(suspects, WIDE_RATES * usual)]
        if not are_tight and min(idle.values()) < routers.now - REPLAYED_S:
            choices.append((idle, 0))
        for members, least in choices:
            sample = self._throttles.sample([*members], members)
            if trouble := sample.trouble(usual=self._throttles.usual([])):
                backoff = Backoff(sample, trouble, routers.now)
                if least < backoff.rate < MOST_RATES * usual:
                    pool = Pool(min(members), 0, self._number())
                    self._test = _Test(backoff, pool, routers.now, least)
                    return self._enlist(self._test, [*members])

    def _enlist(self, test: _Test, addresses: list[Address]) -> None:
        """With the pools that they are in. Each further piece shows more of the router's rate.
        Their whole families are held, so what those answered counts too."""
        routers, backoff = self._routers, test.backoff
        known = {routers.pools[each] for each in addresses if each in routers.pools} - {test.pool}
        addresses = addresses + [each for each, pool in routers.pools.items() if pool in known]
        test.before = {each: routers.pools.get(each) for each in addresses} | test.before
        wholes = dict.fromkeys(routers[each].router.whole for each in test.before)
        held = [a for whole in wholes for each in (whole, *whole.hosted) for a in each.addresses]
        usual = routers.usual.budget.rate
        if self._rate([*test.before], test.began) > WIDE_RATES * usual:
            test.least = WIDE_RATES * usual
        backoff.restart(routers.now, min(max(backoff.rate, self._rate(held, test.began)), usual))
        self._hold(test)

    def _rate(self, addresses: list[Address], until: float) -> float:
        probes, missed = self._throttles.sample(addresses)
        before_s = until - TOLD_S - probes["at"][~missed]
        return UNSEEN * np.count_nonzero((before_s > 0) & (before_s < RATED_S)) / RATED_S

    def _conclude(self, test: _Test) -> None:
        routers, pool = self._routers, test.pool
        if test.released:
            return self._confirm(test)
        suspects = self._throttles.untested(self._suspects)
        more = [a for a in suspects if a not in test.before and (test.least or a in self._idle)]
        if more and routers.now < test.began + GATHERING_S:
            return self._enlist(test, more)
        verdict = test.backoff.verdict(self._throttles.sample([*test.before]), routers.now)
        if 2 * sum(bool(routers[each].router.limits) for each in test.before) > len(test.before):
            self._end(test.before)  # limits of their own would end their misses too
        elif verdict is Verdict.CURED and test.least:
            self._keep(test)
        elif verdict is Verdict.CURED:
            test.released = routers.now
            routers.pool(test.before)
        elif verdict is not Verdict.OPEN or test.backoff.rate < test.least / 2:
            self._throttles.fail([*test.before], test.backoff)
            self._end(test.before)
        elif pool.rate != test.backoff.rate:
            self._hold(test)

    def _confirm(self, test: _Test) -> None:
        """A route that was withdrawn for a while seems cured too, and a false tight pool would
        stall the round. So it stands only if the misses return as soon as it is lifted."""
        since = dict.fromkeys(test.before, test.released)
        missing = [a for a in since if self._missed_at.get(a, -np.inf) > test.released]
        is_back = self._throttles.sample([*since], since).trouble()
        if is_back and len(missing) >= max(FEWEST, len(since) / 3):
            self._tight.append(test.pool)
            self._keep(test)
        elif self._routers.now > test.released + RETURN_S:
            self._throttles.fail([*since], test.backoff)
            self._end({})

    def _keep(self, test: _Test) -> None:
        pool = test.pool
        self._changed += [(each, SHARED_LIMIT, pool.rate, pool.number) for each in test.before]
        self._end(dict.fromkeys(test.before, pool))

    def _hold(self, test: _Test) -> None:
        test.pool.rate = test.backoff.rate
        self._routers.pool(dict.fromkeys(test.before, test.pool))
        self._throttles.spare(test.before)

    def _end(self, pools: dict[Address, Pool | None]) -> None:
        self._test = None
        self._suspects.clear()
        self._routers.pool(pools)

    def _number(self) -> int:
        return next(self._numbers) & 0xFFFF
