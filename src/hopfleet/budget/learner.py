"""Finds the routers that are tighter than configured, and holds the calendar to their limits."""

from collections.abc import Callable, Iterable

import numpy as np

from hopfleet.budget import drops
from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.limits import Limit, Limits
from hopfleet.budget.routers import LEARNED_CAUTION, Router, Routers
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.bookings import Miss
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.findings import LimitRow

FITTED_REPLIES = 512  # of a router, by which its misses are judged
REST_S = 1.0
RESTORED_PATIENCE = 200  # at least


class Learner:
    """`replies_of` gives so many of an interface's latest replies, as `drops.PROBE`."""

    def __init__(self, routers: Routers, replies_of: Callable[[Interface, int], bytes]) -> None:
        self.changed: list[LimitRow] = []  # for the shards
        self._routers, self._log = routers, replies_of
        self._limited: set[Address] = set()  # under which limits have been told

    def restore(self, rows: Iterable[LimitRow]) -> None:
        """Limits that were learned before. The last row of an address and kind stands. Each
        restoring brings its trial nearer, or one that holds up few probes would never get any."""
        standing = {row[:2]: row[2:] for row in rows}
        for (address, kind), (rate, patience) in standing.items():
            if rate is None:
                continue
            if limits := self._limits_of(router := self._router(address)):
                limits.hold(Kind(kind), Limit(rate, max(patience // 2, RESTORED_PATIENCE)))
                self.impose(router)
            else:  # it has been listed since
                self.changed.append((address, kind, None, 0))

    def gates(self, router: Router, vantage: int, may_refuse: bool) -> list[Account]:
        """Where a probe that may reach the router is booked too."""
        gates = []
        for kind, rate in router.limits.rates.items() if router.limits else ():
            if kind is Kind.SOURCE or (kind is Kind.UNREACHABLES and may_refuse):
                key = (kind, vantage) if kind is Kind.SOURCE else kind
                gates.append(router.gates.get(key) or router.gates.setdefault(key, Account()))
                self._routers.set_pace(gates[-1], self._routers.learned(rate))
                gates[-1].caution = LEARNED_CAUTION
        return gates

    def _router(self, address: Address) -> Router:
        return self._routers[address].router

    def _limits_of(self, router: Router) -> Limits | None:
        """The inventory is believed."""
        if router.limits is None and router.name is None:
            router.limits = Limits()
        return router.limits

    def take_misses(self, misses: list[Miss]) -> None:
        due: dict[Router, Limits] = {}
        for address, at, vantage, refused, is_sure in misses:
            limits = self._limits_of(router := self._router(address))
            if limits and limits.miss(address, at, vantage, refused, is_sure):
                due[router] = limits
        for router, limits in due.items():
            # An identity may be only a piece of a router, or hold another router too.
            family = [a for each in (router.whole, *router.whole.hosted) for a in each.addresses]
            groups = {len(it): it for it in (router.addresses, family, [limits.most_missed])}
            if not any(map(self._fit, groups.values())) and limits.take_rest():
                router.owe(REST_S, self._routers.now)

    def _replies_of(self, addresses: list[Address]) -> drops.Probes:
        interfaces = [self._routers[address] for address in addresses]
        packed = b"".join([self._log(each, FITTED_REPLIES) for each in interfaces])
        replies = np.frombuffer(packed, drops.PROBE)
        return replies[np.argsort(replies["at"], kind="stable")[-FITTED_REPLIES:]]

    def _fit(self, addresses: list[Address]) -> bool:
        """Whether one bucket for them all explains their misses."""
        replies, pieces = self._replies_of(addresses), map(self._router, addresses)
        since = replies["at"].min(initial=np.inf)
        suspects = {
            it: it.limits for it in dict.fromkeys(pieces) if it.limits and it.limits.is_suspect
        }
        misses = [m for it in suspects.values() for m in it.misses_of(addresses) if m[0] > since]
        if not is_identity(addresses[0]):  # other vantages may hear other routers under it
            replies = replies[np.isin(replies["vantage"], [miss[1] for miss in misses if miss[3]])]
        since = max([since, *(limits.forgotten_at for limits in suspects.values())])
        found = drops.explain(replies, misses, since)
        for router, limits in suspects.items():
            if limits.learn(found, router.pace.budget.rate):
                self.impose(router)
        return bool(found)

    def hear(self, router: Router, vantage: int, refused: bool) -> None:
        if (limits := router.limits) is None:
            return
        if limits.is_inherited:
            limits.refute(self._replies_of(router.addresses))
            self.impose(router)
        keys = {Kind.SOURCE: (Kind.SOURCE, vantage), Kind.UNREACHABLES: Kind.UNREACHABLES}
        accounts = {
            kind: router.gates.get(keys[kind]) if kind else router  # type: ignore[call-overload]
            for kind in limits.rates
        }
        for kind in (Kind.SOURCE, Kind.UNREACHABLES)[: 1 + refused]:
            if gate := accounts.get(kind):
                gate.replies += 1
        binding = [kind for kind, account in accounts.items() if account and account.waiting]
        if limits.hear(binding):
            self.impose(router)

    def impose(self, router: Router) -> None:
        if router.limits:
            router.limits.drop_above(router.pace.budget.rate)
        self._routers.review(router)
        standing = router.limits.standing if router.limits else {}
        # A row under another of its addresses would outlive the change.
        others = self._limited.intersection(router.addresses) - {router.face.address}
        self._limited -= others
        self._limited.add(router.face.address)
        for kind in Kind:
            rate, patience = standing.get(kind) or (None, 0)
            self.changed += [(address, kind, None, 0) for address in sorted(others)]
            self.changed.append((router.face.address, kind, rate, patience))
