"""A block's views, and whether a path ends where one of them does."""

from collections.abc import Callable, Sequence
from contextlib import suppress

from hopfleet.core.tasks import Work
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Asker, Context, Unheard
from hopfleet.planner.census.trace import End, Trace
from hopfleet.planner.census.view import View
from hopfleet.planner.probing import Unsent


class Views:
    def __init__(self, context: Context, prefixes: list[int], rank: int) -> None:
        self._context, self._prober, self._vantages = context, context.prober, context.vantages
        self._prefixes, self._rank = prefixes, rank
        self._views: dict[int, View] = {}  # the best first
        self._has_yielded = False
        self._compared: dict[tuple[int, int], Trace] = {}  # by vantage and prefix

    def askers(self) -> list[Asker]:
        """Of the best view, and of one that gave way to it."""
        views = [view for view in self._views.values() if view.asker.first]
        return [view.asker for view in views if view is views[0] or view.is_shunned]

    def discard(self, trace: Trace) -> None:
        self._compared.pop((trace.flow.vantage, trace.flow.prefix), None)

    def doubt_ends_at(self, hop: int) -> None:
        for view in self._views.values():
            view.doubt_ends_at(hop)

    def forget(self) -> None:
        self._views, self._compared = {}, {}

    async def best(self, tried: Sequence[int], last: End | None = None) -> View | None:
        """Of those not yet tried, keeping to the vantage of the last map's end."""
        prober, bad = self._prober, self._vantages.bad
        shunned = [view.vantage for view in self._views.values() if view.is_shunned]
        if shunned and (tried or self._vantages.pick(shunned) is not None):
            tried = [*tried, *shunned]
        elif shunned:
            self._views[shunned[0]].is_shunned = False
        deadline = prober.now + constants.OUTAGE_S
        while not prober.alive and prober.now < deadline:
            await prober.sleep(constants.FRESH_S)
        known = [last.vantage, *self._views] if last else self._views
        usable = (v for v in known if v not in tried and v not in bad and v in prober.alive)
        vantage = next(usable, None)
        if vantage is None and (vantage := self._vantages.pick(tried)) is None:
            return None
        if vantage not in self._views:
            asker = Asker(self._context, vantage, self._prefixes[0], self._rank)
            self._views[vantage] = View(asker, len(self._prefixes), self._may_yield)
        return self._views[vantage]

    def _may_yield(self) -> bool:
        """Once for each block, since the balancer may lie on every vantage's way."""
        may, self._has_yielded = not self._has_yielded and len(self._vantages.trusted()) > 1, True
        return may

    async def trace(
        self,
        view: View,
        prefix: int,
        hint: End | None = None,
        guess: Callable[[int, int], End | None] = lambda _, __: None,
    ) -> Trace:
        """A finished trace, which is empty if the vantage stays cut off."""
        if self._compared and (known := self._compared.get((view.vantage, prefix))):
            return known
        for _ in range(constants.FEW_TRIES):
            trace = view.asker.new_trace(prefix)
            try:
                if hint:
                    await view.approach(trace, hint, is_sure=True)
                else:
                    await view.window.enter(0)
                    try:
                        await view.approach(trace, guess(prefix, view.vantage))
                    finally:
                        view.window.leave()
                await view.finish(trace, as_before=hint is not None and view.end_of(trace) == hint)
            except Unheard:
                if not await self._vantages.recovers(trace.flow):
                    view.widen()  # nothing will be learned here by going slowly
                    break
            else:
                return trace
        return view.asker.new_trace(prefix)

    async def holds(
        self, view: View, trace: Trace, meanwhile: Callable[[int, End], None] | None = None
    ) -> bool:
        """Whether the path ends here, and not just this vantage's view of it. Other vantages are
        asked about a view's first end, and about routers much nearer than its other ends."""
        end = view.end_of(trace)
        assert end.last_hop
        record = view.record(trace, end.last_hop, end.hop)
        if record.has_host:
            return self._vouch(view)
        if record.verdict is None:
            is_odd = self._is_odd(view, trace, end)
            if not is_odd and (view.is_vouched or trace.is_at_host()):
                return self._vouch(view)
            if meanwhile and not is_odd:
                meanwhile(trace.flow.prefix, end)
            record.verdict = self._prober.tasks.spawn(self._compare(view, trace, end))
        return await record.verdict or record.has_host

    def _is_odd(self, view: View, trace: Trace, end: End) -> bool:
        is_short = end.hop <= constants.OWN_HOPS or end.hop < view.start - constants.LONG_LOOK // 2
        return is_short or trace.is_rewritten()

    def _vouch(self, view: View) -> bool:
        if not view.is_vouched:
            view.is_vouched = True
            self._vantages.judge(view.vantage, saw_less=False)
            self._views = dict(sorted(self._views.items(), key=lambda each: not each[1].is_vouched))
        return True

    async def _compare(self, view: View, trace: Trace, end: End) -> bool:
        """Others may end at another address of the same router, or at another router before a
        silent one. So a difference alone proves nothing."""
        tried, others = [view.vantage], list[tuple[End, Trace]]()
        self._compared[view.vantage, trace.flow.prefix] = trace
        at_once = constants.OPINIONS - 1 if self._is_odd(view, trace, end) else 1
        while len(tried) < constants.OPINIONS:
            asked: list[Work[tuple[End, Trace] | None]] = []
            while len(asked) < at_once and (other := await self.best(tried)):
                tried.append(other.vantage)
                asked.append(self._opinion(other, trace.flow.prefix))
            if not asked:
                break
            others += filter(None, await self._prober.tasks.gather(asked))
            if any(self._agree(end, its) for its, _ in others) and not trace.is_rewritten():
                return self._vouch(view)
        if not others:
            return len(tried) == 1 or not self._is_odd(view, trace, end)
        ends = [its for its, _ in others]
        is_outvoted = len(ends) > 1 and self._agree(*ends) and all(e.hop > end.hop for e in ends)
        missed_host = not trace.arrival and any(seen.arrival for _, seen in others)
        if trace.is_rewritten() or await self._is_on_every_way(view, end):
            if any(its.hop > end.hop for its in ends):
                self._vantages.judge(view.vantage, saw_less=True)
            return False
        is_usual = view.is_vouched and not self._is_odd(view, trace, end)
        return (is_usual or not (is_outvoted or missed_host)) and self._vouch(view)

    async def _opinion(self, view: View, prefix: int) -> tuple[End, Trace] | None:
        with suppress(Unsent):
            trace = self._compared[view.vantage, prefix] = await self.trace(view, prefix)
            if (end := view.end_of(trace)).last_hop and not trace.is_rewritten():
                return end, trace
        return None

    def _agree(self, one: End, other: End) -> bool:
        assert one.last_hop and other.last_hop
        return self._context.router(one.last_hop) == self._context.router(other.last_hop)

    async def _is_on_every_way(self, view: View, end: End) -> bool:
        """Whether the vantage meets this router on its way to other blocks too."""
        count, own = len(self._context.job.targets), set(self._prefixes)
        drawn = (self._context.random.randrange(count) for _ in range(constants.MOST_TRIES))
        elsewhere = [prefix for prefix in drawn if prefix not in own][: constants.FEW_TRIES]
        if end.hop <= constants.OWN_HOPS or not elsewhere:
            return end.hop <= constants.OWN_HOPS
        for prefix in elsewhere:
            control = view.asker.new_trace(prefix)
            with suppress(Unsent, Unheard):
                await view.asker.ask(control, [end.hop], "control")
            if control.end().last_hop != end.last_hop:
                return False
        return True
