"""The fleet's one calendar: every shard's probes get their slots here."""

from collections.abc import Mapping

from hopfleet.budget._calendar import Account, Client, Scheduler, Stream
from hopfleet.budget.learner import Learner
from hopfleet.budget.pace import BESIDE_PART, pace
from hopfleet.budget.routers import Router, Routers
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import (
    ALIAS,
    DEAR,
    ECHO,
    LATE_S,
    LONGEST_DELAY_S,
    Booking,
    Slots,
)
from hopfleet.core.job import Job
from hopfleet.core.probes import LATEST_SEND_S

SERVE_S = 0.01  # between two looks at the queues
WINDOW_S, MOST_WINDOW_S = 0.1, 0.4  # that a look books ahead
SILENT_S = 3.0  # after which a shard's claims are void

# In a small network, all that answers at one hop may be one router that nothing gives away. So the
# probes of one hop limit get one router's rate, for every so many interfaces that have answered.
# Alias probes, which seek out the very interfaces that are not yet tied together, likewise.
INTERFACES_PER_RATE, ALIAS_INTERFACES = 500, 200
ALIAS_RATES = 1.6  # they are few at any one router, and cost it no token but for one
# Of its rate: for each address that an unlisted router is known or thought to have, and in all.
ECHO_PART, MOST_ECHO_PART = 0.06, 0.5
# At a slower pace one test of a counter takes minutes. Such Echoes may use the fleet's one spare
# account instead, which cannot overrun a router whatever pieces it has.
SLOW_ECHO_S = 0.5

# Where paths are few, all probes of a hop limit may meet one router that is never heard, or do so
# after a change of route. So they start with this part of its slots for every so many interfaces.
HOP_PART, HOP_INTERFACES = 0.8, 100

REMEMBERED_RESULTS = 100  # by a stream at its first rate, at least
# A new stream may meet the inventory's tightest router. But one on no path must not set the pace.
MOST_UNHEARD_TIGHTNESS = 2.5


class HopLimit(Account):
    __slots__ = ()


class AliasGate(Account):
    __slots__ = ()


class _Shard(Client):
    __slots__ = ("epoch", "heard_at", "last", "serial")
    last: Slots

    def __init__(self, epoch: int) -> None:
        self.epoch, self.serial, self.heard_at, self.slots = epoch, -1, 0.0, bytearray()


class Calendar:
    """`epoch` tells it from earlier ones, whose slots must all lie before its first booking."""

    def __init__(self, job: Job, epoch: int, now: float) -> None:
        self.routers = Routers(job, now)
        self._epoch, self._is_open = epoch, False
        self._shards: dict[int, _Shard] = {}
        self._aliasing, self._paced_for = AliasGate(), -1.0
        self._spare_echoes = AliasGate()
        self._served_at, self._was_busy = 0.0, False
        self._remembered = 0
        self._scheduler = scheduler = Scheduler()
        self.learner = Learner(self.routers, len(job.vantages), scheduler.replies_of)
        scheduler.interfaces, scheduler.inlets = self.routers, self.learner.policers.inlets
        scheduler.hops, scheduler.detour = [HopLimit() for _ in range(256)], HopLimit()
        scheduler.gates, scheduler.window_s = self._gates, WINDOW_S
        scheduler.to_serve, scheduler.to_review, scheduler.watched = [], [], []
        self._pace_scheduler(job)

    def revise(self, job: Job) -> None:
        self.routers.revise(job)
        self.learner.revise()
        self._paced_for = -1.0
        self._pace_scheduler(job)

    def remember(self, replies: Mapping[Address, int], aliases: Mapping[Address, Address]) -> None:
        """The last round's replies, and for each confirmed alias an address of its router."""
        self.routers.remember(replies, aliases)
        self._remembered = len(replies)

    def credit(self, replies: Mapping[Address, int]) -> None:
        """Count replies that came under an earlier calendar of this round."""
        self._scheduler.answering += sum(not self.routers[address].replies for address in replies)
        self.routers.credit(replies)

    def book(self, booking: Booking, now: float, authority_until: float) -> Slots:
        shard = self._shards.get(booking.shard)
        if booking.calendar != self._epoch or (shard and booking.epoch < shard.epoch):
            return Slots(self._epoch, now, known=False)
        if not booking.serial:
            if shard:
                shard.gone = True
            shard = self._shards[booking.shard] = _Shard(booking.epoch)
        if (
            shard is None
            or shard.gone
            or booking.epoch != shard.epoch
            or booking.serial > shard.serial + 1
        ):
            return Slots(self._epoch, now, known=False)
        if booking.serial <= shard.serial:
            return shard.last
        shard.last = Slots(self._epoch, now, known=False)  # for a repeat, should this one raise
        shard.serial, shard.heard_at, shard.lead_s = booking.serial, now, booking.lead_s
        # All that wait aim at one time of arrival, or those from afar would leave gaps.
        shard.queue_lead_s = booking.queue_lead_s + LONGEST_DELAY_S
        self.routers.now, scheduler = now, self._scheduler
        if not self._is_open and authority_until > now:
            self._is_open = True
            self.routers.open(now)
        scheduler.until = authority_until - LATEST_SEND_S
        self._settle(shard, booking, now)
        scheduler.submit(shard, booking.claims, now)
        if now >= self._served_at + SERVE_S:
            self._serve(now)
        for router in scheduler.to_review:
            self.routers.review(router)
        scheduler.to_review.clear()
        shard.last = Slots(self._epoch, now, True, bytes(shard.slots))
        shard.slots.clear()
        return shard.last

    @property
    def queues(self) -> list[Account | Stream]:
        return self._scheduler.to_serve

    def _serve(self, now: float) -> None:
        """Looks come only with Bookings, so each must fill the timelines until the next."""
        gap_s, self._served_at = now - self._served_at if self._was_busy else 0.0, now
        self._scheduler.window_s = min(
            max(gap_s, 0.97 * self._scheduler.window_s, WINDOW_S), MOST_WINDOW_S
        )
        for shard in self._shards.values():
            shard.gone |= now > shard.heard_at + SILENT_S
        self._scheduler.serve(now)
        self._was_busy = bool(self.queues)

    def _settle(self, shard: _Shard, booking: Booking, now: float) -> None:
        scheduler = self._scheduler
        scheduler.settle(shard, booking.answers, now)
        for address, vantage, refused in scheduler.watched:
            self.learner.hear(self._router(address), vantage, refused)
        scheduler.watched.clear()
        self.learner.take_misses(booking.misses, booking.wavering)
        size = max(scheduler.answering / HOP_INTERFACES, 1)
        scheduler.hop_spacing_s = self.routers.usual.slot_s / HOP_PART / size
        known = max(scheduler.answering, self._remembered, ALIAS_INTERFACES)
        if known > 1.02 * self._paced_for:
            self._paced_for, slot_s = known, self.routers.usual.slot_s
            for account in scheduler.hops:
                account.slot_s = slot_s * min(INTERFACES_PER_RATE / known, 1)
            # Most last hops of a large network have had no Echo yet, and there it guards nothing.
            # Nor does a router's part of all addresses stay as large.
            self._aliasing.slot_s = slot_s * ALIAS_INTERFACES / known / ALIAS_RATES
            for account in scheduler.hops[0], self._aliasing:
                account.slot_s *= min(INTERFACES_PER_RATE / known, 1)

    def _pace_scheduler(self, job: Job) -> None:
        usual = self.routers.usual
        self._scheduler.detour.slot_s = usual.slot_s
        anywhere = [each for each in job.inventory if not each.toward]
        tightest = min([usual.budget.rate, *(each.budget.rate for each in anywhere)])
        self._scheduler.tightness = min(usual.budget.rate / tightest, MOST_UNHEARD_TIGHTNESS)
        self._scheduler.first_rate, self._scheduler.frail_slot_s = BESIDE_PART / usual.slot_s, 0
        self._scheduler.memory_s = max(LATE_S, REMEMBERED_RESULTS / self._scheduler.first_rate)
        # A frail router may lie anywhere, so the first probe of each hop limit goes alone.
        paces = {pace(each.budget, job.settings.share) for each in anywhere}
        frail = [each.slot_s / usual.slot_s for each in paces if each.is_frail]
        self._scheduler.scouting = max(frail, default=0)

    def _router(self, address: Address) -> Router:
        return self.routers[address].router

    def _quicker(self, echoes: Account, router: Router) -> Account:
        spare, usual = self._spare_echoes, self.routers.usual
        spare.slot_s = usual.slot_s / MOST_ECHO_PART
        is_usual = not (router.whole.name or router.limits) and router.pace.slot_s <= usual.slot_s
        is_free = not spare.waiting and spare.owed_s(self.routers.now) <= 2 * spare.slot_s
        return spare if is_usual and is_free and echoes.slot_s > SLOW_ECHO_S else echoes

    def _gates(self, router: Router, vantage: int, flags: int) -> list[Account]:
        gates: list[Account] = [self._aliasing] if flags & ALIAS else []
        if flags & ECHO:
            whole = router.whole
            echoes = whole.gates.get(None) or whole.gates.setdefault(None, AliasGate())
            part = min(ECHO_PART * (len(whole.addresses) + len(whole.hosted)), MOST_ECHO_PART)
            echoes.slot_s = max(whole.pace.slot_s, router.pace.slot_s) / (1 if whole.name else part)
            gates.append(self._quicker(echoes, router) if flags & ALIAS else echoes)
            # Elsewhere no router can have so many of the addresses that alias probes go to.
            if (block := getattr(router, "block", None)) and self.routers.is_most(block.identity):
                gates.append(block.gates.get(None) or block.gates.setdefault(None, AliasGate()))
                gates[-1].slot_s = block.slot_s * BESIDE_PART
        if flags & ECHO and flags & ALIAS:
            return gates
        return gates + self.learner.gates(router, vantage, bool(flags & DEAR))
