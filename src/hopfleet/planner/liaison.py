"""A shard's side of its exchange with the keeper."""

from collections import deque
from collections.abc import Mapping

from hopfleet.budget.accounts import Account
from hopfleet.core.addresses import Address
from hopfleet.core.reports import Advice, Report
from hopfleet.planner.news import read_news, write_news
from hopfleet.planner.notebook import Row
from hopfleet.planner.tracer import Tracer

MOST_NEWS_ITEMS = 16  # in one Report
DEMAND_MEMORY_S = 1.0


class Liaison:
    def __init__(self, tracer: Tracer, index: int, epoch: int, now: float) -> None:
        self._tracer = tracer
        self._index, self._epoch = index, epoch
        self._keeper_epoch = self._cursor = self._identity_cursor = self._host_cursor = 0
        self._outbox: deque[bytes] = deque()
        self._posted = 0  # items of the outbox in the last Report
        self._reported_at = now
        self._use: dict[Account, float] = {}  # recent parts of hot routers' budgets
        self._held: dict[Address, float] = {}
        self.has_heard_all = False  # every shard is done, and its news has arrived

    def announce(self, saved: Mapping[str, list[Row]]) -> None:
        alone = self._tracer.ledger.shards == 1
        self._outbox += write_news({**saved, "approaches": []} if alone else saved)

    def report(self, now: float, traced: bool) -> Report:
        news = list(self._outbox)[:MOST_NEWS_ITEMS]
        self._posted = len(news)
        demand = self._demand(max(now - self._reported_at, 0.01))
        self._reported_at = now
        return Report(
            shard=self._index,
            epoch=self._epoch,
            keeper_epoch=self._keeper_epoch,
            cursor=self._cursor,
            identity_cursor=self._identity_cursor,
            host_cursor=self._host_cursor,
            news=news,
            demand=demand,
            held=self._held,
            traced=traced and len(news) == len(self._outbox),
        )

    def _demand(self, elapsed_s: float) -> dict[Address, float]:
        """Routers at which this shard uses, or has queued for, much of its standing part."""
        ledger = self._tracer.ledger
        active, use = ledger.take_active(), self._use
        if ledger.shards == 1:
            return {}
        kept = DEMAND_MEMORY_S / (DEMAND_MEMORY_S + elapsed_s)
        self._use, demand = {}, {}
        for account in active.union(use):
            part = kept * use.get(account, 0.0) + (1 - kept) * account.spent_s / elapsed_s
            account.spent_s = 0.0
            wanted = part + len(account.queue) / account.pace.slots
            if wanted > ledger.standing / 2:
                self._use[account], demand[account.identity] = part, min(wanted, 1.0)
        return demand

    def follow(self, advice: Advice) -> None:
        tracer, ledger = self._tracer, self._tracer.ledger
        for _ in range(self._posted):
            self._outbox.popleft()
        self._posted = 0
        if advice.hosts and (advice.epoch != self._keeper_epoch or not self._host_cursor):
            ledger.hosts.clear()  # an earlier keeper's serve until this one has found its own
        self._keeper_epoch = advice.epoch
        self._cursor, self._identity_cursor = advice.cursor, advice.identity_cursor
        self._host_cursor = advice.host_cursor
        ledger.identify(advice.identities)
        ledger.hosts |= advice.hosts
        tracer.tasks.resolve(tracer.identified, None)
        if advice.current:
            tracer.tasks.resolve(tracer.informed, None)
        if advice.current and advice.weighed:
            tracer.advised_at = tracer.prober.now
        if self._index == 0:
            tracer.notebook.rows["identities"] += advice.identities.items()
        returned = dict.fromkeys(self._held, 0.0)
        ledger.lease(returned | advice.shares, self._reported_at + advice.term_s)
        self._held = advice.shares
        for news in map(read_news, advice.news):
            tracer.graph.follow(news.links)
            tracer.graph.balanced.update(address for a, b, _ in news.siblings for address in (a, b))
            tracer.graph.follow_faces(news.faces)
            tracer.approaches.follow(news.approaches)
        self.has_heard_all = advice.all_traced and advice.current
