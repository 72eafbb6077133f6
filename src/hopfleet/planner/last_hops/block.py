"""One block's prefixes, traced from one vantage for as long as it serves.

Each prefix goes its own way: it is traced, its end is handed on at once, and an outage later that
end is looked at again. Witnesses are asked meanwhile. What falls is traced again, and nothing else.
"""

import math
from collections import Counter
from collections.abc import Callable, Container, Sequence
from contextlib import suppress

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Group
from hopfleet.evidence import outages
from hopfleet.evidence.ends import Basis, End, Verdict
from hopfleet.evidence.loops import is_plain
from hopfleet.evidence.trace import distance
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.block_ends import BlockEnds
from hopfleet.planner.last_hops.cohorts import Cohorts
from hopfleet.planner.last_hops.descents import Descents
from hopfleet.planner.last_hops.followers import Followers, Model, Rival
from hopfleet.planner.last_hops.inheritance import Inheritance
from hopfleet.planner.last_hops.inquiry import Begun, Inquiry, Precedents
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.review import Review
from hopfleet.planner.last_hops.second_looks import SecondLooks
from hopfleet.planner.last_hops.second_opinions import SecondOpinions
from hopfleet.planner.last_hops.stops import Case, Stops
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.probing import Unsent

_TWINS_AT = {constants.RECHECK_GROWTH**power for power in (1, 2, 3)}  # prefixes behind an address
_MAY_PASS = Ending.INCONCLUSIVE, Ending.NO_REPLY


class Block:
    def __init__(
        self,
        context: Context,
        descents: Descents,
        prefixes: list[int],
        rank: int,
        on_end: Callable[[int, End], None],
        on_traced: Callable[[], None],
    ) -> None:
        self._context, self._prober, self._prefixes = context, context.prober, prefixes
        self._on_traced = on_traced
        self._descents, self._views = descents, Views(context, prefixes, rank)
        allowance = Allowance(self._prober, len(prefixes))
        self.precedents = Precedents(self._context, self._views)
        self.second_opinions = SecondOpinions(context, self._views)
        self._saved = BlockEnds(context, on_end)
        self._work = Group(self._prober.tasks)  # all that follows a prefix's first end
        self._second_looks = SecondLooks(context, self._views, self._work, self)
        self._followers = Followers(
            context, descents, prefixes, self._work, self._second_looks, self
        )
        self._review = Review(context, self.trace, self._followers.release_doubtful)
        self._stops = Stops(context, self._views, allowance, self._second_looks.take_dissent)
        self._failed: dict[int, float] = {}  # when no vantage found an end
        self._rejected: dict[int, list[Opinion]] = {}  # and what they had found instead
        self._retried: set[int] = set()  # after that
        self._present = set(range(len(context.job.vantages)))  # at all of those retries
        self._tracing: set[int] = set()
        self._untraced: set[int] = set()  # that have had no inquiry yet
        self._inquiries = 0  # that are over
        self._suspects: dict[int, End] = {}  # a predecessor's, which need another trace
        self._glimpses: dict[int, End] = {}  # and those that need a second opinion
        self._further: dict[int, End | None] = {}  # what a witness found past a prefix's stop
        self._stirred = Future[None]()  # by an end, once only loops are left
        self._behind: Counter[Address] = Counter()

    async def find(self, inherited: Inheritance) -> None:
        """Until each prefix has an end."""
        prefixes = [prefix for prefix in self._prefixes if not self._inherit(prefix, inherited)]
        self._saved.begin(prefixes)
        self._untraced.update(prefixes)
        self._context.random.shuffle(prefixes)  # so that each last hop has work from the start
        if last := self._context.last:  # trees wait for their leaders, and loops take longest
            prefixes.sort(key=lambda prefix: (last.standing(prefix), not last.loops(prefix)))
        resumed = self._suspects.keys() | self._glimpses
        rest = [prefix for prefix in prefixes if prefix not in resumed]
        cohorts = Cohorts(self._context, self._descents, self._views, self, rest)
        tasks = self._prober.tasks
        tracing = tasks.spawn(tasks.gather([self._trace_all(sorted(resumed)), cohorts.run()]))
        tasks.after(tracing, self._stir)
        await self._stirred  # nothing waits for the loops
        self._stops.top_up()
        while self._stirred.done:
            self._stirred = Future()
            self._call_witnesses()
            await self._sweep(self._saved.ends)
            if not tracing.done:
                await self._stirred
        self._work.start(cohorts.ask_spared())
        self._on_traced()

    def _stir(self) -> None:
        self._prober.tasks.resolve(self._stirred, None)

    async def settle(self) -> None:
        """Until none can be revised any more."""
        inquiries = -1
        while inquiries < self._inquiries:  # each new end may call for all of this again
            while inquiries < self._inquiries:
                inquiries = self._inquiries
                self._call_witnesses()
                self._work.start(self._retry_failures())
                await self._work.finish()
            self._views.fall_quiet()
            await self._sweep(self._second_looks.young)
        for view, trace in self._review.open.values():
            if view.is_a_guess(trace):
                self._saved.save(trace.flow.prefix, view.verdict(trace))
        if failed := {
            p: end
            for p in sorted(self._retried)
            if (end := self._saved.ends[p]).ending in _MAY_PASS
        }:
            self._context.await_others(failed, self._present)
        self._prober.note("settled", self._prefixes, True)
        # These lead back here, and a shard collects no cycles.
        del self._review, self._second_looks, self._stops, self._followers
        self._views.forget()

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
            self._second_looks.give_up(prefix, repeat)
            return False
        self._saved.take_over(prefix, end)
        if not is_unsure:
            return True
        self._stops.take(prefix, end)
        if end.ending in _MAY_PASS:
            self._failed[prefix] = -math.inf
        if repeat and repeat.since is not None and (repeat.ending, repeat.last_hop) == end[:2]:
            self._second_looks.start(prefix, end.vantage, repeat)
        is_young = prefix in self._second_looks.young
        if end.ending is Ending.DARK and (is_young or prefix in inherited.may_be_refused):
            self._adopt(prefix, end)
        return True

    def _adopt(self, prefix: int, end: End) -> None:
        if view := self._views.of(end.vantage):
            trace = view.asker.new_trace(prefix)
            trace.looked_past = trace.awaited = end.hop
            view.adopt(trace, end)
            self._review.open[prefix] = view, trace

    def _call_witnesses(self) -> None:
        for case in self._stops.due():
            self._work.start(self._pass_stop(case))

    async def _pass_stop(self, case: Case) -> None:
        """Trace again from a vantage that gets further."""
        if stopped := await self._stops.find(case):
            for stop in filter(None, {end.last_hop for end in case.ends.values()}):
                self.precedents.forget(stop)
            self._further |= stopped
            self.recall(sorted(stopped))
        self._call_witnesses()

    def recall(self, prefixes: list[int]) -> None:
        async def work() -> None:
            await self._trace_all(prefixes)
            self._call_witnesses()

        if prefixes:
            self._work.start(work())

    async def _retry_failures(self) -> None:
        """Dead space looks like an outage, until that ends. In a block without any last hop, a few
        prefixes speak for all."""
        failed, self._failed = self._failed, {}
        if not failed:
            return
        self._retried.update(failed)
        await self._prober.until(outages.due(max(failed.values())))
        self._present.intersection_update(self._context.vantages.hearing())
        self._views.forget()
        self.precedents = Precedents(self._context, self._views)
        few = list(failed)[:: math.ceil(len(failed) / constants.FEW_PREFIXES)]
        await self._prober.tasks.gather(self.trace(p, is_canvass=p == few[0]) for p in few)
        ends = self._saved.ends
        if any(end.last_hop for end in ends.values()):
            await self._trace_all([prefix for prefix in failed if not ends[prefix].last_hop])

    def retrace(self, prefix: int, begun: Sequence[Begun]) -> None:
        async def work() -> None:
            await self.trace(prefix, begun)

        self._work.start(work())

    def review(self, begun: Begun) -> None:
        self._review.open[begun[1].flow.prefix] = begun

    async def look_past(self, prefix: int) -> None:
        self._call_witnesses()
        await self._review.look(prefix, is_late=True)

    async def _trace_all(self, prefixes: list[int]) -> None:
        await self._prober.tasks.each(
            prefixes, self.trace, min(len(prefixes), constants.WIDEST_WINDOW)
        )

    async def _sweep(self, other_than: Container[int]) -> None:
        review, saved = self._review, self._saved
        await review.sweep(other_than)
        # The others' ends may have changed the reading of a loop.
        due = [prefix for prefix in review.open if prefix not in other_than]
        for prefix, (view, trace) in review.at_rest(due).items():
            if not view.is_a_guess(trace):
                saved.save(prefix, view.verdict(trace))

    async def trace(
        self, prefix: int, begun: Sequence[Begun] = (), *, is_canvass: bool = False
    ) -> Inquiry | None:
        if prefix in self._tracing:
            return None
        for view, trace in begun[:1]:
            # It may have taken the token that another path's refusal needed.
            if trace.refusal and trace.top and prefix not in self._untraced:
                self._views.doubt_ends_near(view, distance(trace.refusal))
        self._tracing.add(prefix)
        self._review.open.pop(prefix, None)
        self._stops.drop(prefix)
        self._second_looks.give_up(prefix, self._followers.drop(prefix))
        guess = (further := self._further.get(prefix)) or self._context.last_end(prefix)
        inquiry = Inquiry(self._context, self._views, self.precedents, prefix, guess, begun)
        inquiry.passer = further and further.vantage
        glimpse = self._glimpses.pop(prefix, None)
        if saved := self._suspects.pop(prefix, glimpse):
            verdict = await inquiry.resume(saved, is_confirmed=saved is not glimpse)
        else:
            verdict = await (inquiry.canvass() if is_canvass else inquiry.run())
        self._tracing.remove(prefix)
        self._inquiries += 1
        self.second_opinions.take_verdict(inquiry.opinions, inquiry.verdict)
        if isinstance(verdict, Opinion):
            if further and any(_has_come_to(each, further) for each in inquiry.opinions):
                self._stops.acquit(verdict.end, further)
            self._conclude(verdict)
            for other in inquiry.opinions:
                if other.end[:2] == verdict.end[:2] and other.view is not verdict.view:
                    self._context.second_ends[prefix] = other.end
            others = inquiry.opinions + self._rejected.pop(prefix, [])
            self._second_looks.take_dissent(others, verdict.end)
        else:
            self._rejected.setdefault(prefix, inquiry.opinions)
            self._saved.save(prefix, Verdict(verdict))
            if verdict.ending in _MAY_PASS and prefix not in self._retried:
                self._failed[prefix] = self._prober.now
        self._count_traced(prefix)
        return inquiry

    def follow(self, prefix: int, model: Model, since: float, rival: Rival | None) -> None:
        """Give a prefix the end of another, whose probes have drawn the same replies."""
        view, trace, end, _ = model.opinion
        view.learn(trace)
        self._followers.add(prefix, model, since, rival)
        self.second_opinions.take_host(prefix, end, trace.gap)
        self._stops.take(prefix, end, trace.gap, is_certain=model.verdict.basis is Basis.QUOTED)
        self._save(view, prefix, model.verdict)
        self._count_traced(prefix)

    def _count_traced(self, prefix: int) -> None:
        if prefix in self._untraced:
            self._untraced.remove(prefix)
            if len(self._untraced) < constants.STRAGGLERS * len(self._prefixes):
                self._stops.top_up()
                self._call_witnesses()
            if self._untraced <= self._context.looping:
                self._on_traced()
                self._stir()

    def _conclude(self, opinion: Opinion) -> None:
        view, trace, end, _ = opinion
        prefix, flow = trace.flow.prefix, trace.flow
        if not self._second_looks.take(opinion):
            return self._saved.save(
                prefix, Verdict(End(Ending.INCONCLUSIVE, None, 0, view.vantage))
            )
        self._context.routed[self._prefixes[0]] = prefix
        self.second_opinions.take_host(prefix, end, trace.gap)
        self._stops.take(prefix, end, trace.gap, is_certain=opinion.is_certain)
        if trace.turn or trace.is_open():
            self._review.open[prefix] = view, trace
        # The prober books a retry by the router before it, and compares it with the last result.
        if not trace.turn:
            flow.results = {hop: r for hop, r in flow.results.items() if 0 <= hop - trace.top <= 1}
        is_unsure = not is_plain(trace) or view.is_a_guess(trace)
        is_unsure |= bool(trace.turn and view.silent_hops(trace))
        if is_unsure or (opinion.record.is_strained and trace.is_open() and not trace.is_at_host()):
            return  # until the review, or a successor or a cancel would take it for settled
        self._save(view, prefix, view.verdict(trace))

    def _save(self, view: View, prefix: int, verdict: Verdict) -> None:
        self._saved.save(prefix, verdict)
        ending, address, _, _ = end = verdict.end
        if address and ending is not Ending.LOOP and is_identity(address):
            self._behind[address] += 1
            if self._behind[address] in _TWINS_AT:
                for _ in range(constants.FLOW_TRIES):
                    self._work.start(self._find_twin(view, prefix, end))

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


def _has_come_to(opinion: Opinion, end: End) -> bool:
    """To a witness's end. That looks dark where a loop has a silent router, in whichever turn."""
    trace, is_own = opinion.trace, opinion.end.vantage == end.vantage
    is_round = is_own and trace.turn is not None and end.last_hop in trace.routers.values()
    return opinion.end == end or is_round
