"""Takes a probe from a planner's wish to its result: slot, agent, reply, record."""

import heapq
import itertools
from collections import defaultdict, deque
from collections.abc import Hashable, Iterable, Sequence

from numpy.typing import ArrayLike

from hopfleet.budget.pricing.booker import MOST_CLAIMS, Booker
from hopfleet.budget.pricing.copies import Copies
from hopfleet.budget.pricing.discovery import DISCOVERY_S, Discovery
from hopfleet.budget.pricing.gateways import Gateways
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.last_hops import TightLastHops
from hopfleet.budget.pricing.places import Places
from hopfleet.budget.pricing.requests import Request, is_late_refusal
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.budget.pricing.witness import Witness
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.bookings import ALIAS, LIVE, Booking, Claim, Slots
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import LATEST_SEND_S, MAX_HOP_LIMIT, Method, Outcome, Probe, Result
from hopfleet.core.tasks import Future, Tasks
from hopfleet.planner.notebook import Notebook
from hopfleet.planner.probing import AddressIds, Flow, Footprint
from hopfleet.shard.attendance import Attendance
from hopfleet.shard.credit import Credit
from hopfleet.shard.flukes import Flukes
from hopfleet.shard.lateness import Lateness
from hopfleet.shard.lease_issuer import LeaseIssuer
from hopfleet.shard.replay import Replay
from hopfleet.shard.reply_classifier import ReplyClassifier

_UNREACHABLE = Outcome.UNREACHABLE  # an enum is slow to ask
_NO_HOP = {  # and their counters
    Outcome.LATE: "late_errors",
    Outcome.COPY: "copied_errors",
    Outcome.NOT_SENT: "missed_slots",
    Outcome.UNSENDABLE: "unsendable",
}


class Dispatcher:
    """A `planner.probing.Prober`."""

    def __init__(
        self,
        job: Job,
        index: int,
        lease_issuer: LeaseIssuer,
        notebook: Notebook,
        now: float,
        tight: TightLastHops | None = None,
    ) -> None:
        self.now, self.lease_issuer, self.tasks = now, lease_issuer, Tasks()
        self.booker, self.gauges = Booker(index, lease_issuer.epoch), Gauges(len(job.vantages))
        self.heat, self.load_s, self.note = self.gauges.heat, self.gauges.load_s, notebook.note
        self.learned_rate, self.intake = self.gauges.learned_rate, self.gauges.intakes.get
        self.subscribe, self.addresses = notebook.subscribe, AddressIds()
        self.replay: Replay | None = None
        self.sent = 0
        self.forgone: set[tuple[int, int]] = set()
        self.counters: defaultdict[str, int] = defaultdict(int)  # of probes, by step
        self._notebook, self._responder_estimate = (
            notebook,
            ResponderEstimate(job, self.gauges, tight),
        )
        self.recall = self._responder_estimate.recall
        self._places = Places(self, self.gauges, self._responder_estimate)
        self.revise(job)
        self._ids = itertools.count((lease_issuer.epoch % (1 << 20) << 8 | index) << 34)
        self._order = itertools.count()
        self._unclaimed: deque[Request] = deque()
        self._claimed: dict[int, Request] = {}
        self._leased: dict[int, Request] = {}
        self._copies, self._discovery = (
            Copies(self, self._responder_estimate),
            Discovery(self._responder_estimate),
        )
        self.is_crowded = self._discovery.is_crowded
        gateways = Gateways(self, self._responder_estimate, job.targets)
        self._witness = Witness(
            self.booker, self.gauges, self._responder_estimate, self._discovery, now, gateways
        )
        self.attendance = Attendance(lease_issuer, len(job.vantages), now)
        self.flag = self.attendance.flag
        self.lateness = Lateness(self._responder_estimate, self.gauges, self.note)
        self._flukes = Flukes(self._responder_estimate, self.flag)
        self._reply_classifier = ReplyClassifier(self)
        self.credit = Credit(self, job)
        self.has_credit = self.credit.is_left
        self._held: defaultdict[int, list[Request]] = defaultdict(list)
        self._sleepers: list[tuple[float, int, Future[None]]] = []

    def revise(self, job: Job) -> None:
        self.blocklist = Blocklist(job.blocklist)
        self._responder_estimate.revise(job)
        self._places.revise(job)
        self._barred = () if job.settings.packet_too_big else (Method.TOO_BIG, Method.BIG_ECHO)
        self._blocked = self.blocklist or ()

    @property
    def alive(self) -> Sequence[int]:
        return self.attendance.expected

    @property
    def waiting(self) -> int:
        return len(self._unclaimed) + len(self._claimed)

    def probe(
        self, flow: Flow, hop_limit: int, footprint: Footprint, like: Hashable, wait_s: float = 0.0
    ) -> Future[Result | None]:
        assert isinstance(like, tuple)
        self.counters[like[0]] += 1
        request = Request()
        request.flow, request.hop_limit, request.wait_s = flow, hop_limit, wait_s
        request.footprint, request.step = tuple(footprint), like[0]
        request.streams, request.flags = self._responder_estimate.sort(
            flow, hop_limit, footprint, like
        )
        if not (0 < hop_limit <= MAX_HOP_LIMIT and self.credit.admits(flow, request.step)):
            self.lease_issuer.counters["out_of_bounds"] += 1
            self.tasks.resolve(request, None)
        elif self._is_barred(flow):
            self.tasks.resolve(request, None)
        elif self.replay and (saved := self.replay.answer(flow, hop_limit, like[0], wait_s)):
            self._take(request, saved)
        elif request.flags & LIVE:
            self._unclaimed.appendleft(request)
        else:
            self._unclaimed.append(request)
        return request

    def note_columns(self, table: str, *columns: ArrayLike) -> None:
        for row in self.addresses.rows(table, *columns):
            self.note(table, *row)

    def forgo(self, flow: Flow) -> None:
        pair = flow.prefix, flow.vantage
        if flow.purpose is Purpose.MAP and pair not in self.forgone:
            self.forgone.add(pair)
            self.note("forgone", *pair, False)

    def sleep(self, seconds: float) -> Future[None]:
        return self.until(self.now + seconds)

    def until(self, time: float) -> Future[None]:
        alarm: Future[None] = Future()
        heapq.heappush(self._sleepers, (time, next(self._order), alarm))
        return alarm

    def tick(self, now: float) -> None:
        self.now, lease_issuer = now, self.lease_issuer
        for probe_id in lease_issuer.expire(now):
            if request := self._leased.pop(probe_id, None):
                self._unclaimed.append(request)
        if self.replay and now >= self.replay.ends_at:
            self.replay = None
        self.attendance.tick(now)
        for vantage in [v for v in self._held if not self.attendance.is_awaited(v, now)]:
            self._unclaimed += self._held.pop(vantage)
        while self._sleepers and self._sleepers[0][0] <= now:
            self.tasks.resolve(heapq.heappop(self._sleepers)[2], None)
        self._witness.tick(now)
        self._unclaimed += self._flukes.due(now)
        for request in self._discovery.tick(now):
            if refusal := self._discovery.answer(request):
                self._hand_over(request, refusal)
            else:
                self._unclaimed.append(request)
        while self._discovery.scouts:
            flow = self._discovery.scouts.pop()
            self.probe(flow, MAX_HOP_LIMIT, (), ("live", MAX_HOP_LIMIT), DISCOVERY_S)
        for requests in self._witness.repeats, self._places.released:
            self._unclaimed += requests
            requests.clear()

    def booking(self, now: float, may_claim: bool) -> Booking | None:
        claims = self._claims(now) if may_claim and self.booker.is_ready else []
        return self.booker.ask(claims, self.lease_issuer.lead_s, now, eager=bool(self._claimed))

    def lease(self, slots: Slots, now: float, authority_until: float) -> None:
        if (booked := self.booker.accept(slots, now)) is None:
            self._unclaimed += self._claimed.values()
            self._claimed.clear()
            return
        wait_s, is_halted = self.gauges.wait_s, self.booker.is_halted
        lagging, may_lend = self.gauges.waits.lagging, bool(self._discovery.queued)
        latest, may_hold = authority_until - LATEST_SEND_S, self._copies.has_suspects
        for claim, slot in booked:
            request = self._claimed.pop(claim)
            flow, request.slot = request.flow, slot
            is_stale = is_halted or self._responder_estimate.is_belied(request)
            is_stale = is_stale or (may_lend and self._discovery.has_lost_place(request))
            if is_stale or slot > latest or self._is_barred(flow):
                self._unclaimed.append(request)
                continue
            if may_hold and self._is_too_deep(request):
                continue
            if late_s := self.lateness.wait_s(request):
                request.wait_s = max(request.wait_s, late_s)
            waited_s = request.wait_s if request.wait_s > wait_s else wait_s
            if flow.vantage in lagging:
                waited_s = max(waited_s, self.gauges.waits.wait_s(flow.vantage))
            probe = Probe(
                next(self._ids),
                flow.method,
                flow.target,
                flow.number,
                request.hop_limit,
                slot,
                waited_s,
                flow.purpose is None,
            )
            self._leased[probe.id] = request
            self.lease_issuer.lease(flow.vantage, probe)

    def deliver(self, vantage: int, results: Iterable[Result]) -> None:
        hops, has_places = self._notebook.hops, bool(self._places)
        for result in results:
            if result.outcome in _NO_HOP:
                self._take_failure(vantage, result)
                continue
            self.sent += 1
            request = self._leased.pop(result.id, None)
            if result.outcome is _UNREACHABLE:
                self.lateness.take(result, request.flow if request else None)
            if request and self._flukes.doubts(request, result, self.now):
                self._witness.take_fluke(request, result)
                if not result.live:
                    hops.add(vantage, NO_PREFIX, Purpose.FLUKE, result, request.step)
            elif request:
                flow, request.streams = request.flow, ()  # the witness keeps silent ones for long
                self._witness.take(request, result, self.now)
                if has_places:
                    self._places.take(flow, result)
                self._take(request, result)
                if flow.purpose is not None:
                    hops.add(vantage, flow.prefix, flow.purpose, result, request.step)
                    self.credit.spend(flow.prefix, request.step, result)
            elif not result.live:
                # Leased by an earlier owner, or given up on. The agent will be told it is saved.
                hops.add(vantage, NO_PREFIX, Purpose.MAP, result)

    def _take(self, request: Request, result: Result) -> None:
        if result.responder and self._reply_classifier.is_in_doubt(request.flow, result):
            self.tasks.spawn(self._hand_over_later(request, result))
        else:
            self._hand_over(request, result)

    def _hand_over(self, request: Request, result: Result) -> None:
        request.flow.results[result.hop_limit] = result
        self.tasks.resolve(request, result)

    async def _hand_over_later(self, request: Request, result: Result) -> None:
        self._hand_over(request, await self._reply_classifier.settle(request.flow, result))

    def _take_failure(self, vantage: int, result: Result) -> None:
        self.lease_issuer.counters[_NO_HOP[result.outcome]] += 1
        if result.outcome is Outcome.LATE:
            flow = self._witness.take_late(vantage, result)
            if is_late_refusal(result):
                self.lateness.take(result, flow)
        elif result.outcome is Outcome.COPY:
            self._witness.take_copy(vantage, result)
            self._copies.take(result)
        elif request := self._leased.pop(result.id, None):
            if result.outcome is Outcome.NOT_SENT:
                self._unclaimed.append(request)
            else:
                self.tasks.resolve(request, None)

    def _is_too_deep(self, request: Request) -> bool:
        if is_held := self._copies.holds(request):
            self._discovery.release(request)
        return is_held

    def _is_barred(self, flow: Flow) -> bool:
        return flow.method in self._barred or flow.target in self._blocked

    def _may_wait(self, request: Request) -> bool:
        """For its agent. Another will do for an alias, and a user waits for a live trace."""
        is_awaited = self.attendance.is_awaited(request.flow.vantage, self.now)
        if not self.attendance.is_outage:
            return is_awaited and not request.flags & ALIAS
        return is_awaited and (self.attendance.is_new(self.now) or not request.flags & LIVE)

    def _claims(self, now: float) -> list[Claim]:
        lease_issuer, delay_s, places = self.lease_issuer, self.gauges.delay_s, self._places or None
        may_hold = self._copies.has_suspects
        claims: list[Claim] = []
        while self._unclaimed and len(claims) < MOST_CLAIMS:
            request = self._unclaimed.popleft()
            flow, footprint = request.flow, request.footprint
            vantage = flow.vantage
            if self._is_barred(flow):
                self.tasks.resolve(request, None)
            elif lease_issuer.is_alive(vantage):
                if places and places.holds(request):
                    continue
                if (may_hold and self._is_too_deep(request)) or self._discovery.holds(request):
                    continue
                request.claim = claim = next(self._order)
                self._claimed[claim] = request
                hop, (chances, flags) = request.hop_limit, self._responder_estimate.chances(request)
                if places:  # an alias probe's target must stay first
                    chances = chances[:1] + places.precautions(request) + chances[1:]
                claims.append(
                    (
                        claim,
                        vantage,
                        hop,
                        flags,
                        flow.rank,
                        lease_issuer.notice_s(vantage),
                        delay_s(flow, hop, footprint),
                        request.streams,
                        chances,
                    )
                )
            elif self._may_wait(request):
                self._held[vantage].append(request)
            else:
                self.forgo(flow)
                self.tasks.resolve(request, None)
        return claims
