"""Routers' recent rates, for operators."""

import heapq
import math
from collections import Counter
from collections.abc import Iterable

from hopfleet.budget.calendar import Calendar
from hopfleet.budget.keeper.queues import kind_of
from hopfleet.budget.routers import Router
from hopfleet.core import addresses
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.reports import RouterLoad

HOTTEST, WATCHED = 50, 300
WINDOW_S = 2.0
BACKLOG_S = 1.0  # of slots that are asked for
ROUTERS_PER_S = 5_000  # that are searched; a large network has a longer window


class Meter:
    def __init__(self, calendar: Calendar, now: float) -> None:
        self._routers, self._learner = calendar.routers, calendar.learner
        self._queues = calendar.queues
        self.waited_s: Counter[str] = Counter()  # by all probes together, at each kind of account
        self._read_at, self._next_at = now, now + WINDOW_S
        self._replies: dict[Router, dict[bytes, float]] = {}  # by interface, for those may move
        self._rates: dict[Router, float] = {}
        self._backlogged: set[Router] = set()
        self._backlogs: dict[Router, tuple[float, float]] = {}  # seconds, and replies in them

    def hottest(self, now: float) -> list[RouterLoad] | None:
        """None until a window has passed since the last answer."""
        if now < self._next_at:
            return None
        routers, elapsed_s = self._routers, now - self._read_at
        for account in self._queues:
            self.waited_s[kind_of(account)] += round(account.waiting * elapsed_s)
        self._rates = {
            router: sum(routers[address].replies - n for address, n in before.items()) / elapsed_s
            for router, before in self._replies.items()
        }
        every = routers.by_identity.values()
        busy = heapq.nlargest(WATCHED, every, key=lambda each: each.replies + 10 * each.queued)
        backlogged = {each for each in busy if each.queued * each.slot_s > BACKLOG_S}
        for router in backlogged & self._backlogged:
            seconds, replies = self._backlogs.get(router, (0, 0))
            self._backlogs[router] = seconds + elapsed_s, replies + self._rates[router] * elapsed_s
        self._backlogged = backlogged
        self._replies = {each: {a: routers[a].replies for a in each.addresses} for each in busy}
        self._read_at, self._next_at = now, now + max(WINDOW_S, len(every) / ROUTERS_PER_S)
        loads: Iterable[RouterLoad] = (self.load(router, now) for router in busy)
        hottest = heapq.nlargest(HOTTEST, loads, key=lambda load: load.pressure)
        tight = (each for each in every if each.limits and each.limits.standing)
        tightest = heapq.nlargest(HOTTEST, tight, key=lambda each: each.replies)
        others = *tightest, *self._learner.missing_most(HOTTEST)
        loads = (*hottest, *(self.load(router, now) for router in others))
        return list({load.identity: load for load in loads}.values())

    def load(self, router: Router, now: float) -> RouterLoad:
        learned = router.limits.standing if router.limits else {}
        rates = {kind: limit.rate for kind, limit in learned.items()}
        if router.source_pace:
            rates.setdefault(Kind.SOURCE, router.source_pace.budget.rate)
        accounts = router, *router.gates.values(), *([router.family] if router.hosted else [])
        waiting = sum(account.waiting for account in accounts)
        if router.name and router.owed_s(now):  # its probes pass between its queue and others
            waiting = max(waiting, round(router.queued))
        backlog_s, replies = self._backlogs.get(router, (0.0, 0.0))
        return RouterLoad(
            identity=addresses.text(router.identity),
            name=router.name,
            interfaces=len(router.addresses),
            rate=min(rates.get(Kind.TOTAL, math.inf), router.pace.budget.rate),
            replies=round(router.replies),
            replies_per_s=round(self._rates.get(router, 0.0), 3),
            waiting=waiting,
            backed_off=bool(learned),
            known_s=max(now - router.known_since, 0.0),
            source_rate=rates.get(Kind.SOURCE),
            unreachable_rate=rates.get(Kind.UNREACHABLES),
            slots_per_reply=router.taken_s / router.slot_s / max(router.replies, 1),
            backlog_s=backlog_s,
            backlog_replies_per_s=replies / backlog_s if backlog_s else 0.0,
            missed=self._learner.missed(router),
        )
