"""Takes a probe from a planner's wish to its result: slot, agent, reply, record."""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable

from hopfleet.budget.accounts import Funnel
from hopfleet.budget.claims import Claim
from hopfleet.budget.haunts import Haunts
from hopfleet.budget.ledger import REFUSED, Ledger
from hopfleet.budget.odds import Context, Footprint, Pool
from hopfleet.core.addresses import Address
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Method, Outcome, Probe, Result
from hopfleet.core.tasks import Future, Tasks
from hopfleet.planner.desk import Desk
from hopfleet.planner.notebook import Notebook

# Work for an absent agent waits this long for it to come back.
GRACE_S = 10.0
DESERTED_S = 300.0  # without any agent, after which targets are given up
LATE_MEMORY_S = 20.0

# The wait for a reply follows the slowest recent ones.
FIRST_WAIT_S, LEAST_WAIT_S, MOST_WAIT_S = 1.0, 0.25, 3.0

# Doubtful probes from one vantage at one hop tend to meet one router, wherever they are going.
LANE_WIDTH = 2.0

NO_PRIOR: tuple[Footprint, float] = [], 0.0
PAST_THE_END = frozenset({"beyond", "census", "descend", "retry"})  # pools
AT_ONE_HOP = frozenset({"again", "face", "twin", "witness"})  # pools that come in bunches
# A flow's first pool gives its stage. Early stages go first, for more is still to follow them.
REPLAY = -1
STAGES = {
    "replay": REPLAY,
    "witness": 1,
    **dict.fromkeys(("branch", "loop", "pair", "face"), 2),
    "face_pair": 3,  # a hub has so many that no tree could finish, and so no search be cut short
    "detour": 4,
}
STAGE_SHIFT = 26  # above any block's priority
SEARCHES = frozenset({"branch", "pair", "face_pair"})  # pools that may be cut short
ERRORS = frozenset({Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG})


class Flow:
    """Probes that take one path."""

    __slots__ = (
        "flow",
        "method",
        "optional",
        "patient",
        "prefix",
        "prior",
        "priority",
        "purpose",
        "roams",
        "stage",
        "target",
        "vantage",
    )

    def __init__(
        self,
        vantage: int,
        method: Method,
        target: Address,
        flow: int,
        prefix: int = NO_PREFIX,
        purpose: Purpose | None = Purpose.MAP,
        priority: int = 0,
    ) -> None:
        self.vantage = vantage
        self.method = method
        self.target = target
        self.flow = flow
        self.prefix = prefix
        self.purpose = purpose  # None keeps the results out of the findings
        self.priority = priority
        self.prior: tuple[Footprint, float] = NO_PRIOR  # see Claim
        self.stage: int | None = None  # by STAGES, once it has sent a probe
        self.optional = False  # better dropped than sent to a hot router
        self.roams = False  # it is a fair draw among balancers' branches, and counts as one
        self.patient = True  # no other vantage would do, so wait for an absent agent


class Request(Claim):
    __slots__ = ("flow", "hop_limit", "result", "wait_s")
    flow: Flow
    hop_limit: int
    wait_s: float
    result: Future[Result | None]


class Prober:
    def __init__(
        self, job: Job, first_id: int, desk: Desk, ledger: Ledger, notebook: Notebook, now: float
    ) -> None:
        self.now = now
        self.desk = desk
        self.ledger = ledger
        self.notebook = notebook
        self.tasks = Tasks()
        self.revise(job)
        self.pools: defaultdict[str, Pool] = defaultdict(Pool)
        self.sent = 0
        self.funnels: dict[int, Funnel] = {}  # of prefixes that many vantages probe at once
        self.refusers: dict[int, Address] = {}  # who answers probes past the end of each prefix
        self.seen_by: dict[Address, int] = {}  # a vantage for each router interface
        self._inherited: dict[tuple[int, Address, int, int], Result] = {}
        self._toward: defaultdict[int, Pool] = defaultdict(lambda: Pool(local=True))  # by priority
        # By vantage and hop limit.
        self._lanes: defaultdict[tuple[int, int], Funnel] = defaultdict(lambda: Funnel(LANE_WIDTH))
        self._haunts = Haunts(ledger)  # by block and hop limit
        self._instead: defaultdict[tuple[str, Address], Context] = defaultdict(
            lambda: Context(one_router=True)  # they may all be wrong in the same way
        )
        self._ids = itertools.count(first_id)
        self._leased: dict[int, Request] = {}
        self._unanswered: tuple[dict[int, Request], dict[int, Request]] = ({}, {})
        self._forget_at = self._attended_at = now
        self._absent_since = dict.fromkeys(range(len(job.vantages)), now)
        self._held: defaultdict[int, list[Request]] = defaultdict(list)
        self._sleepers: list[tuple[float, int, Future[None]]] = []
        self._slowest_s = 0.0
        self._timed = 0

    def revise(self, job: Job) -> None:
        self.blocklist = Blocklist(job.blocklist)
        self._barred = () if job.settings.packet_too_big else (Method.TOO_BIG, Method.BIG_ECHO)

    @property
    def wait_s(self) -> float:
        wait_s = min(max(1.5 * self._slowest_s + 0.05, LEAST_WAIT_S), MOST_WAIT_S)
        return wait_s if self._timed > 200 else max(wait_s, FIRST_WAIT_S)

    def probe(
        self,
        flow: Flow,
        hop_limit: int,
        pool: str,
        context: Context | None = None,
        guess: Address | None = None,
        guess_chance: float = 1.0,
        wait_s: float = 0.0,
        also: Footprint | None = None,
        moot: Callable[[], object] | None = None,
    ) -> Future[Result | None]:
        """The result is None when the probe is blocked, refused or unsendable, or has no agent.

        A doubtful guess needs no `context`: it has its own, of who answered in its place.
        """
        if flow.stage is None:
            flow.stage = STAGES.get(pool, 0)
        future: Future[Result | None] = Future()
        if self._inherited and not flow.roams:
            key = flow.vantage, flow.target, flow.flow, hop_limit
            if result := self._inherited.pop(key, None):
                self.tasks.resolve(future, result)
                return future
        pools: tuple[Pool, ...] = self.pools[pool], self._toward[flow.priority]
        if flow.prefix == NO_PREFIX:
            pools = pools[:1]
        fan = context if context and context.one_router else None
        if guess is not None and guess_chance < 1 and context is fan:
            context = self._instead[pool, self.ledger.identity(guess)]
        rank = (2 * flow.stage + flow.optional) << STAGE_SHIFT
        if flow.stage < STAGES["branch"]:  # later, blocks take turns, so that none crowds a router
            rank |= flow.priority
        request = Request(pools, context, guess, guess_chance, rank, flow.optional)
        request.flow, request.hop_limit, request.wait_s = flow, hop_limit, wait_s
        request.result = future
        if (refuser := self.refusers.get(flow.prefix)) is not None:
            request.also = [(self.ledger.account(refuser), 1.0 if pool in PAST_THE_END else 0.1)]
        elif also:
            request.also = also
        request.can_wait = flow.stage == STAGES["detour"]
        request.in_bunch = pool == "retry" or (flow.roams and pool != "blind")
        request.moot, request.search = moot, pool in SEARCHES
        funnel: Funnel | Context | None
        if guess is None or pool in AT_ONE_HOP:
            funnel = self.funnels.get(flow.prefix)
        else:
            funnel = None if fan is context else fan
        request.funnels = (funnel,) if funnel else ()
        if (flow.roams or pool == "blind") and (guess is None or guess_chance < 1):
            request.funnels += (self._lanes[flow.vantage, hop_limit],)
        request.prior, request.prior_until = flow.prior
        if self._haunts and (guess is None or guess_chance < 1):
            request.also = request.also + self._haunts.footprint((flow.priority // 2, hop_limit))
        self._submit(request)
        return future

    def inherit(self, vantage: int, result: Result) -> None:
        """Answer the first probe like this one from an earlier owner's result."""
        self._inherited.setdefault((vantage, result.target, result.flow, result.hop_limit), result)

    def sleep(self, seconds: float) -> Future[None]:
        alarm: Future[None] = Future()
        heapq.heappush(self._sleepers, (self.now + seconds, next(self._ids), alarm))
        return alarm

    def is_lost(self, vantage: int) -> bool:
        """Its agent has been away for too long to wait for."""
        return self._absent_since.get(vantage, self.now) + GRACE_S < self.now

    @property
    def deserted(self) -> bool:
        return self._attended_at + DESERTED_S < self.now

    @property
    def in_flight(self) -> int:
        return len(self._leased) + self.ledger.waiting

    def _submit(self, request: Request) -> None:
        vantage = request.flow.vantage
        if self.desk.is_alive(vantage):
            self.ledger.submit(request)
        elif request.flow.patient and not self.is_lost(vantage):
            self._absent_since.setdefault(vantage, self.now)
            self._held[vantage].append(request)
        else:
            self.tasks.resolve(request.result, None)

    def tick(self, now: float) -> None:
        self.now = now
        if self.desk.alive:
            self._attended_at = now
        for probe_id in self.desk.expire(now):
            if request := self._leased.pop(probe_id, None):
                self.ledger.counters["expired"] += 1
                self._submit(request)
        for vantage in [v for v in self._absent_since if self.desk.is_alive(v)]:
            del self._absent_since[vantage]
        for vantage in [v for v in self._held if v not in self._absent_since or self.is_lost(v)]:
            for request in self._held.pop(vantage):
                self._submit(request)
        while self._sleepers and self._sleepers[0][0] <= now:
            self.tasks.resolve(heapq.heappop(self._sleepers)[2], None)
        if now >= self._forget_at:
            self._forget_at = now + LATE_MEMORY_S
            self._unanswered = ({}, self._unanswered[0])
            self._slowest_s *= 0.9

    def lease(self, start: float, until: float) -> None:
        """Hand out the slots between two times."""
        wait_s, blocklist = self.wait_s, self.blocklist or ()
        for request, slot in self.ledger.book(start, until):
            assert isinstance(request, Request)
            flow = request.flow
            if slot == REFUSED or flow.target in blocklist or flow.method in self._barred:
                self.tasks.resolve(request.result, None)
                continue
            probe = Probe(
                next(self._ids),
                flow.method,
                flow.target,
                flow.flow,
                request.hop_limit,
                slot,
                max(request.wait_s, wait_s),
                live=flow.purpose is None,
            )
            self._leased[probe.id] = request
            self.desk.lease(flow.vantage, probe)

    def deliver(self, vantage: int, results: Iterable[Result]) -> None:
        for result in results:
            outcome = result.outcome
            if outcome is Outcome.LATE:
                self._charge_late(result)
                continue
            request = self._leased.pop(result.id, None)
            if outcome is Outcome.NOT_SENT:
                self.ledger.counters["missed_slots"] += 1
                if request:
                    self._submit(request)
            elif outcome is Outcome.UNSENDABLE:
                self.ledger.counters["unsendable"] += 1
                if request:
                    self.tasks.resolve(request.result, None)
            elif request:
                self._settle(request, result)
                self._record(vantage, request.flow.prefix, request.flow.purpose, result)
            else:  # leased by an earlier owner, or given up on; the agent will be told it is saved
                self._record(vantage, NO_PREFIX, Purpose.MAP, result)

    def _settle(self, request: Request, result: Result) -> None:
        outcome, responder = result.outcome, result.responder
        if outcome is Outcome.UNANSWERED:
            self._unanswered[0][result.id] = request
        elif outcome is Outcome.TIME_EXCEEDED:
            self._timed += 1
            if result.rtt_ms > self._slowest_s * 1000:
                self._slowest_s = result.rtt_ms / 1000
        # An error from a traced address itself is a host's, and no router's.
        from_host = responder == result.target and request.flow.purpose is not Purpose.ALIAS
        router = responder if outcome in ERRORS and not from_host else None
        self.ledger.settle(request, router)
        if router is not None and request.flow.purpose is not Purpose.ALIAS:
            self.seen_by.setdefault(router, request.flow.vantage)
        if router or self._haunts:
            place = request.flow.priority // 2, request.hop_limit
            self._haunts.settle(place, router, foreseen=router == request.guess)
        self.tasks.resolve(request.result, result)

    def _charge_late(self, result: Result) -> None:
        self.ledger.counters["late_errors"] += 1
        newer, older = self._unanswered
        request = newer.pop(result.id, None) or older.pop(result.id, None)
        if request and result.responder and result.responder != result.target:
            self.ledger.answered(request, result.responder, late=True)
            if request.flow.prefix != NO_PREFIX and result.rtt_ms > 1000 * MOST_WAIT_S / 2:
                self.refusers[request.flow.prefix] = result.responder
        # Address Unreachable is late by nature. Other lateness says that the wait is too short.
        if result.code == 0 and result.quoted_hop_limit <= 1 and result.rtt_ms < 2000:
            self._slowest_s = max(self._slowest_s, result.rtt_ms / 1000)

    def _record(self, vantage: int, prefix: int, purpose: Purpose | None, r: Result) -> None:
        self.sent += 1
        if purpose is not None:
            sent = (vantage, prefix, purpose, r.id, r.method, r.target, r.flow, r.hop_limit)
            answer = (r.outcome, r.responder, r.rtt_ms, r.code)
            remarks = (r.quoted_hop_limit, r.reply_hop_limit, r.mpls_labels)
            self.notebook.rows["hops"].append(sent + answer + remarks)
