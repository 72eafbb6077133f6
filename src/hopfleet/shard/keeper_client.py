"""A shard's side of its exchange with the keeper."""

from collections import Counter, deque
from collections.abc import Mapping, Sequence
from itertools import islice

from hopfleet.budget.keeper.news import read_rows, write_news
from hopfleet.budget.keeper.reports import Advice, Cursors, News, Report
from hopfleet.budget.pricing.gauges import SHORTEST_ROUND_S
from hopfleet.core.addresses import Address, shared
from hopfleet.core.reports import RouterLoad
from hopfleet.planner.probing import Plan, Row
from hopfleet.shard.dispatcher import Dispatcher

MOST_NEWS_ITEMS = 8  # in one Report
# A keeper that died may not have passed these on, and the next takes its own reading as known.
REPEATED_ITEMS = 16
LAG_LIMITS_MS = (250, 500, 750, 1_000, 1_500, 2_000, 5_000)  # news is counted by its age


class KeeperClient:
    def __init__(
        self, prober: Dispatcher, plan: Plan, index: int, seen_by: dict[Address, int]
    ) -> None:
        self._seen_by = seen_by  # the interfaces whose aliases the round looks for, as in `Gauges`
        self.informed = False  # it has once had all the news
        self.has_heard_all = False  # every shard is done, and its news has arrived
        self.loads: list[RouterLoad] = []
        self.counters: Counter[str] = Counter()
        self._prober, self._plan, self._index = prober, plan, index
        self._keeper, self._cursors = 0, Cursors()
        self._is_known = False  # to this keeper
        self._outbox: deque[News] = deque()
        self._posted: deque[News] = deque(maxlen=REPEATED_ITEMS)
        self._offer: Sequence[Row] = ()  # the last, which another shard may await however old it is
        self._sighted = 0  # interfaces that the keeper has been told of
        self._troubles: dict[int, str] = {}
        self._waited_s: dict[str, int] = {}  # as this keeper last told them
        self._last: Report | None = None

    def announce(self, saved: Mapping[str, Sequence[Row]], noted_at: float | None = None) -> None:
        offset_s = self._prober.booker.offset_s
        on_calendar = None if offset_s is None or noted_at is None else noted_at - offset_s
        self._outbox += write_news(saved, on_calendar)
        self._offer = saved.get("backlogs", ())[-1:] or self._offer

    def report(self, traced: bool) -> Report:
        gauges, news = self._prober.gauges, list(islice(self._outbox, MOST_NEWS_ITEMS))
        unsent = len(self._seen_by) - self._sighted if self._keeper else 0
        self._last = Report(
            shard=self._index,
            keeper=self._keeper,
            cursors=self._cursors,
            informed=self.informed,
            news=news,
            sightings=dict(islice(reversed(self._seen_by.items()), unsent)),
            replies={} if self._is_known or not self._keeper else dict(gauges.replies),
            traced=traced and len(news) == len(self._outbox),
        )
        return self._last

    def follow(self, advice: Advice) -> None:
        if advice.keeper != self._keeper:
            self._keeper, self._cursors = advice.keeper, Cursors()
            self._is_known, self._sighted, self._waited_s = False, 0, {}
            self._outbox.extendleft(reversed(self._posted))
            self._outbox += write_news({"backlogs": self._offer})
            self._posted.clear()
            return
        assert self._last
        self._posted.extend([self._outbox.popleft() for _ in self._last.news])
        self._sighted += len(self._last.sightings)
        self._cursors, self._is_known = advice.cursors, True
        prober, gauges = self._prober, self._prober.gauges
        known = gauges.identities
        told = advice.identities.items()
        if moved := {shared(a): shared(to) for a, to in told if known.get(a, a) != to}:
            known |= moved
            self._plan.identify(moved)
        gauges.loads_s.update(zip(map(shared, advice.heat), advice.heat.values(), strict=True))
        gauges.hottest_s = max(advice.hottest_s, SHORTEST_ROUND_S)
        gauges.take_limits(advice.limits, moved)
        for vantage in self._troubles.keys() | advice.troubles.keys():
            prober.attendance.flag(vantage, "misses", advice.troubles.get(vantage))
        self._troubles = advice.troubles
        gauges.intakes |= advice.intakes
        if self._index == 0:
            for row in moved.items():
                prober.note("identities", *row)
            for row in advice.hosts:
                prober.note("hosts", *row)
            for place in advice.places:
                prober.note("places", *place)
            for limit in advice.limits:
                prober.note("limits", *limit)
            self.loads = self.loads if advice.loads is None else advice.loads
            for kind, seconds in advice.waited_s.items():
                self.counters[f"waited_s_at_{kind}"] += seconds - self._waited_s.get(kind, 0)
            self._waited_s = advice.waited_s
        for news in advice.news:
            self._plan.follow(news.table, rows := read_rows(news.rows))
            self._count_lag(news, len(rows))
        self.informed |= advice.current
        self.has_heard_all = advice.all_traced and advice.current

    def _count_lag(self, news: News, rows: int) -> None:
        offset_s = self._prober.booker.offset_s
        if self.informed and news.noted_at is not None and offset_s is not None:
            lag_ms = 1000 * (self._prober.now - offset_s - news.noted_at)
            limit = next((f"{ms}ms" for ms in LAG_LIMITS_MS if lag_ms <= ms), "longer")
            self.counters[f"shared_in_{limit}"] += rows
