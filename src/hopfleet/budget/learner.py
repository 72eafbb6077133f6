"""Finds the routers that are tighter than configured, and holds the calendar to their limits."""

from collections import Counter, deque
from collections.abc import Callable, Hashable, Iterable

import numpy as np

from hopfleet.budget import drops
from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.backoff import IDLE_S, USUAL_PART
from hopfleet.budget.limits import MOST_PATIENCE, Limit, Limits, bucket, least_patience
from hopfleet.budget.misses import Misses
from hopfleet.budget.policers import Policers
from hopfleet.budget.pools import FEWEST, Pools, a_round_later
from hopfleet.budget.routers import PUSHED_REPLIES, Router, Routers
from hopfleet.budget.throttles import Throttle, Throttles
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.bookings import Miss
from hopfleet.core.findings import SHARED_LIMIT, LimitRow
from hopfleet.core.findings import LimitKind as Kind

FITTED_REPLIES = 512  # of a router, by which its misses are judged
REST_S, FIRST_REST = 1.0, 8  # after so many misses; each further rest takes twice as many
TIGHT_SHARE = 0.002  # of the routers, from which on any other may be tight too
MISLED = 2  # listed routers with a limit, from which on any other listed one may have one too
BUSY_REPLIES = 1_000  # after which others' limits say nothing of a router, and its own is doubtful
BACKLOG_S = 300.0  # that brings a trial forward
REFIT_S = 4.0  # after which late replies and stalls have shown
PEAK_MARGIN = 1.3
SETBACK = 20  # of the replies by which a router earns its share where some are tight, for a miss
YOUNG_REPLIES = 150  # after which a miss counts ever less, or common loss would undo all it earns
RESTORED_PATIENCE = 200  # at least
TESTED_PATIENCE_S = 120  # for a limit that only a test has shown, whose rate is rough
SHARED = 1.6  # times one's share, for all pieces with one limit that may be one router
UNEXPLAINED = 24  # misses among three times as many probes, which loss does not come to
IDLE_MISSES = 3  # with replies between them, which refute a limit
ODDS_NATS = 4.0  # by which a limit that other routers have must be likelier than not
# Loss soon makes suspects of most routers, though seldom by their few Unreachables.
MOST_SHARES = {Kind.TOTAL: 0.05, Kind.SOURCE: 0.05, Kind.UNREACHABLES: 1.0}


class Learner:
    """`replies_of` gives so many of an interface's latest replies, as `drops.PROBE`."""

    def __init__(
        self, routers: Routers, vantages: int, replies_of: Callable[[Interface, int], bytes]
    ) -> None:
        self.changed: list[LimitRow] = []  # for the shards
        self._routers, self._log, self._misses = routers, replies_of, Misses()
        self._throttles = Throttles(routers, self._misses, replies_of)
        self._pools = Pools(routers, self._throttles, replies_of, self.changed)
        self.policers = Policers(routers, vantages, self._misses, replies_of)
        self.policers.on_suspected, self.policers.on_proved = self._acquit, self._revoke
        self._limits: dict[Address, Limits] = {}
        self._misled: set[Address] = set()  # of those, the listed ones
        self._told: dict[tuple[Address, Kind], Limit] = {}
        self._common: Counter[tuple[Kind, float]] = Counter()  # how many routers have each
        self._suspects: dict[Kind, set[Address]] = {kind: set() for kind in Kind}
        self._refits: deque[tuple[float, list[Address], Limits, int]] = deque()  # see `_refit`
        self._again: list[Address] = []  # to be judged again, as limits prove common
        self._again_at = 1  # limits
        self._missed: Counter[Address] = Counter()  # by identity, since its last rest
        self._rests: Counter[Address] = Counter()
        self._wavering: Counter[Address] = Counter()  # sure misses, as in `Booking`
        routers.on_identified = self._follow

    def restore(self, last_round: Iterable[LimitRow], saved: Iterable[LimitRow] = ()) -> None:
        """Limits that were learned before. The last row of an address and kind stands. Each
        restoring brings its trial nearer, or one that holds up few probes would never get any."""
        standing = {row[:2]: row for row in (*map(a_round_later, last_round), *saved)}.values()
        self._pools.restore(row for row in standing if row[1] == SHARED_LIMIT)
        for address, kind, rate, patience in standing:
            if rate is not None and kind != SHARED_LIMIT:
                self._tell(address, Kind(kind), Limit(rate, patience))
                limits = self._limits.setdefault(address, Limits(address))
                limits.is_doubtful |= 0 < patience <= least_patience(rate)
                limits.hold(Kind(kind), Limit(rate, max(patience // 2, RESTORED_PATIENCE)))
        self.revise()

    def revise(self) -> None:
        """Call when budgets or the inventory have changed."""
        self._follow(dict.fromkeys(map(self._router, self._limits)))

    def gates(self, router: Router, vantage: int, may_refuse: bool) -> list[Account]:
        """Where a probe that may reach the router is booked too."""
        gates, whole = [], router.whole
        rates = router.limits.rates if router.limits else {}
        if router.source_pace and Kind.SOURCE not in rates:
            gates.append(self._gate(router, bucket(Kind.SOURCE, vantage), Kind.SOURCE, np.inf))
        if router.is_throttled and (throttle := self._throttles.of[router]).holds(vantage):
            gates.append(throttle.gate)
        for kind, rate in rates.items():
            if kind is Kind.UNREACHABLES and not may_refuse:
                continue
            if kind is not Kind.TOTAL:
                gates.append(self._gate(router, bucket(kind, vantage), kind, rate))
            if whole.hosted:
                gates.append(self._gate(whole, (bucket(kind, vantage), rate), kind, SHARED * rate))
        return gates

    def take_misses(self, misses: list[Miss], wavering: list[Address]) -> None:
        if wavering:
            self._wavering.update(wavering)
        due = {self._router(self._again.pop()): None} if self._again else {}
        self.policers.tick()
        while self._refits and self._refits[0][0] <= self._routers.now:
            self._refit(*self._refits.popleft()[1:])
        self._pools.tick(lambda: bool(self._commonest(Kind.TOTAL)))
        for throttle in self._throttles.cured():
            self._keep(throttle)
        for miss in filter(self.policers.take, misses):
            self._missed[(router := self._router(miss[0])).identity] += 1
            if self._routers.is_wary and 0 < router.pushed < PUSHED_REPLIES:
                setback = SETBACK * YOUNG_REPLIES / max(router.replies, YOUNG_REPLIES)
                router.pushed = max(router.pushed - setback, 0)
                self._routers.review(router)
            self._pools.take(miss)
            if self._misses.add(miss):
                due[router] = None
        for router in due:
            if self._misses.kinds(router.addresses):
                self._judge(router)

    def hear(self, router: Router, vantage: int, refused: bool) -> None:
        if (limits := router.limits) is None:
            return
        accounts = {
            kind: router if kind is Kind.TOTAL else router.gates.get(bucket(kind, vantage))
            for kind in limits.rates
            if refused or kind is not Kind.UNREACHABLES
        }
        for gate in accounts.values():
            if gate and gate is not router:
                gate.replies += 1
        binding = [kind for kind, account in accounts.items() if account and account.waiting]
        if limits.hear(binding, vantage, router.waiting * router.slot_s > BACKLOG_S):
            self._misses.forget(router.addresses, self._routers.now)
            self._impose(router, limits)

    def missed(self, router: Router) -> int:
        """Its sure misses so far. Behind a per-packet balancer they may be a silent router's, so
        there they count only once they have taught a limit, as in the map's loads."""
        counts, doubted = self._misses.counts, {} if router.limits else self._wavering
        return sum([max(counts.get(a, 0) - doubted.get(a, 0), 0) for a in router.addresses])

    def missing_most(self, most: int) -> list[Router]:
        return [self._router(each) for each, n in self._misses.counts.most_common(most) if n]

    def _router(self, address: Address) -> Router:
        return self._routers[address].router

    def _gate(self, router: Router, key: Hashable, kind: Kind, rate: float) -> Account:
        gate = router.gates.get(key) or router.gates.setdefault(key, Account())
        self._routers.set_pace(gate, self._routers.learned(rate, router.configured(kind)))
        if (
            kind is Kind.SOURCE and rate < np.inf
        ):  # its burst takes up the chances that come true together
            gate.theta = 0
        return gate

    def _judge(self, router: Router) -> None:
        """An identity may be only a piece of a router, or hold another router too."""
        own = [*router.addresses]
        if usual := self._as_others(router):
            return self._learn(own, usual)
        family = [a for each in (router.whole, *router.whole.hosted) for a in each.addresses]
        worst = self._worst(own)
        alone = self._fit(worst) if len(worst) < len(own) else {}
        if not self._outrun(own, alone) and (found := self._fit(own)):
            self._learn(own, found)
        elif alone:
            self._learn(worst, alone)
        elif len(pieces := self._by_router(self._worst(family))) > 1 and (
            found := self._fit([each for piece in pieces for each in piece])
        ):
            if self._are_one(pieces, family, found):
                return self._pools.form([a for piece in pieces for a in piece], found[Kind.TOTAL])
            for piece in pieces:
                if own_kinds := {k: found[k] for k in self._misses.kinds(piece) if k in found}:
                    self._learn(piece, own_kinds)
        elif router.limits and router.limits.on_trial:
            if len(self._misses.of(own)) >= FIRST_REST:
                self._learn(own, router.limits.on_trial)  # it has failed, whatever the cause
        elif router.limits and self._is_futile(router, router.limits):
            router.limits.lift(Kind)
            self._misses.forget(own, self._routers.now)
            self._impose(router, router.limits)
        elif not (router.is_throttled or self._throttle(router) or router.limits):
            self._rest(router)

    def _is_futile(self, router: Router, limits: Limits) -> bool:
        """Whether it often misses under them although it was idle. Some bucket fits a few misses
        by chance. But a piece misses so too, or a router with a limit that others have."""
        if router.whole.hosted or any(self._common[each] > 1 for each in limits.rates.items()):
            return False
        replies_at = np.sort(self._replies_of(router.addresses)["at"])
        replies_at = replies_at[replies_at > limits.shown_at]
        missed_at = np.array([miss[1] for miss in self._misses.of(router.addresses) if miss[-1]])
        missed_at = missed_at[missed_at > limits.shown_at + IDLE_S]
        before = replies_at.searchsorted(missed_at)
        idle = before[before == replies_at.searchsorted(missed_at - IDLE_S)]
        return len(set(idle)) >= IDLE_MISSES and len(missed_at) > USUAL_PART * len(replies_at)

    def _are_one(
        self, pieces: list[list[Address]], family: list[Address], found: dict[Kind, float]
    ) -> bool:
        """Whether the bucket that they share may serve their whole family. With a limit each, they
        would together exceed it. But where limits are common, a place holds several."""
        is_shared = found.keys() == {Kind.TOTAL} and len(pieces) >= FEWEST
        return is_shared and not (self._commonest(Kind.TOTAL) or self._outrun(family, found))

    def _throttle(self, router: Router) -> bool:
        """Whether a test begins."""
        if not self._routers.pools.keys().isdisjoint(router.addresses):
            return False
        is_part = bool(router.limits or (router.whole.hosted and self._commonest(Kind.TOTAL)))
        if throttle := self._throttles.due(self._worst(router.addresses), is_part):
            # A piece has answered only its part of a limit, so what is known goes first.
            test, rates = throttle.backoff, router.limits.rates if router.limits else {}
            common = self._commonest(throttle.kind) or 0
            held = rates.get(throttle.kind) or rates.get(Kind.TOTAL, 0) * (
                throttle.kind is Kind.SOURCE
            )
            if router.whole.hosted or (held and held / 2 < test.rate):
                test.restart(self._routers.now, held / 2 or max(test.rate, common / 2))
            self._throttles.begin(throttle)
        return bool(throttle)

    def _keep(self, throttle: Throttle) -> None:
        """Asking less has ended the misses."""
        kind, rate = throttle.kind, throttle.backoff.rate
        for router in dict.fromkeys(map(self._router, throttle.addresses)):
            own = [each for each in throttle.addresses if self._router(each) is router]
            limits = router.limits or Limits(own[0])
            limits.hold(kind, Limit(rate, min(round(TESTED_PATIENCE_S * rate), MOST_PATIENCE)))
            self._note_evidence(limits, router.addresses, {kind: rate})
            self._impose(router, limits)

    def _note_evidence(
        self, limits: Limits, addresses: list[Address], found: dict[Kind, float]
    ) -> None:
        if not limits.witnesses:
            limits.is_doubtful = _is_busy(self._router(addresses[0]))
        limits.witnesses = Counter(miss[2] for miss in self._misses.of(addresses) if miss[-1])
        replies, limits.shown_at = self._replies_of(addresses), self._routers.now
        limits.depths |= {kind: drops.depth(replies, kind, rate) for kind, rate in found.items()}

    def _acquit(self, vantage: int) -> None:
        self._throttles.cancel(vantage)
        self._pools.cancel(vantage)
        self._misses.acquit(vantage, self.policers.missed_at(vantage))

    def _revoke(self, _: int) -> None:
        """The limits that policed vantages have taught."""
        policed = self.policers.rates
        for limits in [*self._limits.values()]:
            if 2 * sum(limits.witnesses[each] for each in policed) > limits.witnesses.total():
                limits.lift(Kind)
                self._impose(self._router(limits.address), limits)

    def _as_others(self, router: Router) -> dict[Kind, float]:
        """The commonest limit, where limits are common, for one that goes on missing without it.
        While its other pieces drain the bucket, none explains its own misses."""
        common = self._commonest(Kind.TOTAL)
        rate = router.limits.rates.get(Kind.TOTAL, np.inf) if router.limits else np.inf
        if router.name or not common or rate <= common:
            return {}
        missed = sorted(at for _, at, _, _, is_sure in self._misses.of(router.addresses) if is_sure)
        if router.limits and any(each <= common for each in router.limits.rates.values()):
            missed = [at for at in missed if at > router.limits.shown_at]  # it explains the rest
        if len(missed) < UNEXPLAINED:
            return {}
        answered = np.count_nonzero(self._replies_of(router.addresses)["at"] > missed[-UNEXPLAINED])
        usual = {Kind.TOTAL: common}
        return (
            {}
            if answered > 2 * UNEXPLAINED
            or self._has_peaked(router, common + drops.LARGEST_BURST)
            or self._outrun(router.addresses, usual)
            else usual
        )

    def _commonest(self, kind: Kind) -> float | None:
        """The rate of such limits, where limits are common."""
        counts = self._common.most_common() if self._routers.is_wary else ()
        return next((rate for (its, rate), n in counts if n > 1 and its is kind), None)

    def _rest(self, router: Router) -> None:
        """Leave it alone for a moment: a bucket that is never full again looks like loss."""
        identity = router.identity
        if self._missed[identity] >= FIRST_REST << self._rests[identity]:
            self._rests[identity] += 1
            del self._missed[identity]
            router.owe(REST_S, self._routers.now)

    def _worst(self, addresses: list[Address]) -> list[Address]:
        """The interface with most misses, and those that miss at least a quarter as often."""
        missed = Counter({each: self._misses.sure([each]) for each in addresses})
        shares = {a: n / (n + self._routers[a].replies) for a, n in missed.most_common() if n}
        return [a for a, share in shares.items() if 4 * share >= next(iter(shares.values()))]

    def _by_router(self, addresses: list[Address]) -> list[list[Address]]:
        """All addresses of their identities, where those are suspect."""
        pieces = [[*each.addresses] for each in dict.fromkeys(map(self._router, addresses))]
        return [piece for piece in pieces if self._misses.kinds(piece)]

    def _replies_of(self, addresses: Iterable[Address]) -> drops.Probes:
        packed = b"".join([self._log(self._routers[each], FITTED_REPLIES) for each in addresses])
        replies = np.frombuffer(packed, drops.PROBE)
        return replies[np.argsort(replies["at"], kind="stable")[-FITTED_REPLIES:]]

    def _fit(self, addresses: list[Address]) -> dict[Kind, float]:
        """The buckets that explain their misses, if they share them."""
        replies, router = self._replies_of(addresses), self._router(addresses[0])
        since = replies["at"].min(initial=np.inf)
        misses = [miss[1:] for miss in self._misses.of(addresses) if miss[1] > since]
        if not is_identity(addresses[0]):  # other vantages may hear other routers under it
            replies = replies[np.isin(replies["vantage"], [miss[1] for miss in misses if miss[3]])]
        for kind in self._misses.kinds(addresses):
            self._suspects[kind].add(router.identity)
        since = max(since, self._misses.known_since(addresses))
        likely, configured = self._likely(router), router.pace.budget.rate
        wavers = sum([2 * self._wavering[a] - self._misses.counts[a] for a in addresses]) > 0
        found = drops.explain(replies, misses, since, likely, configured, wavers)
        if not (rate := found.get(Kind.TOTAL)) or len(addresses) < len(router.addresses):
            return found
        return (
            {} if self._has_peaked(router, rate + drops.depth(replies, Kind.TOTAL, rate)) else found
        )

    def _has_peaked(self, router: Router, most: float) -> bool:
        """Whether it has given more in a second of this round. Some bucket fits a few misses."""
        return router.peak > PEAK_MARGIN * (most + 1)

    def _refit(self, addresses: list[Address], limits: Limits, standing: int) -> None:
        """Lift new limits if most of the misses that taught them have been taken back."""
        if limits.standing and 2 * self._standing_misses(addresses) < standing:
            limits.lift(Kind)
            self._impose(self._router(limits.address), limits)

    def _standing_misses(self, addresses: list[Address]) -> int:
        rows = [(at, 0, v, refused) for _, at, v, refused, _ in self._misses.of(addresses)]
        is_late = drops.were_late(np.array(rows, drops.PROBE), self._replies_of(addresses))
        return int(np.count_nonzero(~is_late))

    def _likely(self, router: Router) -> dict[tuple[Kind, float], float]:
        """The nats that such limits need. A network has few makes of router, so the more of the
        suspects have turned out to have one, the less evidence it takes."""
        shares = {
            (kind, rate): min(n / (n + len(self._suspects[kind])), MOST_SHARES[kind])
            for (kind, rate), n in (+self._common).items()
            if not (router.limits.is_doubtful if router.limits else _is_busy(router))
        }
        is_sure = router.limits and not router.limits.is_doubtful
        for kind, limit in router.limits.standing.items() if router.limits and is_sure else ():
            shares[kind, limit.rate] = 1
        return {key: ODDS_NATS - np.log(share) for key, share in shares.items()}

    def _learn(self, addresses: list[Address], found: dict[Kind, float]) -> None:
        router = self._router(addresses[0])
        tied = self._routers.tied_with(addresses[0])
        if len(addresses) < len(tied) and self._outrun(tied, found):
            if self._routers.are_listed(addresses):  # so it is one router, which has no such limit
                return
            self._routers.set_apart(addresses)
            router = self._router(addresses[0])
        limits = router.limits or Limits(self._worst(addresses)[0])
        missed_at = max(at for _, at, *_ in self._misses.of(addresses))
        is_new = not limits.standing
        if limits.learn(found, self._routers.now, missed_at):
            if is_new:
                standing = self._standing_misses(addresses)
                self._refits.append((self._routers.now + REFIT_S, addresses, limits, standing))
            self._note_evidence(limits, addresses, found)
            if router.is_throttled:
                self._throttles.end(self._throttles.of[router])
            self._impose(router, limits)
        if len(self._told) >= self._again_at:
            self._again, self._again_at = sorted(self._suspects[Kind.TOTAL]), 2 * len(self._told)

    def _outrun(
        self, addresses: Iterable[Address], rates: dict[Kind, float], limits: Limits | None = None
    ) -> list[Kind]:
        replies, depths = self._replies_of(addresses), limits.depths if limits else {}
        return [
            k for k, rate in rates.items() if drops.has_outrun(replies, k, rate, depths.get(k, 0))
        ]

    def _follow(self, routers: Iterable[Router]) -> None:
        """Give each the limits of the interfaces that it has now."""
        for router in routers if self._limits else ():
            own = [self._limits[each] for each in router.addresses if each in self._limits]
            for other in own[1:]:
                own[0].absorb(other)
                other.lift(Kind)
                self._publish(other)
            if (own and len(own[0].held) < len(router.addresses)) or own[1:]:
                self._round_up(own[0])
            if own:
                self._extend(router, own[0])
            elif router.limits:
                router.limits = None
                self._routers.review(router)

    def _round_up(self, limits: Limits) -> None:
        """A piece saw only its part of the router's rate. Drops will correct a limit too lax."""
        total, common = limits.standing.get(Kind.TOTAL), self._commonest(Kind.TOTAL) or 0
        if total and limits.witnesses and common / 2 <= total.rate < common:
            limits.hold(Kind.TOTAL, total._replace(rate=common))

    def _extend(self, router: Router, limits: Limits) -> None:
        """Interfaces that have outrun all the limits are another router's, whatever ties them."""
        held = [each for each in router.addresses if each in limits.held]
        outrun = self._outrun(router.addresses, limits.rates, limits)
        is_part = 0 < len(held) < len(router.addresses) and not self._routers.are_listed(held)
        if len(outrun) == len(limits.rates) and is_part:
            self._routers.set_apart(held)
        else:
            limits.lift(outrun)
            self._impose(router, limits)

    def _impose(self, router: Router, limits: Limits) -> None:
        """No limit raises a configured budget."""
        limits.lift(
            k for k, rate in limits.rates.items() if rate >= router.configured(k).budget.rate
        )
        router.limits, limits.held = limits if limits.rates else None, set(router.addresses)
        self._publish(limits)
        self._routers.review(router)

    def _publish(self, limits: Limits) -> None:
        self._limits[limits.address] = limits
        if not limits.standing:
            del self._limits[limits.address]
        known = len(self._routers.by_identity) + len(self._routers.unmet)
        is_listed = limits.standing and self._router(limits.address).name
        (self._misled.add if is_listed else self._misled.discard)(limits.address)
        self._routers.doubts_inventory = len(self._misled) >= MISLED
        self._routers.is_wary = len(self._limits) > TIGHT_SHARE * known
        for kind in Kind:
            if (limit := limits.to_save(kind)) != self._told.get((limits.address, kind)):
                self._tell(limits.address, kind, limit)

    def _tell(self, address: Address, kind: Kind, limit: Limit | None) -> None:
        if old := self._told.pop((address, kind), None):
            self._common[kind, old.rate] -= 1
        if limit:
            self._told[address, kind] = limit
            self._common[kind, limit.rate] += 1
        self.changed.append((address, kind, *limit) if limit else (address, kind, None, 0))


def _is_busy(router: Router) -> bool:
    """Under this calendar, which knows nothing of an earlier one's misses."""
    return min(router.replies, router.taken_s / router.pace.slot_s) > BUSY_REPLIES
