"""Keeps the monitor from flooding a policer at a vantage.

Each reply that a policer drops brings follow-ups, whose replies it drops too. The budget cannot
tell, since no silence of the monitor's is a sure miss: it may be the outage that is looked for.
But nothing further on silences a vantage's own first routers, and every trace asks those.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

import numpy as np

from hopfleet.budget.backoff import LEAST_RATE
from hopfleet.budget.policers import GROWTH, USED_PART
from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Future, Turnstile
from hopfleet.monitor.baseline import Baseline
from hopfleet.planner.probing import Flow, Footprint, Prober

FIRST_HOPS = 2
MISSES, MISSED_PART, WINDOW_S = 6, 1 / 4, 8.0  # at those, which show that replies do not get in
GAP_S = 1.5  # without a reply, beyond which a vantage was deaf and not policed
FLOOD = 12.0  # probes a second, below which a test would cost more than it can save
CONTROLS, LOST_CONTROLS = 12, 2  # at the new pace; so many lost show that the pace is no cause
REST_S, LONGEST_REST_S = 30.0, 600.0  # until the next such test
REFILL_S = 1.0  # before it
HOLDS_S = 900.0  # a pace. One that crept up until replies were lost would pass for loss
MOST_WAIT_S = 15.0  # beyond which a follow-up is not sent, so that other vantages stand in
KEPT = 1_024

Pending = Future[Result | None]
Send = Callable[[], Pending]


class _Intake:
    """One vantage's. Times are those of sending."""

    def __init__(self, host: Prober) -> None:
        self._host, self._turnstile, self._queued = host, Turnstile(host.tasks, 1), 0
        self._heard, self._unheard = deque[float](maxlen=KEPT), deque[float](maxlen=KEPT)
        self._firsts = deque[Result](maxlen=KEPT // 8)
        self.rate = math.inf  # of probes
        self._since = -math.inf  # earlier misses have been judged; infinite during a test
        self._free_at, self._rest_s = -math.inf, REST_S

    def count(self) -> None:
        """A probe that goes out of turn."""
        if self._free_at < (now := self._host.now) + REFILL_S:
            self._free_at = max(now, self._free_at) + 1 / self.rate

    async def in_turn(self, send: Send, is_control: bool = False) -> Result | None:
        if self._host.now > self._since + HOLDS_S:
            self.rate = math.inf
        if self._queued > MOST_WAIT_S * self.rate and self._since < math.inf:
            return None
        self._queued += 1
        await self._turnstile.enter(not is_control)
        if self.rate < math.inf:
            await self._host.until(at := max(self._free_at, self._host.now))
            self._free_at = max(at, self._free_at) + 1 / self.rate
        self._turnstile.leave()
        self._queued -= 1
        return await send()

    def take(self, asked: Pending, again: Send | None) -> None:
        """One that a first router should answer can be sent `again`."""
        if not (result := asked.value):
            return
        (self._heard if result.responder else self._unheard).append(result.time)
        if again:
            self._firsts.append(result)
            if not result.responder:
                self._judge(again)

    def _judge(self, again: Send) -> None:
        start = max(self._since, self._host.now - WINDOW_S)
        missed = self._lost(firsts := [it for it in self._firsts if it.time > start])
        if len(missed) < max(MISSES, MISSED_PART * len(firsts)) or np.ptp(missed) < GAP_S:
            return
        # A policer's bucket was empty at the first miss and at the last.
        first, last = float(missed.min()), float(missed.max())
        heard, unheard = (
            sum(first < at <= last for at in each) / (last - first)
            for each in (self._heard, self._unheard)
        )
        if heard + unheard >= min(FLOOD, self.rate / 2):
            self.rate, self._since = min(self.rate, USED_PART * max(heard, LEAST_RATE)), math.inf
            self._free_at = self._host.now + REFILL_S
            self._host.tasks.spawn(self._test(again))

    def _lost(self, firsts: list[Result]) -> Array:
        """The times of silences at a hop that answered before and after, and among replies."""
        answered = [(it.hop_limit, it.time) for it in firsts if it.responder]

        def is_between(it: Result) -> bool:
            return len({at < it.time for hop, at in answered if hop == it.hop_limit}) == 2

        missed = np.array([it.time for it in firsts if not it.responder and is_between(it)])
        heard = np.sort([-math.inf, *self._heard, math.inf])
        after = heard.searchsorted(missed)
        lost: Array = missed[heard[after] - heard[after - 1] < GAP_S]
        return lost

    async def _test(self, again: Send) -> None:
        """Plain loss takes the same part at any pace, and is only made worse by waiting."""
        got = await self._host.tasks.gather(self.in_turn(again, True) for _ in range(CONTROLS))
        self._since = self._host.now
        if sum(not (it and it.responder) for it in got) >= LOST_CONTROLS:
            self.rate, self._since = math.inf, self._since + self._rest_s
            self._rest_s = min(GROWTH * self._rest_s, LONGEST_REST_S)


class Intakes:
    """A prober that holds a vantage to the replies that have got in, once those of its first
    routers go missing among them. A tight router's silence is its own."""

    def __init__(self, host: Prober, baseline: Baseline) -> None:
        self._host, self.tasks, self._baseline = host, host.tasks, baseline
        self._intakes = defaultdict[int, _Intake](partial(_Intake, host))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)

    def probe(
        self, flow: Flow, hop_limit: int, footprint: Footprint, like: Hashable, wait_s: float = 0.0
    ) -> Pending:
        """Sentinels count, but never wait: they would hold up others' at their routers."""
        it, host = self._intakes[flow.vantage], self._host
        is_first = hop_limit <= FIRST_HOPS and any(self._is_ample(each) for each, _ in footprint)

        def again() -> Pending:
            return host.probe(flow.again(), hop_limit, footprint, ("follow_up", "intake"))

        def send() -> Pending:
            asked = host.probe(flow, hop_limit, footprint, like, wait_s)
            self.tasks.after(asked, it.take, asked, again if is_first else None)
            return asked

        if it.rate < math.inf and isinstance(like, tuple) and like[0] == "follow_up":
            return self.tasks.spawn(it.in_turn(send))
        it.count()
        return send()

    def _is_ample(self, address: Address | None) -> bool:
        return (id := self._baseline.id(address)) != NONE and not self._baseline.is_tight[id]
