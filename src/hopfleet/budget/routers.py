"""One account for each budget identity, and the rate that it has earned."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping

from hopfleet.budget._calendar import Account, Interface
from hopfleet.budget.limits import Limits
from hopfleet.budget.pace import BESIDE_PART, Pace, pace, usual_pace
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import SHADOW
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Budget, Job

# An identity may be one piece of a router whose other interfaces are not yet tied to it. So its
# rate grows with its replies, which are also what ties pieces together. Being linear, the rates of
# all the pieces add up to about that of the whole. In parts of the full rate:
FIRST_PART, PART_PER_REPLY = 0.12, 0.0025
MID_PATH = 0.5  # times that for each, as only chance ties such pieces; prefixes tie a last hop's
TIED_GAIN = 4  # where alias probes tie the pieces, which takes only seconds
GUARDED_INTERFACES = 400  # with fewer, the hop limits guard too, and it earns up to twice that
GUARDED_GAIN = 2  # on all its caps, while each hop limit gets only one router's share
# A router without an alias signal may stay in a few pieces for long. So such an identity gets only
# this part, and the rest as its replies near the busiest one's, of which it can be no small piece.
LEAST_TRUST, TRUSTED_SHARE, LEAST_TRUSTED = 0.3, 0.5, 1_500
# A hub's new interfaces answer on top of its own slots. While some keep joining it, it makes way.
JOINING_S = 20.0

# After which an interface has found its router, if ever. One that leads nowhere yet has not.
PLACING_S, PLACING_REPLIES = 15.0, 300

FEW_INTERFACES = 100  # so small a network gives too little evidence, and caution costs it little

# A router that answers from its egress shows many addresses at once, and nothing yet ties them. So
# the newcomers of one address block get what fits beside a router's own slots, for every so many
# addresses there. The proofs that tie them ask all at once, so that goes on while they are young,
# and until PLACING_REPLIES they get one router's slots. It tells less, the more of the network is
# numbered from that block, and in a small one the hop limits guard instead.
NEW_REPLIES, YOUNG_REPLIES, BLOCK_BYTES, BLOCK_ADDRESSES = 10, 100, 6, 400

# Probes start at what fits beside the tightest router that has answered. But a round must end.
MOST_TIGHTNESS = 5.0
LEAST_ROOM = 3  # for surprises; a listed router with less is frail

REVIEW_GROWTH, LEAST_REVIEW_STEP = 0.05, 3  # of its load, after which its rate and heat are renewed

# A learned limit has no known burst, and an overrun there costs only a repeat.
LEARNED_BURST, LEARNED_BURST_S, LEARNED_NATS = 2, 0.09, 4.0


class Router(Account):
    __slots__ = (
        *("addresses", "ahead", "gates", "has_turn", "hosted", "hosted_by", "identity"),
        *("known_since", "limits", "name", "needs_turn", "pace", "passed_at", "remembered"),
    )

    def __init__(self, identity: Address, usual: Pace, now: float) -> None:
        self.identity = identity
        self.addresses: list[Address] = []
        self.name: str | None = None  # in the inventory, which lists all its interfaces
        self.pace, self.reserve, self.room = usual, usual.reserve, usual.room
        self.known_since = now
        self.passed_at = math.inf
        self.remembered = 0.0  # the last round's replies, as far as they still count as evidence
        self.hosted: tuple[Router, ...] = ()  # that may be pieces of it
        self.hosted_by: Router | None = None
        self.limits: Limits | None = None
        self.gates: dict[Kind | tuple[Kind, int] | None, Account] = {}  # None is for Echoes
        self.needs_turn = self.has_turn = False  # to go as fast as it has earned; see `turns`

    @property
    def whole(self) -> "Router":
        return self.hosted_by or self

    @property
    def is_passed(self) -> bool:
        return self.passed_at < math.inf

    @property
    def rate(self) -> float:
        """Of its budget, as configured or learned."""
        total = self.limits.rates.get(Kind.TOTAL) if self.limits else None
        return min(total or math.inf, self.pace.budget.rate)

    @property
    def busiest_gate_s(self) -> float:
        """The time that its probes need under a limit for each source, or for Unreachables."""
        if not self.limited:
            return 0.0
        gates = [gate for key, gate in self.gates.items() if key is not None]
        return max([(gate.replies + gate.waiting) * gate.slot_s for gate in gates], default=0.0)


class Routers(dict[Address, Interface]):
    """By interface. An unknown one becomes a router of its own."""

    def __init__(self, job: Job, now: float) -> None:
        self.now = self._opened_at = now
        self.by_identity: dict[Address, Router] = {}
        self.hottest_s = 0.0
        self._hottest: Router | None = None
        self._busiest: Router | None = None
        self._most_replies = 0.0
        self._blocks: defaultdict[bytes, Account] = defaultdict(Account)
        self._block_sizes: Counter[bytes] = Counter()
        self._onward: dict[Address, bytes] = {}  # the block that each interface first led to
        self._suspected: dict[Address, Address] = {}
        self._suspicions: deque[tuple[float, Address]] = deque()  # and when each ends
        self._hosts: dict[Address, Address | None] = {}
        self.moved: dict[Address, Address] = {}  # for the shards: interfaces' new identities
        self.heated: dict[Address, float] = {}  # and identities' new loads, in seconds
        self.signalling: set[Address] = set()  # whose routers' pieces alias probes soon tie
        self._listed: dict[Address, Address] = {}
        self._apart: set[Address] = set()
        self._tied_to: dict[Address, Address] = {}  # each one's identity by the evidence
        self._other_side: dict[Address, Address] = {}  # of each such identity that is divided
        self.on_identified: Callable[[Iterable[Router]], None] = lambda _: None
        self._shadows: dict[Address, Interface] = {}
        self.revise(job)

    def __missing__(self, address: Address) -> Interface:
        if address.startswith(SHADOW):
            return self._shadows.get(address) or self._new_shadow(address)
        interface = self[address] = Interface()
        interface.address = address
        self._join(interface, self._router(address))
        self._block_sizes[address[:BLOCK_BYTES]] += 1
        self.review(interface.router)
        if address in self._hosts:
            self._rehost(interface.router)
        return interface

    def _new_shadow(self, address: Address) -> Interface:
        interface = self._shadows[address] = Interface()
        router = interface.router = Router(address, self.usual, self.now)
        interface.address, router.face, router.is_shadow = address, interface, True
        self.set_pace(router, self.usual)
        return interface

    def revise(self, job: Job) -> None:
        """Take the budgets and the inventory from `job`."""
        self._share = job.settings.share
        self.usual = usual_pace(job.settings.budget, self._share, len(job.targets))
        for router in self.by_identity.values():
            router.pace, router.name, router.is_placed = self.usual, None, False
        self._listed = {a: each.addresses[0] for each in job.inventory for a in each.addresses}
        self.identify(self._listed)
        for each in job.inventory:
            router = self[each.addresses[0]].router
            router.pace, router.name = pace(each.budget, self._share), each.name
            router.is_placed = bool(each.toward)
        for shadow in self._shadows.values():
            self.set_pace(shadow.router, self.usual)
        self.hottest_s = 0.0
        for router in self.by_identity.values():
            self.review(router)

    def open(self, now: float) -> None:
        """The calendar's authority has begun, and an earlier one's may have lasted until now."""
        self._opened_at = now
        for router in self.by_identity.values():
            router.opens_at = now + router.slot_s

    def identify(self, identities: Mapping[Address, Address]) -> None:
        """Move interfaces to their new identities. The inventory goes before any evidence."""
        changed: dict[Router, None] = {}
        pieces: list[Router] = []
        for address, identity in identities.items():
            self._tied_to[address] = identity
            if (address in self._apart) != (identity in self._apart):
                identity = self._other_side.setdefault(identity, address)
            identity = self._listed.get(address) or self._listed.get(identity, identity)
            interface = self[address]
            if (old := interface.router).identity == identity:
                continue
            new = self._router(identity)
            pieces += old.hosted
            self._leave(interface, old, new)
            self._join(interface, new)
            self.moved[address] = identity
            changed[old] = changed[new] = None
        for piece in dict.fromkeys([*changed, *pieces]):
            self._rehost(piece)
        for router in changed:
            self.review(router)
        self.on_identified(changed)

    def set_apart(self, addresses: list[Address]) -> None:
        """For the rest of the round, they share an identity only with others that are set apart."""
        self._apart.update(addresses)
        tied = self.tied_with(addresses[0])
        self._other_side.pop(identity := self._tied_to.get(addresses[0], addresses[0]), None)
        self.identify({address: self._tied_to.get(address, identity) for address in tied})

    def tied_with(self, address: Address) -> list[Address]:
        """The addresses of its identity, had none been set apart."""
        identity = self._tied_to.get(address, address)
        sides = address, identity, self._other_side.get(identity, identity)
        return [a for side in dict.fromkeys(self[s].router for s in sides) for a in side.addresses]

    def host(self, hosts: Mapping[Address, Address | None]) -> None:
        """Changes in the larger identity that each may be a piece of."""
        self._hosts |= hosts
        for identity in hosts:
            if piece := self.by_identity.get(identity):
                self._rehost(piece)

    def suspect(self, a: Address, b: Address) -> None:
        """Two interfaces answered in each other's place: parallel links, or a diamond's branches.
        One is booked at the other too, for as long as better evidence takes."""
        piece, host = sorted((self[a].router.whole, self[b].router.whole), key=_standing)
        is_open = piece.identity not in self._suspected and not self._has_settled(piece)
        if is_open and piece is not host and piece.name is host.name is None:
            self._suspected[piece.identity] = host.face.address
            self._suspicions.append((self.now + PLACING_S, piece.identity))
            self._rehost(piece)

    def passed(self, address: Address, onward: Address | None = None) -> None:
        """A link leads on from it, which is what ties an interface to its router."""
        router = self[address].router
        router.passed_at = min(router.passed_at, self.now)
        if onward:
            self._onward.setdefault(address, onward[:BLOCK_BYTES])

    def blocks_of(self, router: Router) -> set[bytes]:
        """Its addresses' own. If that is one, it may be a neighbour's, so also where it leads."""
        blocks = {address[:BLOCK_BYTES] for address in router.addresses}
        if len(blocks) == 1 and (onward := self._onward.get(router.addresses[0])):
            blocks.add(onward)
        return blocks

    def age(self) -> None:
        while self._suspicions and self._suspicions[0][0] < self.now:
            identity = self._suspicions.popleft()[1]
            if self._suspected.pop(identity, None) and (piece := self.by_identity.get(identity)):
                self._rehost(piece)

    def _has_settled(self, router: Router) -> bool:
        if len(self) < FEW_INTERFACES or not router.is_passed:
            return False
        return router.passed_at < self.now - PLACING_S or router.replies > PLACING_REPLIES

    def credit(self, replies: Mapping[Address, int]) -> None:
        """Count replies that came before this calendar's time."""
        for address, count in replies.items():
            interface = self[address]
            interface.replies += count
            interface.router.replies += count
        for router in dict.fromkeys(self[address].router for address in replies):
            self.review(router)

    def review(self, router: Router) -> None:
        """Renew its rates, and its heat."""
        if not router.addresses:
            return
        if router.identity in self._suspected and self._has_settled(router):
            del self._suspected[router.identity]
            self._rehost(router)
        load = router.replies + router.queued
        router.review_replies = router.replies * (1 + REVIEW_GROWTH) + LEAST_REVIEW_STEP
        router.review_load = load * (1 + REVIEW_GROWTH) + LEAST_REVIEW_STEP
        full = router.pace if router.rate == router.pace.budget.rate else self.learned(router.rate)
        if load or router.hosted:
            self._heat(router, full.slot_s)
        replies = router.replies + router.remembered
        if replies > self._most_replies or router is self._busiest:
            self._most_replies, self._busiest = replies, router
        evidence = router.replies * (MID_PATH if router.is_passed else 1) + router.remembered
        is_tied = router.face.address in self.signalling
        evidence *= TIED_GAIN if is_tied else 1
        earned = FIRST_PART + PART_PER_REPLY * evidence
        trusted_from = max(TRUSTED_SHARE * self._most_replies, LEAST_TRUSTED)
        trusted = LEAST_TRUST + (1 - LEAST_TRUST) * replies / trusted_from
        if is_tied:
            trusted = 1
        part = min(earned * self._smallness, trusted)
        router.needs_turn = router.is_passed and not router.name and part > LEAST_TRUST
        if router.needs_turn and not router.has_turn:
            part = LEAST_TRUST
        part *= GUARDED_GAIN if FEW_INTERFACES <= len(self) < GUARDED_INTERFACES else 1
        router.allowance_s = 0.0 if router.name else self.usual.slot_s / part
        learned = router.limits.rates.values() if router.limits else ()
        router.limited = bool(learned)
        router.frail = bool(router.name) and full.room < LEAST_ROOM and not router.is_placed
        router.reserve, router.room = router.pace.reserve, router.pace.room
        most = 1 if router.is_placed else MOST_TIGHTNESS
        router.tightness = min(router.pace.slot_s / self.usual.slot_s, most)
        self.set_pace(router, full)
        if router.name is None and replies < (NEW_REPLIES if is_tied else PLACING_REPLIES):
            self._join_block(router, replies)
        elif hasattr(router, "block"):
            del router.block
        if hosted := router.whole.hosted:
            # Two pieces with limits are likely to have one bucket.
            rates = [it.rate for it in (router.whole, *hosted) if it.rate < it.pace.budget.rate]
            self.set_pace(router.family, self.learned(max(rates)) if len(rates) > 1 else self.usual)

    @property
    def _smallness(self) -> float:
        return min(max(GUARDED_INTERFACES / max(len(self), 1), 1), 2)

    def _join_block(self, router: Router, replies: float) -> None:
        router.block = self._blocks[block := router.identity[:BLOCK_BYTES]]
        size = self._block_sizes[block]
        slot_s = self.usual.slot_s * BLOCK_ADDRESSES / max(size, BLOCK_ADDRESSES)
        router.block.slot_s = slot_s / BESIDE_PART
        part = (1 - size / len(self)) / self._smallness**2
        part *= 1 if replies < YOUNG_REPLIES else BESIDE_PART
        router.block_part = 1 if replies < NEW_REPLIES else part

    def learned(self, rate: float) -> Pace:
        burst = LEARNED_BURST + int(rate * LEARNED_BURST_S)
        return pace(Budget(rate, burst), self._share, LEARNED_NATS)

    def set_pace(self, account: Account, full: Pace) -> None:
        account.slot_s, account.theta = full.slot_s, full.theta
        account.growth = math.expm1(full.theta)
        account.opens_at = self._opened_at + full.slot_s  # an earlier calendar may have taken that

    def _heat(self, router: Router, slot_s: float) -> float:
        """The hottest router is so by its configured budget. Planners allow themselves shares of
        its load, and a learned limit must not let them ask more of every other router."""
        whole = router.whole
        family = whole, *whole.hosted
        load = sum([each.replies + each.queued for each in family])
        load_s = max(load * slot_s, *[each.busiest_gate_s for each in family])
        for each in family:
            self.heated[each.identity] = load_s
        if load * whole.pace.slot_s > self.hottest_s or whole is self._hottest:
            self.hottest_s, self._hottest = load * whole.pace.slot_s, whole
        return load_s

    def _router(self, identity: Address) -> Router:
        router = self.by_identity.get(identity)
        if router is None:
            router = self.by_identity[identity] = Router(identity, self.usual, self.now)
            self.set_pace(router, self.usual)
        return router

    def _join(self, interface: Interface, router: Router) -> None:
        if not router.addresses:
            router.face = interface
        router.addresses.append(interface.address)
        router.replies += interface.replies
        router.queued += interface.queued
        interface.router = router

    def _leave(self, interface: Interface, old: Router, new: Router) -> None:
        """What was booked at the old account may have been for this interface."""
        old.addresses.remove(interface.address)
        old.replies -= interface.replies
        old.queued -= interface.queued
        if new.replies > interface.replies and old.known_since > self.now - JOINING_S:
            new.owe(interface.replies * new.slot_s, self.now)
        new.known_since = min(new.known_since, old.known_since)
        new.passed_at = min(new.passed_at, old.passed_at)
        if old.addresses:
            old.face = self[old.addresses[0]]
        if not (old.addresses and new.addresses):
            probes = old.owed_s(self.now) / max(old.slot_s, old.allowance_s)
            new.owe(probes * new.slot_s, self.now)
        if not old.addresses:
            new.remembered += old.remembered
            new.taken_s += old.taken_s
            for piece in old, *old.hosted:
                self._unhost(piece)
            del self.by_identity[old.identity], old.face

    def _rehost(self, piece: Router) -> None:
        """A host has no host itself."""
        before = piece.whole
        self._unhost(piece)
        address = self._hosts.get(piece.identity) or self._suspected.get(piece.identity)
        if address and piece.addresses and (host := self[address].router.whole) is not piece:
            family, piece.hosted = (piece, *piece.hosted), ()
            if not host.hosted:
                host.family = Account()
                self.set_pace(host.family, self.usual)
            host.hosted += family
            for each in family:
                each.hosted_by, each.family = host, host.family
        if piece.whole is not before:
            self.review(before)
            self.review(piece)

    def _unhost(self, piece: Router) -> None:
        if host := piece.hosted_by:
            host.hosted = tuple(each for each in host.hosted if each is not piece)
            piece.hosted_by = None
            del piece.family
            if not host.hosted:
                del host.family


def _standing(router: Router) -> tuple[float, float]:
    return -router.passed_at, router.replies
