"""Runs the round's one alias resolver on a shard's prober."""

from collections import Counter, deque
from collections.abc import Iterable
from itertools import filterfalse
from random import Random

from hopfleet.aliases.counters import Reading
from hopfleet.aliases.positions import LANDMARKS
from hopfleet.aliases.resolver import Resolver
from hopfleet.budget.keeper.reports import Advice
from hopfleet.core.addresses import BLOCK_BYTES, Address, is_identity
from hopfleet.core.bookings import ECHOED
from hopfleet.core.findings import Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import MAX_HOP_LIMIT, Method, Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.probing import Flow, Row
from hopfleet.shard.dispatcher import Dispatcher

SPREAD_S = 1.0  # the interfaces of a bundle of links come to light together, and share a budget
ANSWERING = 0.2  # of the routers send a Port Unreachable
LISTED_LOCATED = 4  # addresses of a listed router, by which those that it lacks are recognised
POLL_S = 1.0  # for a landmark that is away
MOST_ECHOES = 4096  # from landmarks, at once
LANDMARK_RANK = -32  # before all other Echoes


class Aliasing:
    def __init__(self, prober: Dispatcher, job: Job, random: Random, saved: Iterable[Row]) -> None:
        self._prober, self._random, self._vantages = prober, random, len(job.vantages)
        self._landmarks = [n * len(job.vantages) // LANDMARKS for n in range(LANDMARKS)]
        self._has_replaced = False
        self._listed = {
            a: router.addresses[0] for router in job.inventory for a in router.addresses
        }
        # A tight router may be listed only by an address that no trace meets, such as its loopback.
        usual = job.settings.budget.rate
        self._tight = [it.addresses[0] for it in job.inventory if it.budget.rate < usual]
        self._keeper: int | None = None  # whom the next two are for
        self._located: Counter[Address] = Counter()  # addresses of each listed router
        self._unmet: list[Address] = []  # of the tight ones
        self._unlocated: deque[tuple[Address, int]] = deque()  # and a landmark
        self._unanswered: set[tuple[Address, int]] = set()  # which a new keeper need not ask again
        self._locating = 0
        self._seen_by: dict[Address, int] = {}
        self._resolver = Resolver(prober.tasks, self, self._emit)
        for row in saved:
            self._resolver.restore(*row)

    @property
    def now(self) -> float:
        return self._prober.now

    @property
    def idle(self) -> bool:
        return self._resolver.is_finished and not self._locating

    @property
    def _alive(self) -> list[int]:
        """Of the job's vantages. A side round's prober has more."""
        return [each for each in self._prober.lease_issuer.alive if each < self._vantages]

    def follow(self, advice: Advice) -> None:
        if advice.keeper != self._keeper:  # it knows no places, and tells all sightings again
            self._keeper, self._located, self._unmet = advice.keeper, Counter(), [*self._tight]
        # What a shard knows before any agent has come, its predecessor has met and asked.
        for address, _ in advice.sightings if self._prober.lease_issuer.alive else ():
            if router := self._listed.get(address):
                self._located[router] += 1
            if is_identity(address) and not (router and self._located[router] > LISTED_LOCATED):
                self._locate_later(address)
        while self._unmet and advice.sightings and self._prober.lease_issuer.alive:
            if is_identity(address := self._unmet.pop()) and not self._located[address]:
                self._locate_later(address)
        for _ in range(min(len(self._unlocated), MOST_ECHOES - self._locating)):
            self._locating += 1
            self._prober.tasks.spawn(self._locate())
        self._seen_by.update(advice.sightings)
        for address in *(address for address, _ in advice.sightings), *advice.heat:
            if address in self._seen_by:
                self._resolver.add(address, self._load_s(address))
        for address, identity in advice.identities.items():
            if address != identity:
                self._resolver.hint(address, identity)
        self._resolver.retest(is_closing=advice.all_traced and advice.current)

    def _locate_later(self, address: Address) -> None:
        for echo in ((address, landmark) for landmark in range(LANDMARKS)):
            if echo not in self._unanswered:
                self._unanswered.add(echo)
                self._unlocated.append(echo)

    def sleep(self, seconds: float) -> Future[None]:
        return self._prober.sleep(seconds)

    def vantage_for(self, address: Address) -> int:
        vantage, lease_issuer = self._seen_by.get(address), self._prober.lease_issuer
        if vantage is None or not lease_issuer.is_alive(vantage):
            return self._random.choice(self._alive or [0])
        if self._prober.intake(vantage) and (
            free := [*filterfalse(self._prober.intake, self._alive)]
        ):
            return free[address[-1] % len(free)]  # the same each time
        return vantage

    def save(self, result: Result, reading: Reading) -> None:
        self._prober.note("fragment_ids", result.target, result.id, *reading)

    def suspect(self, address: Address, source: Address) -> None:
        self._prober.note("refusers", address, source)

    async def ask(
        self, method: Method, address: Address, vantage: int, hop_limit: int
    ) -> Result | None:
        """The hottest go first, and ahead of the plan's probes, which wait for what they show."""
        if method is Method.UDP:
            await self._prober.sleep(self._random.random() * SPREAD_S)
        rank = -round(10 * self._load_s(address)).bit_length() - 1
        return await self._probe(method, address, vantage, hop_limit, rank)

    async def _probe(
        self, method: Method, address: Address, vantage: int, hop_limit: int, rank: int
    ) -> Result | None:
        flow = Flow(vantage, method, address, 0, purpose=Purpose.ALIAS, rank=rank)
        # A router on the way may reject it, and then does so for a whole network.
        footprint = [(address, ANSWERING)] * (method is Method.UDP)
        like = "alias", method, hop_limit, address[:BLOCK_BYTES]
        return await self._prober.probe(flow, hop_limit, footprint, like)

    async def _locate(self) -> None:
        """A hub's ingresses are each seen by other vantages. Echoes give them some in common."""
        while self._unlocated:
            address, landmark = self._unlocated.popleft()
            vantage = await self._vantage_of(landmark)
            echo = None
            if self._prober.lease_issuer.is_alive(vantage):
                echo = await self._probe(
                    Method.ICMP, address, vantage, MAX_HOP_LIMIT, LANDMARK_RANK
                )
            if not echo or echo.outcome is Outcome.REACHED:
                self._unanswered.discard((address, landmark))
            if echo and echo.outcome is Outcome.REACHED:
                back = echo.rtt_ms / 2000, echo.reply_hop_limit, 0
                self._prober.booker.answers.append((ECHOED, address, landmark, False, *back))
        self._locating -= 1

    async def _vantage_of(self, landmark: int) -> int:
        """Without its Echoes, every address would start slowly. But only one landmark is ever
        replaced, so that most still see earlier and later addresses alike."""
        prober = self._prober
        while prober.attendance.is_awaited(self._landmarks[landmark], self.now):
            await prober.sleep(POLL_S)
        if not (self._has_replaced or prober.lease_issuer.is_alive(self._landmarks[landmark])):
            spares = [each for each in self._alive if each not in self._landmarks]
            if spares:
                self._landmarks[landmark], self._has_replaced = spares[0], True
        return self._landmarks[landmark]

    def _load_s(self, address: Address) -> float:
        gauges = self._prober.gauges
        return gauges.heat(address) * gauges.hottest_s

    def _emit(self, address: Address, signals: int, alias: Address | None) -> None:
        self._prober.note("aliases", address, signals, alias)
