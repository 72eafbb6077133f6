"""What all of a shard's traces share."""

import random
from collections import defaultdict
from collections.abc import Callable, Container
from typing import TYPE_CHECKING

from hopfleet.budget.accounts import Account
from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.core.findings import Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Method
from hopfleet.core.tasks import Future
from hopfleet.planner.approaches import Approaches
from hopfleet.planner.graph import Graph
from hopfleet.planner.prober import Flow, Prober

if TYPE_CHECKING:
    from hopfleet.planner.trace import Trace
    from hopfleet.planner.tree import Tree

FIRST_START_HOP = 10

# Without news for this long the keeper is away, and after this long it is no longer waited for.
STALE_NEWS_S, MOST_NEWS_WAIT_S = 1.0, 10.0
NEWS_POLL_S = 0.5, 1.5  # so that searches do not all go on at once

# Routers that have answered this often, and this share of the most that any has, are spared.
LEAST_HOT, HOT_SHARE = 300, 0.25
MOST_CHOSEN, CHOSEN_SHARE = 300, 0.1  # times for one router, and more by the hottest one's replies


class Tracer:
    def __init__(self, job: Job, prober: Prober, rng: random.Random) -> None:
        self.job = job
        self.prober = prober
        self.tasks = prober.tasks
        self.ledger = prober.ledger
        self.notebook = prober.notebook
        self.rng = rng
        self.vantages = len(job.vantages)
        self.method = Method[job.settings.protocol.upper()]
        self.graph = Graph(prober.ledger, prober.notebook)
        self.approaches = Approaches(self.vantages, prober.notebook, prober.seen_by)
        self.blind: defaultdict[int, Context] = defaultdict(Context)  # by hop limit
        self.last_hops: dict[Address, int] = {}  # how many traces ended at each
        self.loops: set[Address] = set()  # interfaces that some path goes round
        self.identified: Future[None] = Future()  # the keeper has said which addresses are one
        # It has had all the news once. Until then, paths that lean on other shards' are cut short.
        self.informed: Future[None] = Future()
        self.advised_at = prober.now  # when it last had all the news
        self.mature: Future[None] = Future()  # most trees are grown, so most links are known
        self.closing = False  # so little is left that what can wait for the next round should
        self.usual_length = float(FIRST_START_HOP)
        self.on_member: Callable[[int, Tree], None] = lambda *_: None  # a prefix joins a tree
        self.on_answer: Callable[[Trace, int], None] = lambda *_: None  # from a router, at a hop
        self._addresses = job.targets.address.tobytes()
        self._free_bits = job.targets.free_bits.tobytes()

    @property
    def lossy(self) -> bool:
        """Whether replies are being lost, so that silence takes more tries to believe."""
        return self.ledger.losses > 1 + self.ledger.replies / 20_000

    def heat(self, address: Address) -> float:
        """What all shards have asked of a router so far, and are about to. A piece is at least as
        hot as its host."""
        account = self.ledger.account(address)
        if host := self.ledger.hosts.get(account.identity):
            return max(self._heat(account), self._heat(self.ledger.account(host)))
        return self._heat(account)

    def _heat(self, account: Account) -> float:
        asked = account.replies + account.hosted + len(account.queue) + account.expected
        return asked * account.sharers * self.ledger.dearness(account)

    def is_hot(self, address: Address) -> bool:
        return self.heat(address) > max(LEAST_HOT, HOT_SHARE * self.ledger.most_load)

    def leads_to_hot(self, address: Address, priority: int) -> bool:
        likely = self.ledger.footprint(self.graph.after(address, priority))
        return sum(chance for account, chance in likely if self.is_hot(account.identity)) > 0.4

    def expect(self, address: Address) -> None:
        """Count a choice at once, so that choices made together do not all fall on one router."""
        self.ledger.account(address).expected += 1

    def is_spent(self, address: Address) -> bool:
        """Whether further choices of this router would set the round's time."""
        account, ledger = self.ledger.account(address), self.ledger
        chosen = account.expected * account.sharers * ledger.dearness(account)
        return chosen > MOST_CHOSEN + CHOSEN_SHARE * ledger.most_load

    def address(self, prefix: int) -> Address:
        return self._addresses[16 * prefix : 16 * prefix + 16]

    def flow(self, vantage: int, prefix: int, priority: int, *, roam: bool = True) -> Flow:
        """A new random flow. To `roam` in the prefix also moves per-destination balancers."""
        target, bits = self.address(prefix), self._free_bits[prefix]
        draw = self.rng.getrandbits(32)
        if roam and bits > 1:
            mask = (1 << bits) - 1
            low = int.from_bytes(target[14:]) & ~mask | (draw >> 16 & mask or 1)
            target = target[:14] + low.to_bytes(2)
        flow = Flow(vantage, self.method, target, draw & 0xFFFF, prefix, Purpose.MAP, priority)
        flow.roams = roam
        return flow

    def saved_flow(
        self, vantage: int, prefix: int, priority: int, target: Address, number: int
    ) -> Flow:
        """One that an earlier owner sent, and has counted."""
        flow = self.flow(vantage, prefix, priority, roam=False)
        flow.target, flow.flow = target, number
        return flow

    def optional_flow(self, vantage: int, prefix: int, priority: int) -> Flow:
        flow = self.flow(vantage, prefix, priority)
        flow.optional = True
        return flow

    async def fresh_news(self) -> None:
        """Wait out a keeper's takeover. A search planned without new identities and other shards'
        links would repeat much."""
        while STALE_NEWS_S < self.prober.now - self.advised_at < MOST_NEWS_WAIT_S:
            await self.prober.sleep(self.rng.uniform(*NEWS_POLL_S))

    async def any_vantage(self, shunned: Container[int] = ()) -> int | None:
        """One with a live agent, or None when the fleet has been without any for too long.
        It is `shunned` only if all are."""
        prober = self.prober
        while not prober.desk.alive:
            if prober.deserted:
                return None
            await prober.sleep(0.1)
        alive = prober.desk.alive
        return self.rng.choice([v for v in alive if v not in shunned] or alive)
