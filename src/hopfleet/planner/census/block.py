"""One block's prefixes, traced from one vantage for as long as it serves."""

import math
from bisect import bisect, insort
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Context, Unheard
from hopfleet.planner.census.inquiry import Inquiry, Precedents
from hopfleet.planner.census.opinions import Opinion
from hopfleet.planner.census.stops import Stops
from hopfleet.planner.census.trace import End, Trace, distance
from hopfleet.planner.census.view import View
from hopfleet.planner.census.views import Views
from hopfleet.planner.probing import Unsent
from hopfleet.topology.loops import is_plain

SIFTED_AT_ONCE = 300  # ends, some 5 ms of work; a shard that stalls misses its slots
_TWINS_AT = {constants.RECHECK_GROWTH**power for power in (1, 2, 3)}  # prefixes behind an address


class Block:
    def __init__(
        self,
        context: Context,
        prefixes: list[int],
        rank: int,
        hint: Callable[[int], End | None],
        on_end: Callable[[int, End], None],
    ) -> None:
        self._context, self._prober, self._prefixes = context, context.prober, prefixes
        self._rank, self._hint, self._on_end = rank, hint, on_end
        self._views = Views(context, prefixes, rank)
        self._precedents = Precedents(context, self._views)
        self._stops = Stops(context, self._views)
        self._twins = Group(self._prober.tasks)
        self._announced: dict[int, End] = {}
        self._in_order: list[int] = []  # of those
        self._noted: dict[int, End] = {}
        self._open: dict[int, tuple[View, Trace]] = {}  # ends that later replies may revise
        self._suspects: dict[int, End] = {}
        self._further: dict[int, End | None] = {}  # what a witness found past a prefix's stop
        self._behind: Counter[Address] = Counter()
        self._unsettled: list[int] = []  # to be noted so with the first end

    async def run(
        self, saved: dict[int, End], suspects: dict[int, End], unsure: list[int], dark: set[int]
    ) -> None:
        """A predecessor has found the `saved` ends, and the `suspects`, which need another trace.
        It had not yet reviewed the `unsure` ones, of which the `dark` may be refused."""
        self._suspects = suspects
        self._noted |= saved
        self._context.ended.update(saved)
        for prefix, end in saved.items():
            self._announce(prefix, end)
        for prefix in unsure:
            self._stops.take(prefix, saved[prefix])
            if prefix in dark:
                self._adopt(prefix, saved[prefix])
        prefixes = [prefix for prefix in self._prefixes if prefix not in saved]
        self._unsettled = prefixes.copy()
        self._context.random.shuffle(prefixes)  # so that each last hop has work from the start
        await self._survey_all(prefixes)
        # An outage beyond the vantages' own routers looks the same as dead space, until it ends.
        if again := [p for p, end in self._noted.items() if end.ending is Ending.INCONCLUSIVE]:
            await self._prober.sleep(constants.OUTAGE_S)
            self._views.forget()
            self._precedents = Precedents(self._context, self._views)
            few = again[: constants.FEW_TRIES]
            await self._prober.tasks.gather(self._survey(p, is_canvass=p == few[0]) for p in few)
            if any(self._noted[prefix].last_hop for prefix in few):
                await self._survey_all([p for p in again if not self._noted[p].last_hop])
        await self._review()
        await self._pass_stops()
        await self._twins.finish()
        self._prober.note("settled", self._prefixes, True)

    async def _pass_stops(self) -> None:
        """Trace again from a vantage that gets further. Most may be stopped there once more."""
        for _ in range(constants.STOPS_IN_A_ROW):
            if not (stopped := await self._stops.find()):
                return
            self._precedents = Precedents(self._context, self._views)
            self._further |= stopped
            await self._survey_all(sorted(stopped))
            await self._review()

    def _adopt(self, prefix: int, end: End) -> None:
        if (view := self._views.best([], end.vantage)) and view.vantage == end.vantage:
            trace = view.asker.new_trace(prefix)
            trace.looked_past = trace.awaited = end.hop
            view.adopt(trace, end)
            self._open[prefix] = view, trace

    async def has_rerouted(self) -> bool:
        """Whether the block's earliest answers no longer hold. Then all so far are outdated."""
        for asker in self._views.askers():
            with suppress(Unsent, Unheard):
                if change := await asker.find_change():
                    asker.first = None
                    for prefix in self._prefixes:
                        self._prober.note("outdated", prefix, change.id)
                    return True
        return False

    async def _survey_all(self, prefixes: list[int]) -> None:
        tasks, bulk, first = self._prober.tasks, self._context.bulk, constants.FIRST_PREFIXES

        async def survey_in_turn(prefix: int) -> None:
            await bulk.enter(self._rank)
            await self._survey(prefix)
            bulk.leave()

        rest = prefixes[first:]
        later = tasks.spawn(
            tasks.each(rest, survey_in_turn, min(len(rest), constants.WIDEST_WINDOW))
        )
        await tasks.gather(map(self._survey, prefixes[:first]))
        await later

    async def _review(self) -> None:
        """Ask past the doubtful ends again, until a whole sweep finds nothing. A router with a
        tight limit would have answered at least one probe of it."""
        loss = min(self._context.loss, 0.5)
        looks = math.log(constants.FALSE_END_RISK, loss) if loss > constants.SLIGHT_LOSS else 1
        for _ in range(min(math.ceil(looks) - 1, constants.FEW_TRIES)):
            for view in {view for view, _ in self._open.values()}:
                view.doubt_all()
            await self._sweep()
        await self._sweep()
        # The others' ends may have changed the reading of a loop.
        for prefix, (view, trace) in list(self._open.items()):
            if view.is_a_guess(trace):
                self._save(prefix, End(Ending.INCONCLUSIVE, None, 0, view.vantage), 0)
            else:
                self._note(view, trace)

    async def _sweep(self) -> None:
        while doubtful := await self._doubtful(widely=False) or await self._doubtful(widely=True):
            self._context.random.shuffle(doubtful)
            await self._prober.sleep(constants.REFILL_S)
            await self._prober.tasks.each(doubtful, self._revisit, constants.REVIEWED_AT_ONCE)

    async def _doubtful(self, *, widely: bool) -> list[int]:
        async def sift(first: int) -> list[int]:
            part = ends[first : first + SIFTED_AT_ONCE]
            return [p for p, (view, trace) in part if view.is_in_doubt(trace, widely=widely)]

        ends = list(self._open.items())
        parts = await self._prober.tasks.gather(map(sift, range(0, len(ends), SIFTED_AT_ONCE)))
        return [prefix for part in parts for prefix in part]

    async def _revisit(self, prefix: int) -> None:
        (view, trace), first = self._open[prefix], None
        with suppress(Unsent, Unheard):
            if await view.ask_again(trace):
                return
            if trace.refusal:  # it may have taken the token that another path's refusal needed
                self._views.doubt_ends_near(view, distance(trace.refusal))
            await view.finish(trace)
            first = Opinion.of(view, trace)
        await self._survey(prefix, first)

    async def _survey(
        self, prefix: int, first: Opinion | None = None, *, is_canvass: bool = False
    ) -> None:
        self._open.pop(prefix, None)
        guesses = self._further.get(prefix) or self._hint(prefix), self._between_neighbours
        inquiry = Inquiry(self._context, self._views, self._precedents, prefix, *guesses)
        glimpse = self._context.glimpses.pop(prefix, None)
        if saved := self._suspects.pop(prefix, glimpse):
            verdict = await inquiry.resume(saved, is_confirmed=saved is not glimpse)
        else:
            verdict = await (inquiry.canvass() if is_canvass else inquiry.run(first))
        if isinstance(verdict, Opinion):
            self._context.routed[self._prefixes[0]] = prefix
            self._stops.take(prefix, verdict.end, is_certain=verdict.is_certain)
            self._conclude(verdict.view, verdict.trace)
        else:
            self._save(prefix, verdict, 0)

    def _between_neighbours(self, prefix: int, vantage: int) -> End | None:
        """A prefix between two with one last hop often has it too."""
        place, router = bisect(self._in_order, prefix), self._context.router
        if not 0 < place < len(self._in_order):
            return None
        a, b = self._announced[self._in_order[place - 1]], self._announced[self._in_order[place]]
        if not (a.last_hop and b.last_hop and a.vantage == b.vantage == vantage):
            return None
        return (a if a.hop > b.hop else b) if router(a.last_hop) == router(b.last_hop) else None

    def _conclude(self, view: View, trace: Trace) -> None:
        prefix, end, flow = trace.flow.prefix, view.end_of(trace), trace.flow
        assert end.last_hop
        self._open.pop(prefix, None)
        if trace.turn or trace.is_open():
            self._open[prefix] = view, trace
        # The prober books a retry by the router before it, and compares it with the last result.
        if not trace.turn:
            flow.results = {hop: r for hop, r in flow.results.items() if 0 <= hop - trace.top <= 1}
        is_strained = view.record(trace, end.last_hop, end.hop).is_strained
        is_unsure = not is_plain(trace) or view.is_a_guess(trace)
        is_unsure |= bool(trace.turn and view.silent_hops(trace))
        if is_unsure or (is_strained and trace.is_open() and not trace.is_at_host()):
            return  # until the review, or a successor or a cancel would take it for settled
        self._note(view, trace)
        if not trace.turn and trace.names_router(end.last_hop):
            count = self._behind[end.last_hop] = self._behind[end.last_hop] + 1
            if count in _TWINS_AT:
                for _ in range(constants.FEW_TRIES):
                    self._twins.start(self._find_twin(view, prefix, end))

    async def _find_twin(self, view: View, prefix: int, end: End) -> None:
        """Tie a busy last hop's addresses together early, since they share one budget."""
        assert end.last_hop
        trace = view.asker.new_trace(prefix, roam=True)
        with suppress(Unsent, Unheard):
            await view.asker.ask(trace, [end.hop], "twin", (end.last_hop, end.hop))
            other, router = trace.routers.get(end.hop), self._context.router
            if other is None or router(other) == router(end.last_hop):
                return
            await view.finish(trace)
            other = view.end_of(trace).last_hop
            if other and trace.names_router(other) and router(other) != router(end.last_hop):
                self._prober.note("siblings", end.last_hop, other, True)

    def _note(self, view: View, trace: Trace) -> None:
        code = trace.refusal.code if trace.refusal else 0
        self._save(trace.flow.prefix, view.end_of(trace), code)

    def _save(self, prefix: int, end: End, code: int) -> None:
        if self._unsettled:
            self._prober.note("settled", self._unsettled, False)
            self._unsettled = []
        if self._noted.get(prefix) != end:
            self._context.ended.add(prefix)
            self._noted[prefix] = end
            self._prober.note("ends", prefix, end.ending, code, end.vantage, end.hop, end.last_hop)
            self._announce(prefix, end)

    def _announce(self, prefix: int, end: End) -> None:
        if prefix not in self._announced:
            insort(self._in_order, prefix)
        if self._announced.get(prefix) != end:
            self._announced[prefix] = end
            self._on_end(prefix, end)
