"""One account for each budget identity, and those that it shares while it may be only a piece.

Identities that lie in one place share one router's slots: see `aliases.hosts`. Until its place is
known, an identity is a *newcomer*, and may be a piece of any router. Links part a family, but
prove nothing. So its members still share the slots of their vicinity, as far as a round can afford.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass
from operator import attrgetter

from hopfleet.aliases.hosts import EXPLORED_REPLIES, LOCATED_REPLIES, Standing
from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.limits import Limits
from hopfleet.budget.pace import BESIDE_PART, Pace, least, pace, usual_pace
from hopfleet.core.addresses import BLOCK_BYTES, Address
from hopfleet.core.bookings import FIRST_TRIAL, SHADOW
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Budget, Job

# A block's newcomers get what fits beside a router's own slots, for every so many addresses there.
BLOCK_ADDRESSES = 400
# Only alias probes show that an identity is a whole router. Any other gets the part of its share
# that the round needs, so that a router's pieces together get little more than the whole would.
FIRST_PART, SEEN_PART = 0.1, 0.2  # the second is the most that it gets for the vantages that see it
HOT_PART, SHORTEST_S = 0.25, 60.0  # a share is needed for this part of the hottest router's load
# Its own replies earn it a share for every so many. But that ends where the pieces that its family
# and vicinity may lack would still fit one budget: three in all, or five if it is elusive.
EARNING_REPLIES, EARNED_PART, ELUSIVE_PART = 250, 0.6, 0.4
# More than so many in one place, with nothing else in common, are a site with several routers.
ALIAS_CANDIDATES_PER_SHARE = 48
# A vicinity gets a share for every so many replies, so its time grows only with their logarithm.
VICINITY_REPLIES = 10_000
# A footprint names only so many. For each one that it names, so many others may answer instead.
NAMED_PIECES, MOST_UNNAMED = 8, 2.0

# Probes start at what fits beside the tightest router that has answered. But a round must end.
MOST_TIGHTNESS = 5.0
LEAST_HOST_PART = 0.1  # of the usual rate; a tighter router would stall neighbours that it hosts
UNLISTED_PART = 0.4  # of a listed router's slots: what its other addresses may get beside them

REVIEW_GROWTH, LEAST_REVIEW_STEP = 0.05, 3  # of its load, after which its rate and heat are renewed

# A learned limit has no known burst, and an overrun there costs only a repeat.
LEARNED_BURST, LEARNED_BURST_S, LEARNED_NATS = 2, 0.09, 4.0
# Where some routers have proved tight, so may any. Each then starts at the commonest limit, and
# earns its whole share by so many replies with probes waiting. A tight one drops only a few.
WARY_PART, PUSHED_REPLIES, WARY_STEP = 0.2, 600, 20


class Router(Account):
    __slots__ = (
        *("addresses", "gates", "hosted", "hosted_by", "identity", "pushed", "reviewed"),
        *("is_located", "standing", "known_since", "limits", "name", "pace", "remembered"),
        *("counted", "is_throttled", "source_pace"),
    )

    family: "Family"
    counted: float  # of its replies, at its vicinity

    def __init__(self, identity: Address, usual: Pace, now: float) -> None:
        self.identity = identity
        self.addresses: list[Address] = []
        self.name: str | None = None  # in the inventory
        self.pace, self.reserve, self.room = usual, usual.reserve, usual.room
        self.source_pace: Pace | None = None  # for each vantage, if the inventory says so
        self.known_since = now
        self.is_located, self.standing = False, Standing()
        self.remembered = 0  # the last round's replies
        self.pushed = self.reviewed = 0.0  # its replies while probes waited, and at its last review
        self.hosted: tuple[Router, ...] = ()  # that may be pieces of it
        self.hosted_by: Router | None = None
        self.limits: Limits | None = None
        self.is_throttled = False
        self.gates: dict[Hashable, Account] = {}  # None is for Echoes

    @property
    def whole(self) -> "Router":
        return self.hosted_by or self

    @property
    def rate(self) -> float:
        """Of its budget, as configured or learned."""
        total = self.limits.rates.get(Kind.TOTAL) if self.limits else None
        return min(total or math.inf, self.pace.budget.rate)

    @property
    def has_limits(self) -> bool:
        """Besides its budget for all errors, as configured."""
        return bool(self.source_pace or self.is_throttled or (self.limits and self.limits.rates))

    def configured(self, kind: Kind) -> Pace:
        """What a limit of that kind must lie below."""
        return self.source_pace if self.source_pace and kind is not Kind.TOTAL else self.pace


@dataclass(eq=False)
class Pool:
    """See `pools`."""

    head: Address
    rate: float
    number: int


class Family(Account):
    __slots__ = ("head", "size")
    head: Interface  # stands for all in the streams' samples, which it takes along if it leaves
    size: int


class Vicinity(Account):
    __slots__ = ()


class Routers(dict[Address, Interface]):
    """By interface. An unknown one becomes a router of its own."""

    def __init__(self, job: Job, now: float) -> None:
        self.now = self._opened_at = now
        self.by_identity: dict[Address, Router] = {}
        self.hottest_s = 0.0
        self.is_wary = self.doubts_inventory = False
        # After a takeover it may be minutes until a new address is compared with any other. Its
        # replies must not earn it a share meanwhile.
        self.is_resumed = False
        self._hottest: Router | None = None
        self._blocks: dict[bytes, Interface] = {}
        self._vicinities: defaultdict[tuple[Hashable, float], Vicinity] = defaultdict(Vicinity)
        self._block_sizes: Counter[bytes] = Counter()
        self._hosts: dict[Address, Address | None] = {}
        self.moved: dict[Address, Address] = {}  # for the shards: interfaces' new identities
        self.heated: dict[Address, float] = {}  # and identities' new loads, in seconds
        self._listed: dict[Address, Address] = {}
        self._budgets: dict[Address, Budget] = {}  # as listed, by identity
        self._aliases: dict[Address, Address] = {}  # as the last map confirms them
        self.pools: dict[Address, Pool] = {}
        self._apart: set[Address] = set()
        self._tied_to: dict[Address, Address] = {}  # each one's identity by the evidence
        self._other_side: dict[Address, Address] = {}  # of each such identity that is divided
        self.on_identified: Callable[[Iterable[Router]], None] = lambda _: None
        self._shadows: dict[Address, Interface] = {}
        # The last round's replies of interfaces not yet met. Making them all takes many seconds.
        self.unmet: dict[Address, int] = {}
        self._remembered_at = now
        self.revise(job)

    def __missing__(self, address: Address) -> Interface:
        if address.startswith(SHADOW):
            return self._shadows.get(address) or self._new_shadow(address)
        interface = self[address] = Interface()
        interface.address = address
        self._join(interface, router := self._router(address))
        if replies := self.unmet.pop(address, 0):
            router.remembered += replies
            router.known_since = self._remembered_at
        else:
            self._block_sizes[address[:BLOCK_BYTES]] += 1
        if len(router.addresses) > 1 or address in self._hosts:
            self._regroup([router])
        else:
            self._share_accounts(router)
            self.review(router)
        return interface

    def _new_shadow(self, address: Address) -> Interface:
        interface = self._shadows[address] = self._stand_in(address)
        interface.router.is_shadow, interface.router.is_trial = True, address >= FIRST_TRIAL
        self.set_pace(interface.router, self.usual)
        return interface

    def _stand_in(self, name: bytes) -> Interface:
        interface = Interface()
        router = interface.router = Router(name, self.usual, self.now)
        interface.address, router.interface = name, interface
        self.set_pace(router, self.usual)
        return interface

    def revise(self, job: Job) -> None:
        """Take the budgets and the inventory from `job`."""
        self._share = job.settings.share
        self.usual = usual_pace(job.settings.budget, self._share, len(job.targets))
        for router in self.by_identity.values():
            router.pace, router.name, router.is_placed = self.usual, None, False
            router.source_pace = None
        self._listed = {a: each.addresses[0] for each in job.inventory for a in each.addresses}
        self._budgets = {each.addresses[0]: each.budget for each in job.inventory}
        self._per_source = {each.addresses[0] for each in job.inventory if each.per_source}
        self._tight_in: dict[bytes, list[Address]] = {}  # by block
        self._tightness = 1.0  # the most of any router that has answered
        for each in job.inventory:
            if each.budget.rate < self.usual.budget.rate and not each.toward:
                for block in {address[:BLOCK_BYTES] for address in each.addresses}:
                    self._tight_in.setdefault(block, []).append(each.addresses[0])
        self.identify(self._listed)
        for each in job.inventory:
            router = self[each.addresses[0]].router
            router.name, router.is_placed = each.name, bool(each.toward)
        for shadow in self._shadows.values():
            self.set_pace(shadow.router, self.usual)
        self.hottest_s = 0.0
        self._regroup(list(self.by_identity.values()))

    def open(self, now: float) -> None:
        """The calendar's authority has begun, and an earlier one's may have lasted until now."""
        self._opened_at = now
        for router in self.by_identity.values():
            router.opens_at = now + router.slot_s

    def identify(self, identities: Mapping[Address, Address]) -> None:
        """Move interfaces to their new identities. The inventory goes before any evidence."""
        changed: dict[Router, None] = {}
        for address, identity in identities.items():
            self._tied_to[address] = identity
            if (address in self._apart) != (identity in self._apart):
                identity = self._other_side.setdefault(identity, address)
            identity = self._listed.get(address) or self._listed.get(identity, identity)
            interface = self[address]
            if (old := interface.router).identity == identity:
                continue
            new = self._router(identity)
            new.is_located |= identity != self._tied_to[address]  # no verdict will name it
            self._leave(interface, old, new)
            self._join(interface, new)
            self.moved[address] = identity
            changed[old] = changed[new] = None
        self._regroup(changed)
        self.on_identified(changed)

    def set_apart(self, addresses: list[Address]) -> None:
        """For the rest of the round, they share an identity only with others that are set apart."""
        self._apart.update(addresses)
        tied = self.tied_with(addresses[0])
        self._other_side.pop(identity := self._tied_to.get(addresses[0], addresses[0]), None)
        self.identify({address: self._tied_to.get(address, identity) for address in tied})

    def are_listed(self, addresses: list[Address]) -> bool:
        return any(address in self._listed for address in addresses)

    def tied_with(self, address: Address) -> list[Address]:
        """The addresses of its identity, had none been set apart."""
        identity = self._tied_to.get(address, address)
        sides = address, identity, self._other_side.get(identity, identity)
        return [a for side in dict.fromkeys(self[s].router for s in sides) for a in side.addresses]

    def host(self, hosts: Mapping[Address, Address | None]) -> None:
        """Changes in the identity that each may be a piece of."""
        for address in filter(None, hosts.values()):
            self[address]  # made now, and not while families are formed
        pieces = [self[identity].router for identity in hosts]
        self._hosts |= hosts
        self._regroup(pieces)

    def pool(self, pools: Mapping[Address, Pool | None]) -> None:
        """Those of one pool are one family, with its rate."""
        for address, pool in pools.items():
            self.pools.pop(address, None)
            if pool:
                self.pools[address] = pool
        self._regroup([self[address].router for address in pools])

    def admit(self, standings: Mapping[Address, Standing]) -> None:
        changed = []
        for identity, standing in standings.items():
            router = self[identity].router
            if standing.is_lodger != router.standing.is_lodger:
                changed.append(router)
            router.standing = standing
            if standing.is_located and not router.is_located:
                router.is_located = True
                for piece in router, *router.hosted:
                    self._share_accounts(piece)
            self._allow(router)
        self._regroup(changed)

    def remember(self, replies: Mapping[Address, int], aliases: Mapping[Address, Address]) -> None:
        """The last round's. Its confirmed `aliases` share slots, whatever the votes. But that it
        held two routers apart proves nothing now, so each is a newcomer again."""
        met = [each for each in replies if each in self or each in self.by_identity]
        for address in met:
            self[address].router.remembered += replies[address]
        self.unmet = {address: n for address, n in replies.items() if n and address not in self}
        self._block_sizes.update(address[:BLOCK_BYTES] for address in self.unmet)
        self._aliases = {a: first for a, first in aliases.items() if a not in self._listed}
        self._resume([*met, *aliases])

    def credit(self, replies: Mapping[Address, int]) -> None:
        """Count replies that came before this calendar's time."""
        for address, count in replies.items():
            interface = self[address]
            interface.replies += count
            interface.router.replies += count
        self._resume(replies)

    def _resume(self, addresses: Iterable[Address]) -> None:
        for router in dict.fromkeys(self[address].router for address in addresses):
            router.is_located |= router.replies >= LOCATED_REPLIES and not self.is_resumed
            self._regroup([router])

    def review(self, router: Router) -> None:
        """Renew its rates, and its family's heat."""
        self._heat(router.whole)
        self._renew(router)

    def _renew(self, router: Router) -> None:
        if not router.addresses:
            return
        load = router.replies + router.queued
        router.pushed += max(router.replies - router.reviewed, 0) * bool(router.waiting)
        router.reviewed = router.replies
        router.review_replies = router.replies * (1 + REVIEW_GROWTH) + LEAST_REVIEW_STEP
        if self.is_wary and router.pushed < PUSHED_REPLIES:
            router.review_replies = min(router.review_replies, router.replies + WARY_STEP)
        router.review_load = load * (1 + REVIEW_GROWTH) + LEAST_REVIEW_STEP
        full = self.learned(router.rate, router.pace)
        self._allow(router)
        router.limited = router.has_limits
        listed = router.source_pace or router.pace  # one vantage may bring all its surprises
        router.frail = bool(router.name) and listed.is_frail and not router.is_placed
        router.reserve, router.room = listed.reserve, listed.room
        most = 1 if router.is_placed else MOST_TIGHTNESS
        router.tightness = min(listed.slot_s / self.usual.slot_s, most)
        if router.replies:
            self._tightness = max(self._tightness, router.tightness)
        self.set_pace(router, full)
        if self.is_wary and full is router.pace and (self.doubts_inventory or not router.name):
            router.slot_s /= min(WARY_PART + router.pushed / PUSHED_REPLIES, 1)

    def _allow(self, router: Router) -> None:
        is_whole = router.name or router.standing.is_whole
        router.allowance_s = 0.0 if is_whole else self.usual.slot_s / self._part_for(router)
        router.is_unsettled = not (router.name or router.standing.is_settled)
        router.is_adrift = router.is_unsettled and router.standing.is_adrift
        name, beside = router.standing.vicinity, list(router.standing.beside)
        if not router.is_located and router.replies < LEAST_REVIEW_STEP:  # its Echoes are still out
            router.allowance_s *= self._tightness
            tight = self._tight_in.get(router.identity[:BLOCK_BYTES], ())
            beside += [each for each in tight if each in self and self[each].router.replies]
        listed = [(self._beside_s(each), each) for each in beside if each in self._budgets]
        first_s, tightest = max(listed, default=(0.0, b""))
        if tightest and self._budgets[tightest].rate < self.usual.budget.rate:
            name = tightest  # one account for all that may be it, wherever else they seem to lie
        _leave_vicinity(router)
        if name and not is_whole:
            kind = 0 if listed else router.standing.kind
            self._enter_vicinity(router, (name, kind), max(first_s, self.usual.slot_s))

    def _part_for(self, router: Router) -> float:
        """Of its share, while it may be only a piece."""
        standing = router.standing
        replies = 0 if self.is_resumed and not router.is_located else router.replies
        is_explored = replies >= EXPLORED_REPLIES and not standing.is_elusive
        expected = router.queued if is_explored else min(router.queued, router.remembered)
        load_s = (replies + expected * router.is_located) * self.usual.slot_s
        needed = load_s / (HOT_PART * max(self.hottest_s, SHORTEST_S))
        is_known = router.remembered >= LOCATED_REPLIES or not standing.is_elusive
        first = FIRST_PART + (SEEN_PART if is_known else min(standing.seen_by, SEEN_PART))
        most = ELUSIVE_PART if standing.is_elusive else EARNED_PART
        return min(max(first + needed, min(first + replies / EARNING_REPLIES, most)), 1)

    def _enter_vicinity(self, router: Router, name: Hashable, first_s: float) -> None:
        vicinity = router.vicinity = self._vicinities[name, first_s]
        vicinity.replies += router.replies
        shares = (vicinity.replies + 1) / VICINITY_REPLIES
        vicinity.slot_s = min(first_s, self.usual.slot_s / shares)
        if not hasattr(router, "counted"):  # its first replies were booked at none
            vicinity.owe(min(router.replies, LEAST_REVIEW_STEP) * vicinity.slot_s, self.now)
        router.counted = router.replies

    def _beside_s(self, listed: Address) -> float:
        """The slot of the addresses that the inventory may lack for this router."""
        slot_s = pace(self._budgets[listed], self._share).slot_s
        return min(slot_s / UNLISTED_PART, self.usual.slot_s / LEAST_HOST_PART)

    def learned(self, rate: float, configured: Pace | None = None) -> Pace:
        """Never faster than the `configured` one, which is the usual one unless given."""
        configured = configured or self.usual
        if rate >= configured.budget.rate:
            return configured
        burst = min(LEARNED_BURST + int(rate * LEARNED_BURST_S), configured.budget.burst)
        lower = pace(Budget(rate, burst), self._share, LEARNED_NATS)
        return lower if lower.slot_s >= configured.slot_s else configured

    def set_pace(self, account: Account, full: Pace) -> None:
        account.slot_s = full.slot_s
        account.theta = 0 if account.is_trial else full.theta  # a trial's parts are no chances
        account.growth = math.expm1(full.theta)
        account.opens_at = self._opened_at + full.slot_s  # an earlier calendar may have taken that

    def _heat(self, whole: Router) -> None:
        """The hottest router is so by its configured budget. Planners allow themselves shares of
        its load, and a learned limit must not let them ask more of every other router."""
        if not (whole.addresses and (whole.replies + whole.queued or whole.hosted)):
            return
        family = whole, *whole.hosted
        load_s = sum([each.replies + each.queued for each in family]) * whole.pace.slot_s
        if whole.hosted and whole.family.slot_s < self.usual.slot_s:
            own_s = (whole.replies + whole.queued) * whole.pace.slot_s
            load_s = max(load_s * whole.family.slot_s / self.usual.slot_s, own_s)
        for each in family:
            self.heated[each.identity] = max(
                load_s, self._limited_s(each) if each.has_limits else 0
            )
        if load_s > self.hottest_s or whole is self._hottest:
            self.hottest_s, self._hottest = load_s, whole

    def _limited_s(self, router: Router) -> float:
        """The time that its probes need under its learned limits."""
        gates = [gate for key, gate in router.gates.items() if key is not None]
        total_s = (router.replies + router.queued) * self.learned(router.rate, router.pace).slot_s
        return max([total_s, *[(gate.replies + gate.waiting) * gate.slot_s for gate in gates]])

    def _router(self, identity: Address) -> Router:
        router = self.by_identity.get(identity)
        if router is None:
            router = self.by_identity[identity] = Router(identity, self.usual, self.now)
            self.set_pace(router, self.usual)
        return router

    def _join(self, interface: Interface, router: Router) -> None:
        if not router.addresses:
            router.interface = interface
        router.addresses.append(interface.address)
        router.replies += interface.replies
        router.queued += interface.queued
        interface.router = router

    def _leave(self, interface: Interface, old: Router, new: Router) -> None:
        """What was booked at the old account may have been for this interface."""
        old.addresses.remove(interface.address)
        old.replies -= interface.replies
        old.peak = 0
        old.queued -= interface.queued
        new.known_since = min(new.known_since, old.known_since)
        if hasattr(old, "family") and not new.addresses:
            new.family = old.family  # until the families are formed anew
        if not new.standing.vicinity:
            new.standing = new.standing._replace(vicinity=old.standing.vicinity)
        if old.addresses:
            old.interface = self[old.addresses[0]]
        if not (old.addresses and new.addresses):
            probes = old.owed_s(self.now) / max(old.slot_s, old.allowance_s)
            new.owe(probes * new.slot_s, self.now)
        if not old.addresses:
            new.remembered += old.remembered
            new.is_located |= old.is_located
            new.taken_s += old.taken_s
            _leave_vicinity(old)
            del self.by_identity[old.identity], old.interface

    def _regroup(self, routers: Iterable[Router]) -> None:
        """Form their families anew. Each is led by the end of its chain of hosts."""
        wholes = dict.fromkeys(router.whole for router in routers)
        pieces = [piece for whole in wholes for piece in (whole, *whole.hosted)]
        for piece in pieces:
            piece.hosted, piece.hosted_by = (), None
        for piece in pieces:
            host = None if piece.name else self._hosts.get(piece.identity)
            pools = () if piece.name else self._pools_of([piece])
            ties = host, *map(self._aliases.get, piece.addresses), *(it.head for it in pools)
            for address in filter(None, dict.fromkeys(ties)) if piece.addresses else ():
                self._unite(piece.whole, self[address].router.whole)
        taken: set[Account] = set()
        for whole in (wholes := dict.fromkeys(piece.whole for piece in pieces)):
            self._budget_listed(whole)
            if whole.hosted:
                self._open_family(whole, taken)
                head = whole.family.head
                pieces += [it for it in whole.hosted if getattr(it, "head", None) is not head]
            self._heat(whole)
        for piece in wholes | dict.fromkeys(pieces):
            self._share_accounts(piece)
            self._renew(piece)

    def _unite(self, piece: Router, host: Router) -> None:
        """Two families. A listed router leads, unless its place books its probes already."""
        if piece.name:
            piece, host = host, piece
        part = self._budgets.get(host.identity, self.usual.budget).rate / self.usual.budget.rate
        if piece is host or piece.name or host.is_placed or part < LEAST_HOST_PART:
            return
        family, piece.hosted = (piece, *piece.hosted), ()
        host.hosted += family
        for each in family:
            each.hosted_by = host

    def _budget_listed(self, whole: Router) -> None:
        """A merge never raises a budget, since an unlisted address may be another router's."""
        if budget := self._budgets.get(whole.identity):
            if not all(address in self._listed for address in whole.addresses):
                budget = least(budget, self.usual.budget)
            whole.pace = pace(budget, self._share)
            if whole.identity in self._per_source:  # of their sum, only the default says anything
                usual, whole.source_pace = self.usual.budget, whole.pace
                total = Budget(max(budget.rate, usual.rate), max(budget.burst, usual.burst))
                whole.pace = pace(total, self._share)

    def _open_family(self, whole: Router, taken: set[Account]) -> None:
        """Only one part of a family that has come apart keeps its account. Pieces from other
        accounts bring their part of what is booked there."""
        before = Counter(getattr(each, "family", each) for each in (whole, *whole.hosted))
        free = (it for it, _ in before.most_common() if isinstance(it, Family) and it not in taken)
        whole.family = family = next(free, None) or Family()
        for account, pieces in before.items():
            if account is not family:
                part = pieces / account.size if isinstance(account, Family) else _slot_part(account)
                family.owe(account.owed_s(self.now) * min(part, 1), self.now)
        family.size = before.total()
        unlisted = [each for each in (whole, *whole.hosted) if not each.name]
        if whole.name and whole.pace.budget.rate <= self.usual.budget.rate:
            family.head = whole.interface
        elif not hasattr(family, "head") or family.head.router not in unlisted:
            family.head = max(unlisted, key=attrgetter("replies")).interface
        taken.add(family)
        budget = least(whole.pace.budget, self.usual.budget)
        self.set_pace(family, pace(budget, self._share))
        alias_candidates = (
            0 if whole.name else sum([piece.standing.is_lodger for piece in whole.hosted])
        )
        family.slot_s /= max(alias_candidates / ALIAS_CANDIDATES_PER_SHARE, 1)
        family.unnamed = min((len(whole.hosted) - alias_candidates) / NAMED_PIECES, MOST_UNNAMED)
        if pools := self._pools_of(unlisted):  # its rate was tested, whatever footprints lack
            rate = min(pool.rate for pool in pools)
            most = budget if whole.name else Budget(max(rate, budget.rate), budget.burst)
            self.set_pace(family, self.learned(rate, pace(most, self._share)))
            family.unnamed = 0

    def _pools_of(self, routers: list[Router]) -> list[Pool]:
        addresses = (each for router in routers for each in router.addresses) if self.pools else ()
        return [self.pools[each] for each in addresses if each in self.pools]

    def _share_accounts(self, router: Router) -> None:
        whole, was_new = router.whole, hasattr(router, "block") and not hasattr(router, "family")
        for name in ("block", "head") if router.hosted else ("block", "head", "family"):
            if hasattr(router, name):
                delattr(router, name)
        if whole.hosted and not (router.name or router is whole.family.head.router):
            router.head = whole.family.head
        if router is not whole:
            router.family = whole.family
            # A hub whose addresses keep coming to light makes way for their first replies.
            whole.family.owe(was_new * router.replies * whole.family.slot_s, self.now)
        if not (whole.name or router.is_located or whole.is_located):
            newcomers = self._newcomers(router.identity[:BLOCK_BYTES])
            router.block = newcomers.router
            router.head = whole.family.head if whole.hosted else newcomers

    def is_most(self, block: bytes) -> bool:
        """Whether most of the network is numbered from it."""
        return 2 * self._block_sizes[block] > len(self) + len(self.unmet)

    def _newcomers(self, block: bytes) -> Interface:
        if block not in self._blocks:
            self._blocks[block] = self._stand_in(block)
            self._blocks[block].router.is_block = True
        shares = BESIDE_PART * max(self._block_sizes[block] / BLOCK_ADDRESSES, 1)
        self._blocks[block].router.slot_s = self.usual.slot_s / shares
        return self._blocks[block]


def _leave_vicinity(router: Router) -> None:
    if hasattr(router, "vicinity"):
        router.vicinity.replies -= router.counted
        del router.vicinity


def _slot_part(account: Account) -> float:
    """Of the time that is booked there, the part that the probes would take at the full share."""
    return account.slot_s / max(account.slot_s, account.allowance_s)
