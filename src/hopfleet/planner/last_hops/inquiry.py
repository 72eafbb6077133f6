"""Asking vantages about one prefix, until its end is more than one of them says."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import combinations, takewhile
from typing import TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.opinions import Jury, Opinion
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.view import Shunned, View
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.last_hops.ways_in import WaysIn
from hopfleet.planner.probing import Unsent

Begun: TypeAlias = tuple[View, Trace]


class Precedents:
    """What a block's inquiries have found. All is keyed by the last hop of a first opinion."""

    def __init__(self, context: Context, views: Views) -> None:
        self.jury = Jury(context.router, views.stops)
        self.counterparts: dict[tuple[Address, int], End] = {}  # as another vantage saw it
        self.rivals: dict[Address, int] = {}  # the vantage that had the best other opinion
        # With a second opinion's last hop: that of the winner, once a third was heard.
        self.disputes: dict[tuple[Address, Address], Future[Address | None]] = {}

    def forget(self, stop: Address) -> None:
        """All that may have favoured a last hop which has proved to be a stop."""
        self.jury.networks.discard(stop[: constants.NETWORK_BYTES])
        self.rivals.pop(stop, None)
        self.disputes = {pair: it for pair, it in self.disputes.items() if stop not in pair}


class Inquiry:
    """`last` is the prefix's end in the last map or for a witness. It says only where to begin.
    The traces that are `begun` are heard first."""

    def __init__(
        self,
        context: Context,
        views: Views,
        precedents: Precedents,
        prefix: int,
        last: End | None,
        begun: Sequence[Begun] = (),
    ) -> None:
        self._context, self._views, self._prefix = context, views, prefix
        self._precedents, self._jury = precedents, precedents.jury
        self._last = last
        self._begun = list(takewhile(lambda it: it[0].vantage not in context.vantages.slow, begun))
        self._tried: list[int] = []
        self._failure = Ending.NO_VANTAGE
        self.opinions: list[Opinion] = []
        self.verdict: Opinion | None = None
        self.passer: int | None = None  # a witness that has got further than an earlier verdict

    async def run(self) -> Opinion | End:
        """The opinion that holds, or an end that says why none does."""
        if first := await self._hear(None):
            self._failure = Ending.INCONCLUSIVE
            self.verdict = verdict = first if first.is_certain else await self._confirm(first)
            await self._judge(first, verdict)
            if verdict:
                self._views.vouch(verdict.view)
                verdict.trace.is_refused_elsewhere = any(
                    each.trace.refusal for each in self.opinions
                )
                ways_in = WaysIn(self._context, self._views, self._trace_flow)
                clearest = await ways_in.clearest(verdict, self.opinions)
                if clearest.trace.turn:
                    self._context.looped[clearest.address] |= clearest.trace.looped
                return clearest
        return End(self._failure, None, 0, self._tried[0] if self._tried else 0)

    async def _judge(self, first: Opinion, verdict: Opinion | None) -> None:
        """Put on its router's record what other vantages have said of the first opinion."""
        record, is_usual = first.record, self._jury.is_usual
        if first.trace.turn:  # which says nothing of the prefixes that do not loop
            is_tied = verdict and verdict.trace.turn and verdict.network == first.network
            is_sound = verdict and is_usual(first, verdict) and first.trace.way_back.is_sure
            if verdict is first or (is_tied and is_sound and not await self._views.is_blind(first)):
                near = (each for each in self.opinions if each.network == first.network)
                self._context.looped[first.address].update(*(each.trace.looped for each in near))
            return
        if not verdict or (
            verdict.address != first.address
            and (not is_usual(first, verdict) or await self._views.is_blind(first))
        ):
            record.is_refuted = True

    async def canvass(self) -> Opinion | End:
        """Like `run`, but it goes on to further vantages while all are stopped on their way."""
        verdict = await self.run()
        while isinstance(verdict, End) and verdict.ending is Ending.INCONCLUSIVE:
            most, views = constants.MOST_OPINIONS, self._views
            if len(self._tried) >= most or not (view := views.best(self._tried, None)):
                break
            self._tried.append(view.vantage)
            if await views.gets_out(view, self._prefix):
                self._tried, self._last = [], None
                return await self.run()
        return verdict

    async def resume(self, saved: End, *, is_confirmed: bool) -> Opinion | End:
        """A predecessor's end has had its long look, and perhaps its second opinion."""
        if view := self._views.of(saved.vantage):
            trace = view.asker.new_trace(self._prefix)
            trace.looked_past = trace.awaited = saved.hop
            if not is_confirmed:
                view.adopt(trace, saved)
                self._begun.append((view, trace))
                return await self.run()
            with suppress(Unsent, Unheard):
                await view.approach(trace, saved)
                await view.finish(trace)
                if (opinion := Opinion.of(view, trace)) and opinion.end == saved:
                    return opinion
        return await self.run()

    async def _confirm(self, first: Opinion) -> Opinion | None:
        jury, disputes, end = self._jury, self._precedents.disputes, first.end
        if end.ending is Ending.LOOP and await self._loops_alike(first):
            return first
        if end.ending is Ending.DARK:
            row = self._prefix, end.ending, end.vantage, end.hop, end.last_hop
            self._context.prober.note("glimpses", *row)
        if not (second := await self._hear(first)):
            is_alone = len(self._context.job.vantages) == 1 and not first.trace.is_rewritten()
            return first if is_alone else await self._decide([first])
        if jury.agree(first, second) and not (first.is_odd or first.address in self._views.stops):
            jury.networks.add(first.network)
            self._views.vouch(second.view)
            return first
        if not jury.is_usual(first, second):
            return await self._argue(first, second)
        if (pair := (first.address, second.address)) not in disputes:
            if first.trace.turn or second.trace.turn:  # too slow for others to wait for
                return await self._argue(first, second)
            disputes[pair] = Future()
            verdict = await self._argue(first, second)
            self._context.prober.tasks.resolve(disputes[pair], verdict.address if verdict else None)
            return verdict
        winner = await disputes[pair]
        if winner == first.address:
            if jury.agree(first, second) or not await self._views.is_blind(second):
                return first
        elif winner == second.address:
            finished = await self._finish(first, second)
            if finished and finished.address == winner:
                return finished
            return await self._argue(first, finished)
        return await self._argue(first, second)

    async def _loops_alike(self, first: Opinion) -> bool:
        """Whether a second vantage goes round in a loop that has been read, which takes a probe or
        two. If not, it is heard in full."""
        views, address = self._views, first.address
        self._context.looped[address] |= first.trace.looped
        if first.is_odd or address in views.stops or first.record.is_refuted or self._begun:
            return False
        if not (view := views.next(self._tried, self._precedents.rivals.get(address))):
            return False
        other = self._likely_end(view, first) or first.end
        return await view.goes_round(self._prefix, address, max(other.hop, view.first_hop))

    async def _argue(self, first: Opinion, second: Opinion | None) -> Opinion | None:
        """Only an opinion that would win needs a long look, or all do if none would."""
        others = list(filter(None, [second, await self._hear(first)]))
        while True:
            verdict = await self._decide([first, *others])
            due = [each for each in others if each.is_brief and verdict in (each, None)]
            if not due:
                break
            finished = await self._context.prober.tasks.gather(self._finish(first, e) for e in due)
            others = [*filter(None, finished), *(each for each in others if each not in due)]
        if verdict and others:
            rival = verdict if verdict is not first else await self._best_witness(others)
            self._precedents.rivals[first.address] = rival.view.vantage
        return verdict

    async def _finish(self, first: Opinion, other: Opinion | None) -> Opinion | None:
        """Make a brief opinion whole, or else the next vantage's."""
        while other and other.is_brief:
            view, trace, _, _ = other
            try:
                await view.finish(trace)
            except (Unsent, Unheard) as error:
                self.opinions.remove(other)
                if isinstance(error, Shunned) or view.vantage not in self._context.prober.alive:
                    self._tried.remove(view.vantage)
                other = await self._hear(first)
            else:
                finished = Opinion(view, trace, view.end_of(trace), False)
                self.opinions[self.opinions.index(other)] = other = finished
                self._precedents.counterparts[first.address, view.vantage] = other.end
        return other

    async def _best_witness(self, opinions: list[Opinion]) -> Opinion:
        return self._jury.best(await self._sound(opinions) or opinions)

    async def _sound(self, opinions: list[Opinion]) -> list[Opinion]:
        are_blind = await self._context.prober.tasks.gather(map(self._views.is_blind, opinions))
        return [each for each, is_blind in zip(opinions, are_blind, strict=True) if not is_blind]

    async def _decide(self, opinions: list[Opinion]) -> Opinion | None:
        jury, views, tasks = self._jury, self._views, self._context.prober.tasks
        first, *others = opinions
        if others and all(jury.agree(first, each) for each in others):
            return first
        sound = await self._sound(opinions)
        if not sound:
            return await self._decide_among_blind(opinions)
        if len(sound) > 1:
            await tasks.gather(map(self._look_back, sound))
        verdict = jury.best(sound, self.passer)
        for each in opinions:
            if each not in sound and each.end.hop < verdict.end.hop:
                views.strike(each.view)
        return verdict

    async def _decide_among_blind(self, opinions: list[Opinion]) -> Opinion | None:
        """A router on everyone's way can be a last hop too, as when all targets lie behind it."""
        views = self._views
        candidates = [each for each in opinions if not each.trace.is_rewritten()]
        if hosts := [each for each in candidates if each.record.seems_at_host]:
            return self._jury.best(hosts)
        pairs = [(a, b) for a in candidates for b in candidates if a is not b]
        if agreed := [a for a, b in pairs if self._jury.may_be_one(a, b)]:
            return agreed[0]
        far = [each for each in candidates if each.end.hop > constants.OWN_HOPS]
        far_ends = [each for each in far if not await views.is_passed(each)]
        if len(far) == 1 and len(opinions) > 1:  # the others were stopped at home
            return next(iter(far_ends), None)
        near = [each for each in candidates if each.end.hop <= constants.OWN_HOPS]

        async def if_one(a: Opinion, b: Opinion) -> Opinion | None:
            are_one = await views.has_address(a, b.address) and await views.has_address(
                b, a.address
            )
            return a if are_one else None

        tests = (if_one(a, b) for a, b in combinations(far_ends + near, 2))
        return next(filter(None, await self._context.prober.tasks.gather(tests)), None)

    async def _look_back(self, opinion: Opinion) -> None:
        """Its path may pass the router at which another's ends."""
        view, trace, end, _ = opinion
        with suppress(Unsent, Unheard):
            await view.look_back(trace, end.hop, constants.SHORT_LOOK)

    async def _hear(self, first: Opinion | None) -> Opinion | None:
        """That of the next vantage that meets a router. It is brief unless it is the first."""
        context, tried, last = self._context, self._tried, self._last
        wanted = self._precedents.rivals.get(first.address) if first else last and last.vantage
        most = constants.OPINIONS * (1 if first else 2)  # silence from a few is no verdict
        while len(tried) < most:
            view, trace = self._begun.pop(0) if self._begun else (None, None)
            if not (view := view or self._views.next(tried, wanted)):
                break
            try:
                opinion = await self._trace(view, first, begun=trace)
            except Shunned:
                self._views.give_back(view)
                continue
            except Unsent:
                if context.flows.address(self._prefix) in context.prober.blocklist:
                    self._failure = Ending.BLOCKED
                    return None
                if view.vantage in context.prober.alive:  # a lost agent says nothing of the prefix
                    tried.append(view.vantage)
                continue
            tried.append(view.vantage)
            if opinion:
                self.opinions.append(opinion)
                return opinion
            if self._failure is Ending.NO_VANTAGE:
                self._failure = Ending.NO_REPLY
        return None

    async def _trace_flow(self, view: View, number: int, is_drawn: bool) -> Opinion | None:
        return await self._trace(view, None, number, is_drawn=is_drawn)

    async def _trace(
        self,
        view: View,
        first: Opinion | None,
        number: int | None = None,
        begun: Trace | None = None,
        *,
        is_drawn: bool = False,
    ) -> Opinion | None:
        """By the steady flow, or that of the `number`. None if no router answers, or the vantage
        stays cut off. A predecessor's flow may stand in for one that `is_drawn` at random."""
        counterparts = self._precedents.counterparts
        for _ in range(constants.FLOW_TRIES):
            trace = begun or view.asker.new_trace(self._prefix)
            if number is not None:
                trace.flow.number, trace.flow.drawn = number, number if is_drawn else None
            trace.twin = first.address if first and trace.names_router(first.address) else None
            try:
                if begun:
                    begun = None
                    await view.approach(trace, None)
                else:
                    await self._approach(view, trace, first, may_move=number is None)
                self._views.count_end(view.end_of(trace))
                if not first:
                    await view.finish(trace)
            except Unheard:
                if number is None and view.vantage in self._context.vantages.slow:
                    raise Shunned from None
                if not await self._context.vantages.recovers(trace.flow):
                    view.widen()  # nothing will be learned here by going slowly
                    break
            else:
                if (opinion := Opinion.of(view, trace, is_brief=bool(first))) and first:
                    counterparts[first.address, view.vantage] = opinion.end
                return opinion
        return None

    async def _approach(
        self, view: View, trace: Trace, first: Opinion | None, *, may_move: bool
    ) -> None:
        hands, is_late = self._views.hands, bool(first and first.trace.is_late())
        was_slow = view.vantage in self._context.vantages.slow
        await view.window.enter(0)
        try:
            is_slowed = not was_slow and view.vantage in self._context.vantages.slow
            if (hands == 1 < self._views.hands or is_slowed) and may_move:  # since it was chosen
                raise Shunned
            await view.approach(trace, self._likely_end(view, first), is_late=is_late)
        finally:
            view.window.leave()

    def _likely_end(self, view: View, first: Opinion | None) -> End | None:
        if first:
            if other := self._precedents.counterparts.get((first.address, view.vantage)):
                return other
            hop = self._context.last_length(view.vantage, self._prefix)
            return first.end._replace(hop=hop) if hop else None
        return self._last if self._last and self._last.vantage == view.vantage else None
