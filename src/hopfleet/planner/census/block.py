"""One block's prefixes, traced from one vantage for as long as it serves.

Each prefix goes its own way: it is traced, its end is handed on at once, and an outage later that
end is looked at again. Witnesses are asked meanwhile. What falls is traced again, and nothing else.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group, Task, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.census.asker import Context, Unheard
from hopfleet.planner.census.inheritance import Inheritance
from hopfleet.planner.census.inquiry import Inquiry, Precedents
from hopfleet.planner.census.ledger import Ledger
from hopfleet.planner.census.opinions import Opinion
from hopfleet.planner.census.pool import Pool
from hopfleet.planner.census.repeats import Repeat
from hopfleet.planner.census.stops import Case, Stops
from hopfleet.planner.census.trace import End, Trace, distance
from hopfleet.planner.census.view import View
from hopfleet.planner.census.views import Views
from hopfleet.planner.probing import Unsent
from hopfleet.topology import outages
from hopfleet.topology.ends import Verdict
from hopfleet.topology.loops import is_plain

SIFTED_AT_ONCE = 300  # ends, some 5 ms of work; a shard that stalls misses its slots
_TWINS_AT = {constants.RECHECK_GROWTH**power for power in (1, 2, 3)}  # prefixes behind an address
_MAY_PASS = Ending.INCONCLUSIVE, Ending.NO_REPLY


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
        self._rank, self._hint = rank, hint
        self._views = Views(context, prefixes, rank)
        allowance = Allowance(self._prober, len(prefixes))
        self._no_precedents = partial(Precedents, context, self._views, allowance, self._recall)
        self._precedents = self._no_precedents()
        self._stops = Stops(context, self._views, allowance)
        self._ledger = Ledger(context, on_end)
        self._work = Group(self._prober.tasks)  # all that follows a prefix's first end
        self._looking = Turnstile(self._prober.tasks, constants.WIDEST_WINDOW)
        self._open: dict[int, tuple[View, Trace]] = {}  # ends that later replies may revise
        self._looks: dict[int, Task[None]] = {}  # past those, one at a time
        self._young: dict[int, Repeat] = {}  # ends that have not yet outlasted an outage
        self._former: defaultdict[int, list[Repeat]] = defaultdict(list)  # given up while young
        self._changes: Counter[int] = Counter()
        self._pools: defaultdict[Address, Pool] = defaultdict(lambda: Pool(context.random))
        self._failed: dict[int, float] = {}  # when no vantage found an end
        self._retried: set[int] = set()  # after that
        self._tracing: set[int] = set()
        self._traced = self._most = 0  # inquiries that are over, and when all but a few first are
        self._suspects: dict[int, End] = {}  # a predecessor's, which need another trace
        self._glimpses: dict[int, End] = {}  # and those that need a second opinion
        self._further: dict[int, End | None] = {}  # what a witness found past a prefix's stop
        self._behind: Counter[Address] = Counter()

    async def run(self, inherited: Inheritance, on_traced: Callable[[], None]) -> None:
        prefixes = [prefix for prefix in self._prefixes if not self._inherit(prefix, inherited)]
        self._ledger.begin(prefixes)
        if not (most := math.ceil((1 - constants.STRAGGLERS) * len(prefixes))):
            self._stops.top_up()
        self._most = most
        self._context.random.shuffle(prefixes)  # so that each last hop has work from the start
        await self._survey_all(prefixes)
        self._call_witnesses()
        self._work.start(self._retry_failures())
        await self._review()
        on_traced()
        traced = -1
        while traced < self._traced:  # each new end may call for all of this again
            await self._work.finish()
            traced = self._traced
            self._call_witnesses()
            self._work.start(self._retry_failures())
            await self._review()
            await self._work.finish()
        for view, trace in self._open.values():
            if view.is_a_guess(trace):
                self._ledger.save(trace.flow.prefix, view.verdict(trace))
        self._prober.note("settled", self._prefixes, True)

    def _inherit(self, prefix: int, inherited: Inheritance) -> bool:
        """Take over what is known of a prefix. Whether that is its end."""
        end, repeat = inherited.ends.get(prefix), inherited.repeats.get(prefix)
        is_unsure = prefix in inherited.unsure
        if glimpse := inherited.glimpses.get(prefix):
            self._glimpses[prefix] = glimpse
        inherited.forget(prefix)
        if end and is_unsure and prefix in inherited.suspects:
            self._suspects[prefix], end = end, None
        if end is None:
            if repeat:
                self._former[prefix].append(repeat)
            return False
        self._ledger.take_over(prefix, end)
        if not is_unsure:
            return True
        self._stops.take(prefix, end)
        if end.ending in _MAY_PASS:
            self._failed[prefix] = -math.inf
        if repeat and repeat.since is not None and (repeat.ending, repeat.last_hop) == end[:2]:
            self._await_outage(prefix, end.vantage, repeat)
        if prefix in inherited.may_be_refused or (
            prefix in self._young and end.ending is Ending.DARK
        ):
            self._adopt(prefix, end)
        return True

    def _adopt(self, prefix: int, end: End) -> None:
        if view := self._views.of(end.vantage):
            trace = view.asker.new_trace(prefix)
            trace.looked_past = trace.awaited = end.hop
            view.adopt(trace, end)
            self._open[prefix] = view, trace

    def _call_witnesses(self) -> bool:
        """For the last hops that have new ends. Whether there are any."""
        for case in (cases := self._stops.due()):
            self._work.start(self._pass_stop(case))
        return bool(cases)

    async def _pass_stop(self, case: Case) -> None:
        """Trace again from a vantage that gets further. Most may be stopped there once more."""
        if stopped := await self._stops.find(case):
            self._precedents = self._no_precedents()
            self._further |= stopped
            await self._survey_all(sorted(stopped))
            self._call_witnesses()

    def _recall(self, prefixes: list[int]) -> None:
        if prefixes:
            self._work.start(self._survey_all(prefixes))

    async def _retry_failures(self) -> None:
        """Dead space looks like an outage, until that ends. In a block without any last hop, a few
        prefixes speak for all."""
        failed, self._failed = self._failed, {}
        if not failed:
            return
        self._retried.update(failed)
        await self._prober.until(outages.due(max(failed.values())))
        self._views.forget()
        self._precedents = self._no_precedents()
        few = list(failed)[:: math.ceil(len(failed) / constants.FEW_TRIES)]
        await self._prober.tasks.gather(self._survey(p, is_canvass=p == few[0]) for p in few)
        ends = self._ledger.ends
        if any(end.last_hop for end in ends.values()):
            await self._survey_all([prefix for prefix in failed if not ends[prefix].last_hop])

    def _await_outage(self, prefix: int, vantage: int, repeat: Repeat) -> None:
        self._young[prefix] = repeat
        self._work.start(self._look_again(prefix, vantage, repeat))

    async def _look_again(self, prefix: int, vantage: int, repeat: Repeat) -> None:
        assert repeat.since is not None
        await self._prober.until(outages.due(repeat.since))
        self._call_witnesses()
        await self._looking.enter(0)
        is_same = self._young.get(prefix) is repeat and await self._repeat(prefix, vantage, repeat)
        if self._young.get(prefix) is repeat:
            if not is_same:
                await self._withdraw(prefix, repeat)
            elif prefix in self._open:
                await self._revisit(prefix, is_late=True)
        self._looking.leave()
        if self._young.get(prefix) is repeat:
            del self._young[prefix]
            repeat.since = None
            self._prober.note("repeats", prefix, *repeat.row())

    async def _withdraw(self, prefix: int, old: Repeat) -> None:
        """Trace it again. If it now ends otherwise, none of its earlier results counts."""
        last_id, router = self._context.last_id, self._context.router
        self._changes[prefix] += 1
        await self._survey(prefix)
        new = self._young.get(prefix) or self._ledger.ends.get(prefix)
        if (
            new
            and new.last_hop
            and (new.ending, router(new.last_hop)) != (old.ending, router(old.last_hop))
        ):
            self._prober.note("outdated", prefix, last_id)

    async def _repeat(self, prefix: int, vantage: int, repeat: Repeat) -> bool:
        """Whether the answer comes again. Each silent end is asked past its router in any case,
        for no reply. That this router is still on the way, others can show."""
        view, pool = self._views.of(vantage), self._pools[repeat.last_hop]
        if repeat.is_silence and pool.spares(prefix):
            return True
        with suppress(Unsent, Unheard):
            if view and await view.meets_again(prefix, repeat):
                pool.agree()
                return True
        return False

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
        while doubtful := await self._doubtful(widely=False) or await self._doubtful(widely=True):
            self._context.random.shuffle(doubtful)
            await self._prober.sleep(constants.REFILL_S)
            most = min(len(doubtful), constants.WIDEST_WINDOW)
            await self._prober.tasks.each(doubtful, self._revisit, most)
        # The others' ends may have changed the reading of a loop.
        for prefix, (view, trace) in self._at_rest(self._open):
            if not view.is_a_guess(trace):
                self._ledger.save(prefix, view.verdict(trace))

    def _at_rest(self, prefixes: Iterable[int]) -> list[tuple[int, tuple[View, Trace]]]:
        """Their open ends, but for those that are being looked at."""
        return [(p, self._open[p]) for p in prefixes if p in self._open and p not in self._looks]

    async def _doubtful(self, *, widely: bool) -> list[int]:
        async def sift(first: int) -> list[int]:
            part = self._at_rest(ends[first : first + SIFTED_AT_ONCE])
            return [p for p, (view, trace) in part if view.is_in_doubt(trace, widely=widely)]

        young, saved = self._young, self._ledger.ends  # the young ones have a look to come
        ends = [p for p in self._open if p not in young or p not in saved]
        parts = await self._prober.tasks.gather(map(sift, range(0, len(ends), SIFTED_AT_ONCE)))
        return [prefix for part in parts for prefix in part]

    async def _revisit(self, prefix: int, *, is_late: bool = False) -> None:
        while (look := self._looks.get(prefix)) and not look.done:
            await look
        if opened := self._open.get(prefix):
            look = self._looks[prefix] = self._prober.tasks.spawn(self._ask_again(opened, is_late))
            await look
            if self._looks.get(prefix) is look:
                del self._looks[prefix]

    async def _ask_again(self, opened: tuple[View, Trace], is_late: bool) -> None:
        (view, trace), first = opened, None
        prefix = trace.flow.prefix
        with suppress(Unsent, Unheard):
            if await view.ask_again(trace, is_late=is_late):
                return
            if trace.refusal:  # it may have taken the token that another path's refusal needed
                self._views.doubt_ends_near(view, distance(trace.refusal))
            await view.finish(trace)
            first = Opinion.of(view, trace)
        if self._open.get(prefix) is opened:
            await self._survey(prefix, first)

    async def _survey(
        self, prefix: int, first: Opinion | None = None, *, is_canvass: bool = False
    ) -> None:
        if prefix in self._tracing:
            return
        self._tracing.add(prefix)
        self._open.pop(prefix, None)
        self._stops.drop(prefix)
        if repeat := self._young.pop(prefix, None):
            self._former[prefix].append(repeat)
        began = self._prober.now
        guesses = self._further.get(prefix) or self._hint(prefix), self._ledger.between_neighbours
        inquiry = Inquiry(self._context, self._views, self._precedents, prefix, *guesses)
        glimpse = self._glimpses.pop(prefix, None)
        if saved := self._suspects.pop(prefix, glimpse):
            verdict = await inquiry.resume(saved, is_confirmed=saved is not glimpse)
        else:
            verdict = await (inquiry.canvass() if is_canvass else inquiry.run(first))
        self._tracing.remove(prefix)
        self._traced += 1
        if self._traced == self._most:
            self._stops.top_up()
        if isinstance(verdict, Opinion):
            self._conclude(verdict, began)
        else:
            self._ledger.save(prefix, Verdict(verdict))
            if verdict.ending in _MAY_PASS and prefix not in self._retried:
                self._failed[prefix] = self._prober.now

    def _conclude(self, opinion: Opinion, began: float) -> None:
        view, trace, end, _ = opinion
        prefix, flow = trace.flow.prefix, trace.flow
        if not self._may_last(opinion, began):
            return self._ledger.save(
                prefix, Verdict(End(Ending.INCONCLUSIVE, None, 0, view.vantage))
            )
        self._context.routed[self._prefixes[0]] = prefix
        self._stops.take(prefix, end, is_certain=opinion.is_certain)
        if trace.turn or trace.is_open():
            self._open[prefix] = view, trace
        # The prober books a retry by the router before it, and compares it with the last result.
        if not trace.turn:
            flow.results = {hop: r for hop, r in flow.results.items() if 0 <= hop - trace.top <= 1}
        is_unsure = not is_plain(trace) or view.is_a_guess(trace)
        is_unsure |= bool(trace.turn and view.silent_hops(trace))
        if is_unsure or (opinion.record.is_strained and trace.is_open() and not trace.is_at_host()):
            return  # until the review, or a successor or a cancel would take it for settled
        self._ledger.save(prefix, view.verdict(trace))
        if not trace.turn and trace.names_router(opinion.address):
            self._behind[opinion.address] += 1
            if self._behind[opinion.address] in _TWINS_AT:
                for _ in range(constants.FEW_TRIES):
                    self._work.start(self._find_twin(view, prefix, end))

    def _may_last(self, opinion: Opinion, began: float) -> bool:
        """Have an end looked at again, unless it was found an outage ago too. False if the prefix
        keeps ending anew."""
        prefix, router = opinion.trace.flow.prefix, self._context.router
        repeat = Repeat.of(opinion.trace, opinion.end, self._prober.now)
        if opinion.end.ending is Ending.REACHED and opinion.trace.is_at_host():
            repeat.since = None  # it rests on answers alone
        for old in (former := self._former.get(prefix, [])):
            if router(old.last_hop) != router(repeat.last_hop):
                self._recall(self._pools[old.last_hop].dissolve())
            elif old.ending is repeat.ending and repeat.since is not None:
                has_lasted = old.since is None or outages.has_lasted(old.since, began)
                repeat.since = None if has_lasted else old.since
        if repeat.since is not None:
            if self._changes[prefix] > constants.FEW_TRIES:
                return False
            self._await_outage(prefix, opinion.view.vantage, repeat)
        if former or repeat.since is not None:
            self._prober.note("repeats", prefix, *repeat.row())
        return True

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
