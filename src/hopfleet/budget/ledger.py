"""The slot ledger: one shard's bookings against its part of every router's budget."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from hopfleet.budget.accounts import LEAST_TRUST, Account, Gate
from hopfleet.budget.claims import Claim
from hopfleet.budget.odds import Context, Footprint, Pool
from hopfleet.budget.pacing import overrun_chance, pace
from hopfleet.core.addresses import Address
from hopfleet.core.job import Job

# Until aliases are resolved, replies understate how much any one router gets. So the whole fleet
# starts at a few routers' rate, and speeds up with the replies that resolve them.
FIRST_FLEET_RATE = 2.0  # times the default budget's rate
FLEET_RATE_PER_REPLY = 0.004
MOST_REMEMBERED = 12  # replies from an interface
MOST_REMEMBERED_IN_ALL = 2_000

# A probe that has already queued once may book this far ahead, or it could be passed back and
# forth between two busy routers for ever.
SECOND_QUEUE_AHEAD_S = 0.04
GATE_AHEAD_S = 0.01  # by which others may overdraw a gate, which saves most claims a turn
# Claims at a router or in a context are alike. If so many must wait elsewhere, so must the rest.
MOVES_PER_TURN = 3
RETRY_S = 0.03
SCRAMBLED = 1 << 16  # claims, among which the order of arrival does not count

MOST_DEBT_S = 2.0  # that surprises can put on an account
SURPRISE_BURST_S = 0.5  # of reserve; beyond it, the breaker stops the pool while it refills
# Optional probes only add certainty. At any router they stay a small part of the hottest one's
# load, so that they hardly lengthen the round.
LEAST_SPARE, SPARE_SHARE = 400, 0.1
CAPPED_CHANCE = 0.3  # that one reaches a router, from which on that router's cap applies
# Spot checks go last and are very many. They get more room, but are capped at a smaller chance.
CHECKS_ROOM, CHECKS_CAPPED_CHANCE = 1.4, 0.1
LAST_QUEUE = 500  # once searching has ended, none waits in a longer one
REFUSED = -math.inf

TRUSTED_SHARE = 0.33  # of the hottest identity's replies, from which on one gets the full pace

# The part of a piece's probes that is also booked at its host, and where it is its own.
HOST_CHANCE, OWN_HOST_CHANCE = 0.9, 0.5

# Claims that will hardly reach a router go ahead there, since they cost it little.
UNLIKELY, UNLIKELY_FIRST = 0.25, 1 << 31

# Probes that may all go astray alike get this share of one router's slots, so that they fit
# beside that router's booked ones.
STREAM_SHARE = 0.5
# They get twice that by the time most of their responders are booked, unless their guess is so new
# that it may well be in the wrong identity.
SEASONED_TRIALS, FAMILIAR_REPLIES = 240, 10

LOSS_MEMORY = 2_000  # replies

CONTEXT_FIRST_RATE, POOL_FIRST_RATE = 1.5, 5  # times the reserve, after a lull
# Ramps remember for this many times as long as a reply takes to be heard.
RAMP_DELAYS, LEAST_RAMP_S, DELAY_MEMORY = 2, 0.8, 500


class Ledger:
    def __init__(self, job: Job, now: float) -> None:
        shards = job.settings.shards
        self.shards = shards
        # What a shard may use without asking the keeper. These come on top of leased parts.
        self.standing = 1.0 if shards == 1 else 0.5 / shards
        self.cursor = now  # slots before it have been dealt out
        self.replies = 0
        self.most_replies = 0  # from one router
        self.most_load = 0.0  # the same to all shards, by this one's estimate
        self._trusted_from = 0.0  # replies
        self.losses = self._remembered = 0
        self._recent_loss = 0.0
        self._delay_s = 0.0  # from a slot until its reply can change any booking
        self._ramp_s = LEAST_RAMP_S
        self.waiting = 0
        self.searching = True
        self.counters: Counter[str] = Counter()
        self.active: set[Account] = set()  # charged or queued for since the last `take_active`
        self.hosts: dict[Address, Address | None] = {}  # that identities may be pieces of
        self._accounts: dict[Address, Account] = {}  # by interface
        self._replies: Counter[Address] = Counter()  # by interface
        self._identities: dict[Address, Account] = {}
        self._fleet = Gate()
        self._arrivals: list[tuple[int, int, Claim]] = []
        self._turns: list[tuple[float, int, Gate]] = []
        self._age = itertools.count()
        self.revise(job)

    def revise(self, job: Job) -> None:
        """Take the budgets and the inventory from `job`."""
        settings = job.settings
        chance = overrun_chance(len(job.targets))
        self._usual = pace(settings.budget, settings.share, chance)
        self._fleet_unit = settings.budget.rate / self.shards
        for account in self._identities.values():
            account.pace, account.name = self._usual, None
        paces = [self._usual]
        self._listed = {
            a: router.addresses[0] for router in job.inventory for a in router.addresses
        }
        for router in job.inventory:
            self.identify(dict.fromkeys(router.addresses, router.addresses[0]))
            account = self.account(router.addresses[0])
            account.pace = pace(router.budget, settings.share, chance)
            account.name = router.name
            paces.append(account.pace)
        # An unseen responder could be the tightest router.
        self._unseen_reserve = min(p.reserve for p in paces)
        self._one_at_a_time_s = 1 / min(p.slots for p in paces)

    def account(self, address: Address) -> Account:
        return self._accounts.get(address) or self._join(address, address)

    def accounts(self) -> Iterable[Account]:
        return (account for account in self._identities.values() if account.addresses)

    def identity(self, address: Address) -> Address:
        account = self._accounts.get(address)
        return account.identity if account else address

    def identify(self, identities: Mapping[Address, Address]) -> None:
        """Move interfaces to the accounts of their new identities."""
        for address, identity in identities.items():
            identity = self._listed.get(address) or self._listed.get(identity, identity)
            old = self._accounts.get(address)
            if old is not None and old.identity == identity:
                continue
            new = self._join(address, identity)
            if old is not None:
                old.addresses.remove(address)
                old.cede(new, self._replies[address])
                if not old.addresses:
                    new.absorb(old, self.cursor)
                    self._arrivals += old.queue
                    old.queue = []

    def _join(self, address: Address, identity: Address) -> Account:
        account = self._identities.get(identity)
        if account is None:
            account = self._identities[identity] = Account(identity, self._usual, self.cursor)
        account.addresses.add(address)
        self._accounts[address] = account
        return account

    def credit(self, address: Address, replies: int) -> None:
        """Count replies that an earlier owner drew."""
        account = self.account(address)
        account.replies += replies
        self._replies[address] += replies
        self.replies += replies
        self._rank(account)

    def _rank(self, account: Account) -> None:
        if account.replies > self.most_replies:
            self.most_replies = account.replies
        if (load := account.replies * account.sharers) > self.most_load:
            self.most_load = load

    def remember(self, replies: Mapping[Address, int]) -> None:
        """Take a head start from the last round. It is small, because routes and aliases change."""
        for address, count in replies.items():
            self.account(address).remembered += min(count, MOST_REMEMBERED) // self.shards
        self._remembered = min(sum(replies.values()), MOST_REMEMBERED_IN_ALL)

    def lease(self, parts: Mapping[Address, float], until: float) -> None:
        for identity, part in parts.items():
            account = self._identities.get(identity)
            if account is None:
                continue
            before = account.part if self.cursor < account.part_until else self.standing
            account.part, account.part_until = max(part, self.standing), until if part else 0.0
            if part:
                account.sharers = max(account.sharers, min(1 / part, self.shards))
            if LEAST_TRUST * account.part > before and account.free_at > self.cursor:
                # What was booked at the smaller part is paid off at the new one.
                owed_s = (account.free_at - self.cursor) * before / account.part
                account.free_at = self.cursor + owed_s / LEAST_TRUST
                if account.queue:
                    self._arm(account, account.free_at)

    @property
    def backlog(self) -> int:
        """Claims that wait for no router in particular, but for the fleet's pace."""
        return len(self._fleet.queue) + len(self._arrivals)

    def take_active(self) -> set[Account]:
        active = self.active
        self.active = {account for account in active if account.queue}
        return active

    def footprint(self, context: Context) -> Footprint:
        return context.footprint(self.account, self.is_tight)

    def is_tight(self, account: Account) -> bool:
        return account.pace.slots < self._usual.slots or account.is_backed_off(self.cursor)

    def can_spare(self, account: Account, room: float = 1.0) -> bool:
        spared = account.spared * account.sharers * math.sqrt(self.dearness(account))
        return spared < room * (LEAST_SPARE + SPARE_SHARE * self.most_load)

    def _has_room(self, claim: Claim, footprint: Footprint) -> bool:
        room, least = (CHECKS_ROOM, CHECKS_CAPPED_CHANCE) if claim.can_wait else (1, CAPPED_CHANCE)
        return all(self.can_spare(account, room) for account, p in footprint if p > least)

    def dearness(self, account: Account) -> float:
        """How many times longer than usual a reply from this router takes to earn."""
        return self._usual.slots / account.pace.slots

    def submit(self, claim: Claim) -> None:
        self.waiting += 1
        # Claims that come together are alike, so their order is scrambled.
        age = next(self._age)
        self._arrivals.append((claim.priority, age & -SCRAMBLED | age * 0x9E37 % SCRAMBLED, claim))

    def book(self, start: float, until: float) -> Iterator[tuple[Claim, float]]:
        """Deal out the slots between two times. Those before `start` are lost, never made up.

        A claim that is optional, or moot, may come back with REFUSED for a slot.
        """
        now = self.cursor = max(self.cursor, start)
        self._trusted_from = TRUSTED_SHARE * self.most_replies
        self._ramp_s = max(RAMP_DELAYS * self._delay_s, LEAST_RAMP_S)
        if now > until:
            return
        arrivals, self._arrivals = sorted(self._arrivals), []
        for entry in arrivals:
            slot = self._admit(entry, now, None)
            if slot is not None:
                yield entry[2], slot
        turns = self._turns
        while turns and turns[0][0] <= until:
            at, _, gate = heapq.heappop(turns)
            if at != gate.turn_at:  # it was given an earlier one
                continue
            now = max(now, at)
            queue, moves = gate.queue, MOVES_PER_TURN
            while queue and moves and gate.free_at <= now:
                entry = heapq.heappop(queue)
                slot = self._admit(entry, now, gate)
                if slot is None:
                    moves -= not (isinstance(gate, Pool) or gate is self._fleet)
                else:
                    yield entry[2], slot
            gate.turn_at = None
            if queue:
                self._arm(gate, max(gate.free_at, now if moves else now + RETRY_S))
        self.cursor = until

    def _admit(self, entry: tuple[int, int, Claim], now: float, turn: Gate | None) -> float | None:
        """Charge a claim and return its slot, or queue it at what holds it up."""
        claim = entry[2]
        if not self.searching and (
            claim.search or (claim.optional and turn and len(turn.queue) > LAST_QUEUE)
        ):
            return self._refuse()
        ahead = now if turn is None else now + SECOND_QUEUE_AHEAD_S
        has_queued = isinstance(turn, Account)
        gate_ahead = now + (SECOND_QUEUE_AHEAD_S if has_queued else GATE_AHEAD_S)
        for gate in (claim.context, *claim.funnels, *claim.pools, self._fleet):
            if gate is not None and gate.free_at > gate_ahead:
                self._queue(entry, gate)
                return None
        footprint = self._footprint_of(claim)
        if (turn is not None and claim.moot is not None and claim.moot()) or (
            claim.optional and not self._has_room(claim, footprint)
        ):
            return self._refuse()
        hosts = self._hosts_of(footprint)
        for host, _ in hosts:
            if host.is_overdrawn(now, self.standing):
                self._queue((claim.priority - UNLIKELY_FIRST, entry[1], claim), host)
                return None
        slot, blocking = now, None
        for account, chance in footprint:
            free_at = account.free_at
            if has_queued and 0 < account.part < 0.5:
                # Slots are so far apart that two routers' would seldom meet, so one may be early.
                free_at -= 1 / (account.part * account.pace.slots)
            if free_at > slot:
                slot = free_at
                if slot > ahead or (account.queue and not has_queued):
                    blocking, its_chance = account, chance
        if blocking is None:
            # Gates may be overdrawn, but never all at one instant.
            spaced = [gate.free_at for gate in (claim.context, *claim.funnels) if gate is not None]
            self._charge(claim, footprint, slot, now)
            self._charge_hosts(hosts, now)
            return max([slot, *spaced])
        self.active.add(blocking)
        rank = claim.priority - UNLIKELY_FIRST * (its_chance < UNLIKELY and not claim.can_wait)
        self._queue((rank, entry[1], claim), blocking)
        return None

    def _refuse(self) -> float:
        self.counters["dropped"] += 1
        self.waiting -= 1
        return REFUSED

    def _queue(self, entry: tuple[int, int, Claim], gate: Gate) -> None:
        heapq.heappush(gate.queue, entry)
        if gate.turn_at is None:
            self._arm(gate, gate.free_at)

    def _footprint_of(self, claim: Claim) -> Footprint:
        footprint = self.footprint(claim.context) if claim.context else []
        if claim.guess is not None:
            footprint = [(self.account(claim.guess), claim.guess_chance), *footprint]
        if self.cursor < claim.prior_until:
            footprint = footprint + claim.prior
        return footprint + claim.also if claim.also else footprint

    def _hosts_of(self, footprint: Footprint) -> Footprint:
        hosts = self.hosts
        return [
            (self.account(host), chance * (OWN_HOST_CHANCE if host == identity else HOST_CHANCE))
            for account, chance in footprint
            if (host := hosts.get(identity := account.identity))
        ]

    def _charge_hosts(self, hosts: Footprint, now: float) -> None:
        for host, chance in hosts:
            host.charge_piece(chance, now, self.standing)
            self.active.add(host)

    def _charge(self, claim: Claim, footprint: Footprint, slot: float, now: float) -> None:
        for account, chance in footprint:
            account.charge(chance, now, slot, self.standing, self._trusted_from, claim.in_bunch)
            account.spared += chance * claim.optional
            self.active.add(account)
        usual, serial_s = self._usual, self._one_at_a_time_s
        stream_s = 1 / (STREAM_SHARE * usual.slots)
        if (context := claim.context) is not None:
            left_out_s = min(context.left_out / self._unseen_reserve, serial_s / STREAM_SHARE)
            if context.one_router or claim.in_bunch:
                guess = claim.guess
                is_familiar = guess is None or self._replies[guess] >= FAMILIAR_REPLIES
                gain = 1 + is_familiar * min(context.trials / SEASONED_TRIALS, 1)
                left_out_s = max(left_out_s, stream_s / gain)
            context.admit(now, left_out_s, CONTEXT_FIRST_RATE * usual.reserve, self._ramp_s)
        for funnel in claim.funnels:
            funnel.free_at = max(funnel.free_at, now) + stream_s / funnel.width
        for pool in claim.pools:
            sharers = 1 if pool.local else self.shards
            pool_s = min(pool.cost_s(self._unseen_reserve / sharers), serial_s * sharers)
            first_rate = CONTEXT_FIRST_RATE if pool.local else POOL_FIRST_RATE
            pool.admit(now, pool_s, first_rate * usual.reserve, self._ramp_s)
        kind, fleet = claim.pools[0], self._fleet
        fleet_rate = FIRST_FLEET_RATE + FLEET_RATE_PER_REPLY * (
            self.replies * self.shards + self._remembered
        )
        reply_chance = (kind.replies + 1) / (kind.trials + 1)
        fleet.free_at = max(fleet.free_at, now) + reply_chance / (fleet_rate * self._fleet_unit)
        claim.charged, claim.slot = footprint, slot
        self.waiting -= 1

    def _arm(self, gate: Gate, at: float) -> None:
        gate.turn_at = at
        heapq.heappush(self._turns, (at, next(self._age), gate))

    def settle(self, claim: Claim, responder: Address | None) -> None:
        """Learn from a probe that was sent. `responder` is the router that spent an error on it."""
        for pool in claim.pools:
            pool.tried(self.cursor, self._usual.reserve)
        if claim.context is not None:
            claim.context.tried()
            claim.trial = claim.context.trials
        if responder is not None:
            self._delay_s += (self.cursor - claim.slot - self._delay_s) / DELAY_MEMORY
            self.answered(claim, responder)

    def answered(self, claim: Claim, responder: Address, *, late: bool = False) -> None:
        """Count an error. A `late` one came after its probe was settled."""
        account = self.account(responder)
        account.replies += 1
        self._replies[responder] += 1
        account.heard += 1
        claim.pools[0].replies += 1
        self._rank(account)
        self.replies += 1
        self._recent_loss *= 1 - 1 / LOSS_MEMORY
        if claim.context is not None and late:
            claim.context.answered_late(responder, claim.trial)
        elif claim.context is not None and not self._was_expected(claim, account):
            claim.context.answered(responder)
        account.hear(self.cursor)
        hosts = self._hosts_of([(account, 1.0)])
        for host, chance in hosts:
            host.hear(self.cursor, chance)
            host.hosted += host is not account
        for charged, _ in claim.charged:
            if charged is account:
                return
        account.spared += claim.optional
        self._surprise(claim.pools, account, hosts)

    def _was_expected(self, claim: Claim, account: Account) -> bool:
        """A guess that was thought unlikely must be learned like any other responder."""
        return claim.guess_chance >= 0.5 and self._accounts.get(claim.guess or b"") is account

    def _surprise(self, pools: tuple[Pool, ...], account: Account, hosts: Footprint) -> None:
        """Charge a reply after the fact, so that the router's leased probes make way for it."""
        now = self.cursor
        self.counters["surprises"] += 1
        if account.free_at < now + MOST_DEBT_S:
            account.charge(1.0, now, now, self.standing, self._trusted_from)
            self._charge_hosts(hosts, now)
        self.active.add(account)
        # A shard that has leased no part of the router asks it too seldom to count against others.
        part = account.part if now < account.part_until else 1.0
        reserve_s = 1 / (account.pace.reserve * max(part, 1 / self.shards))
        for pool in pools:
            pool.surprised(account, 1 / account.pace.reserve if pool.local else reserve_s)
        account.alarm_at = max(account.alarm_at, now) + reserve_s / 1.5
        if account.alarm_at > now + (burst_s := max(SURPRISE_BURST_S, 5 * reserve_s)):
            self.counters["breaker_trips"] += 1
            refilled = min(account.alarm_at - burst_s, now + MOST_DEBT_S)
            for pool in pools:
                pool.free_at = max(pool.free_at, refilled)

    def lose_reply(self, address: Address | None, missed_at: float) -> None:
        """A retry was answered. The router at `address`, if given, may have withheld the first."""
        if address is not None:
            self.account(address).lose_reply(self._recent_loss, missed_at, self.cursor)
        self._recent_loss += 1 / LOSS_MEMORY
        self.losses += 1
