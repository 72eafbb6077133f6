"""What a shard knows of routers and vantages: heat, delays, and who has answered."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.budget.pricing.waits import Waits
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import LONGEST_DELAY_S, Chances
from hopfleet.core.findings import LimitKind, LimitRow
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner.probing import Flow

TIMED_HEAT = 0.05  # from which on a router's delay from each vantage is kept for good
CRAWLING_RATE = 2.0  # replies a second, of the routers at which a few probes make a long queue
MOST_DELAYS = 300_000
DEAF_PROBES, DEAF_S = 5, 5.0  # without any reply
NEAR_HOPS = 3  # at which a vantage that has heard no router yet should hear one

# Round trips alone take about this long, so a router that needs much less holds nothing up.
SHORTEST_ROUND_S = 40.0

_UNANSWERED, _TIME_EXCEEDED = Outcome.UNANSWERED, Outcome.TIME_EXCEEDED  # an enum is slow to ask


class Gauges:
    def __init__(self, vantages: int) -> None:
        self.identities: dict[Address, Address] = {}
        self.loads_s: dict[Address, float] = {}  # by identity, of the whole fleet
        self._limits: dict[Address, dict[int, float | None]] = {}  # learned ones, by kind
        self._learned: dict[Address, dict[int, float]] = {}  # those that stand, by identity
        self._for_each: dict[Address, dict[int, float]] = {}  # those listed for each source
        self.intakes: dict[int, float] = {}  # of the vantages with a policer
        self.has_dear_refusers = False  # with a limit for Unreachables
        self.has_crawlers = False
        self.hottest_s = SHORTEST_ROUND_S
        self.replies: defaultdict[Address, int] = defaultdict(int)
        self.seen_by: dict[Address, int] = {}  # a vantage for each interface, in order of sighting
        # From each vantage: by router, or by hop.
        self._delays: list[dict[Address | int, float]] = [{} for _ in range(vantages)]
        self._nearest: dict[int, int] = {}  # each one's first hop that answers
        self._unheard = [0] * vantages  # probes to it since the last reply
        self.heard_at = [0.0] * vantages
        self.waits = Waits(vantages)

    def revise(self, job: Job) -> None:
        apart = (router for router in job.inventory if router.per_source)
        self._for_each = {
            address: {LimitKind.SOURCE: router.budget.rate}
            for router in apart
            if router.budget.rate < job.settings.budget.rate
            for address in router.addresses
        }

    def restore(self, hops: pa.Table) -> None:
        spent = [Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE]
        errors = pc.field("outcome").isin(spent)
        routers = hops.select(["outcome", "responder", "target", "vantage"]).filter(
            errors & (pc.field("responder") != pc.field("target"))
        )
        counts = routers.group_by("responder", use_threads=False).aggregate(
            [("vantage", "count"), ("vantage", "first")]
        )
        addresses = counts["responder"].to_pylist()
        self.replies.update(dict(zip(addresses, counts["vantage_count"].to_pylist(), strict=True)))
        self.seen_by.update(zip(addresses, counts["vantage_first"].to_pylist(), strict=True))

    def load_s(self, address: Address) -> float:
        return self.loads_s.get(self.identities.get(address, address), 0.0)

    def take_limits(self, rows: Sequence[LimitRow], moved: Iterable[Address] = ()) -> None:
        """A limit follows its address, which may have `moved` to another identity."""
        for address, kind, rate, _ in rows:
            self._limits.setdefault(address, {})[kind] = rate
        if rows or not self._limits.keys().isdisjoint(moved):
            self._learned = {}
            for address, rates in self._limits.items():
                if standing := {kind: rate for kind, rate in rates.items() if rate}:
                    self._learned[self.identities.get(address, address)] = standing
            kinds = self._learned.values()
            self.has_dear_refusers = any(LimitKind.UNREACHABLES in each for each in kinds)
            self.has_crawlers = any(min(each.values()) <= CRAWLING_RATE for each in kinds)

    def learned_rate(self, address: Address, kind: int | None = None) -> float | None:
        """Or the one that is listed for each source, around which planners spread probes alike."""
        if not (self._learned or self._for_each):
            return None
        rates = self._learned.get(identity := self.identities.get(address, address))
        if listed := self._for_each.get(identity):
            rates = listed | (rates or {})
        if not rates:
            return None
        return min(rates.values()) if kind is None else rates.get(kind)

    def heat(self, address: Address) -> float:
        return self.load_s(address) / self.hottest_s

    def are_one(self, a: Address, b: Address) -> bool:
        return a == b or self.identities.get(a, a) == self.identities.get(b, b)

    @property
    def wait_s(self) -> float:
        return self.waits.wait_s()

    def delay_s(self, flow: Flow, hop_limit: int, footprint: Chances) -> float:
        """Half a round trip: to a router of the footprint, the flow's last, or the hop's usual."""
        delays, identities = self._delays[flow.vantage], self.identities
        for address, _ in footprint[:2]:
            if address and (known := delays.get(identities.get(address, address))):
                return known
        if (
            flow.results
            and (last := next(reversed(flow.results.values()))).outcome is _TIME_EXCEEDED
        ):
            return delay_s if (delay_s := last.rtt_ms / 2000) < LONGEST_DELAY_S else LONGEST_DELAY_S
        return delays.get(hop_limit, LONGEST_DELAY_S / 3)

    def deaf(self, now: float) -> list[int]:
        counts = enumerate(self._unheard)
        return [v for v, n in counts if n >= DEAF_PROBES and self.heard_at[v] < now - DEAF_S]

    def take_deafness(self, vantage: int) -> None:
        """A live trace has found that. It holds until the next reply."""
        self._unheard[vantage] = DEAF_PROBES

    def take(self, flow: Flow, result: Result, router: Address | None, now: float) -> None:
        vantage, hop = flow.vantage, result.hop_limit
        nearest = self._nearest.get(vantage)
        if result.outcome is _UNANSWERED:
            # Whole waves go to silent routers, and past the ends of paths.
            self._unheard[vantage] += hop == nearest if nearest else hop <= NEAR_HOPS
            return
        self._unheard[vantage], self.heard_at[vantage] = 0, now
        if router is None:
            return
        self.count(router, vantage)
        if result.outcome is _TIME_EXCEEDED:
            if not nearest or hop < nearest:
                self._nearest[vantage] = hop
            self.waits.take(vantage, router, rtt_s := result.rtt_ms / 1000)
            delay_s = rtt_s / 2 if rtt_s < 2 * LONGEST_DELAY_S else LONGEST_DELAY_S
            delays, identity = self._delays[vantage], self.identities.get(router, router)
            delays[hop], delays[identity] = (3 * delays.get(hop, delay_s) + delay_s) / 4, delay_s

    def count(self, router: Address, vantage: int) -> None:
        replies = self.replies[router] = self.replies[router] + 1
        if replies == 1:
            self.seen_by.setdefault(router, vantage)

    def take_late(self, vantage: int, result: Result) -> None:
        """Address Unreachable is late by nature. Other lateness says that the wait is too short."""
        if result.code == 0 and result.quoted_hop_limit <= 1 and result.rtt_ms < 2000:
            self.waits.take(vantage, result.responder or result.target, result.rtt_ms / 1000)

    def fade(self) -> None:
        self.waits.fade()
        if sum(map(len, self._delays)) > MOST_DELAYS:
            hot = {a for a, load_s in self.loads_s.items() if load_s > TIMED_HEAT * self.hottest_s}
            self._delays = [{a: each[a] for a in each.keys() & hot} for each in self._delays]
