"""Other flows into a loop, where the first has not shown how it begins."""

from collections.abc import Callable, Sequence
from contextlib import suppress

from hopfleet.core.probes import MAX_FLOW
from hopfleet.core.tasks import Future, Work
from hopfleet.evidence.loops import is_plain
from hopfleet.evidence.trace import WayBack
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.probing import Unsent

FIRST_WAYS = 2  # that are read before the rest; two in three tell, and each takes some 100 probes


class WaysIn:
    """`trace` follows one prefix in a view, by the flow of a number, which may be a random one."""

    def __init__(
        self,
        context: Context,
        views: Views,
        trace: Callable[[View, int, bool], Work[Opinion | None]],
    ) -> None:
        self._context, self._views, self._trace = context, views, trace

    async def clearest(self, opinion: Opinion, heard: list[Opinion]) -> Opinion:
        """The opinions that were `heard` have each tried one way in."""
        loop = await self._sooner(opinion)
        others = [each for each in heard if each is not opinion and each.trace.turn]
        loop = loop if is_plain(loop.trace) else await self._again(loop, others)
        for each in heard if loop.trace.turn else ():
            if each.trace.looped & loop.trace.looped:  # it has lasted since then
                loop.trace.since = min(loop.trace.since, each.trace.since)
        return loop

    async def _sooner(self, loop: Opinion) -> Opinion:
        with suppress(Unsent):
            while (number := loop.trace.earlier_flow) is not None:
                other = await self._trace(loop.view, number, False)
                if not (other and other.trace.turn and other.end.hop < loop.end.hop):
                    break
                loop = other
        return loop

    async def _again(self, loop: Opinion, others: list[Opinion]) -> Opinion:
        """A loop that reads in two ways may read in one to a flow that comes another way. If none
        has for the first prefix that enters it, the others send none."""
        context, trace = self._context, loop.trace
        assert trace.turn
        met = [trace.routers.get(hop) for hop in (trace.turn[0] - 1, *trace.turn)]
        if not any(each and trace.names_router(each) for each in met):
            return await self._search(loop, others)
        search: Future[WayBack | None] = Future()
        # Behind a per-packet balancer, one way in shows at other hops for each prefix.
        way = frozenset(met) if trace.is_fickle else (loop.view.vantage, trace.turn, *met)
        first = context.unread_loops.setdefault(way, search)
        if first is not search and (verdict := await first):
            _doubt(loop, verdict)
            return loop
        best = await self._search(loop, others)
        context.prober.tasks.resolve(search, trace.way_back if best is loop else None)
        return best

    async def _search(self, loop: Opinion, others: list[Opinion]) -> Opinion:
        views, gather, trace = self._views, self._context.prober.tasks.gather, loop.trace
        tried = [each.view.vantage for each in (loop, *others)]
        # A fickle loop takes hundreds of probes, and its balancer may lie on every way.
        left = constants.FLOW_TRIES if trace.is_fickle else constants.WAYS_INTO_LOOP
        wave: Sequence[Opinion | View] = others
        # A second wave would hold the round up, where each reading takes half a minute.
        is_slow = trace.is_fickle or any(hop not in trace.routers for hop in trace.turn or ())
        most = left if is_slow or len(others) >= FIRST_WAYS else FIRST_WAYS
        while not any(found := await gather(self._enter(loop, each) for each in wave)):
            if (left := left - len(wave)) <= 0:
                return loop
            wave = []
            for _ in range(min(most, left)):
                if not (view := views.best(tried, None) or views.best(tried := [], None)):
                    return loop
                tried.append(view.vantage)
                wave.append(view)
            most = left
        return next(filter(None, found))

    async def _enter(self, loop: Opinion, way: Opinion | View) -> Opinion | None:
        """That opinion, or a new flow's in that view, if it reads in one way."""
        with suppress(Unsent):
            number = self._context.random.randint(0, MAX_FLOW)
            if other := await self._trace(way, number, True) if isinstance(way, View) else way:
                other = await self._sooner(other)
                is_better = other.trace.turn and is_plain(other.trace)
                if is_better and not await self._views.is_blind(other):
                    return other
                _doubt(loop, other.trace.way_back)
        return None


def _doubt(loop: Opinion, others: WayBack) -> None:
    if loop.trace.way_back is WayBack.OPEN and others is WayBack.TORN:
        loop.trace.way_back = WayBack.TORN  # so a shared subnet settles nothing
