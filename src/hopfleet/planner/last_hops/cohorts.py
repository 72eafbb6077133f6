"""Prefixes whose probes have drawn the same replies share one inquiry.

Each prefix of a block gets a descent from one vantage, and unless its target settles the matter,
from a second. The first prefix with some replies is their *pioneer*, and goes to an inquiry. If
that finds just what the descents showed, its verdict serves the whole *cohort*.
"""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.descents import TICK_S, Descent, Descents, Pace, Sight
from hopfleet.planner.last_hops.followers import Model, Rival
from hopfleet.planner.last_hops.inquiry import Begun, Inquiry, Precedents
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.second_opinions import SecondOpinions
from hopfleet.planner.last_hops.view import Lengths, View
from hopfleet.planner.last_hops.views import Views

SCOUTS = 4  # prefixes that find a block's path length, before the others begin
FAR = 2  # hops past the likely start, for a first probe; most long looks would ask that one anyway
GROWTH = 2  # more descents under way for each that has ended
BORNE_OUT = 4  # ends that one counts for, if it is as far away as in the last map
FIRST_ROOM, MORE_ROOM = 24, 0.5  # for a vantage's probes on the way down, and for each end
QUEUED_S = 20.0  # twice what a descent takes; more at once would only queue longer


class Tracer(Protocol):
    precedents: Precedents
    second_opinions: SecondOpinions

    async def trace(self, prefix: int, begun: Sequence[Begun] = ()) -> Inquiry | None: ...

    def follow(self, prefix: int, model: Model, since: float, rival: Rival | None) -> None: ...


@dataclass(eq=False, slots=True)
class _Cohort:
    number: int
    models: list[Model]  # the first vantage's trace, and any second one's
    waiting: list[int] | None = field(default_factory=list)  # rows, until the pioneer has ended
    winner: Model | None = None  # unless a second opinion is wanted
    is_beaten: bool = False  # by another router, so that a second opinion needs its own long look
    lengths: defaultdict[View, Lengths] = field(default_factory=lambda: defaultdict(Lengths))
    # Of a refusal: the second vantages that have borne it out, and who refused those.
    rivals: dict[View, Rival] = field(default_factory=dict)


class Cohorts:
    """Finds a first end for each of these prefixes. A row is a place among them."""

    def __init__(
        self,
        context: Context,
        descents: Descents,
        views: Views,
        block: Tracer,
        prefixes: list[int],
    ) -> None:
        self._context, self._prober, self._tasks = context, context.prober, context.prober.tasks
        self._descents, self._views, self._block = descents, views, block
        self._prefixes = prefixes
        self._first = np.full(len(prefixes), NONE, np.int32)  # the cohort, by the first vantage
        self._times = np.zeros((len(prefixes), 2))  # of each vantage's last probe
        self._is_spared = np.zeros(len(prefixes), bool)  # its last hop answers no second vantage
        self._cohorts: list[_Cohort] = []
        self._by_sight: dict[Hashable, _Cohort] = {}
        self._known: dict[Hashable, Descent] = {}
        self._paces: defaultdict[View, Pace] = defaultdict(lambda: Pace(FIRST_ROOM))
        self._is_dealt = False
        self._window = Turnstile(self._tasks, constants.FIRST_PREFIXES)
        self._inquiries = Turnstile(self._tasks, constants.WIDEST_WINDOW)
        self._borrowed = 0  # places in the shard's window
        self._left, self._ended = len(prefixes), Future[None]()

    async def run(self) -> None:
        latest = self._prober.now + QUEUED_S
        for row, prefix in enumerate(self._prefixes):
            is_blind = row == SCOUTS and not self._context.last_end(prefix)
            while is_blind and self._views.are_lost and self._prober.now < latest:
                await self._prober.sleep(TICK_S)
            await self._inquiries.enter(1)  # or they would pile up
            self._inquiries.leave()
            await self._window.enter(0)
            if row >= constants.FIRST_PREFIXES:
                await self._context.bulk.enter(row - len(self._prefixes))  # most left goes first
                self._borrowed += 1
            self._begin(row)
        if self._left:
            await self._ended
        self._known.clear()  # they lead back here, and a shard collects no cycles

    async def ask_spared(self) -> None:
        """Give second opinions after all, where their sample has spoken against a router."""

        def address(row: int) -> Address:
            return self._cohorts[int(self._first[row])].models[0].opinion.address

        async def ask(row: int) -> None:
            begun = self._begun(row, self._cohorts[self._first[row]].models)
            await self._block.trace(self._prefixes[row], begun)

        spared = np.flatnonzero(self._is_spared).tolist()
        disputed = await self._block.second_opinions.disputed(set(map(address, spared)))
        rows = [row for row in spared if address(row) in disputed]
        await self._tasks.each(rows, ask, min(len(rows), constants.WIDEST_WINDOW))

    def _begin(self, row: int) -> None:
        last = self._context.last_end(prefix := self._prefixes[row])
        view = self._views.next((), last and last.vantage) if last or row >= SCOUTS else None
        if view is None:
            self._make_room()
            return self._hand_over(row, [])
        last = last if last and last.vantage == view.vantage else None
        far = min((last.hop if last else view.first_hop) + FAR, constants.LONGEST_PATH)
        if (key := (view, last, far)) not in self._known:
            self._known[key] = descent = Descent(view, "far", self._take_first, {far: None})
            if last:
                descent.kind = "far" if last.ending <= Ending.REACHED else "answered"
                descent.guess, descent.is_recalled = (last.last_hop, last.hop), True
            descent.wait_s = constants.DISCOVERY_S  # or a late refusal would be drawn many times
            descent.look, descent.pace = constants.LONG_LOOK, self._paces[view]
        self._times[row, 0] = self._descents.clock
        self._descents.start(self._known[key], row, prefix)

    def _make_room(self) -> None:
        self._window.leave()
        if self._borrowed:
            self._borrowed -= 1
            self._context.bulk.leave()

    def _take_first(self, descent: Descent, row: int, sight: Sight | None, sent: float) -> None:
        has_queued = self._descents.clock - self._times[row, 0] > QUEUED_S
        is_foreseen = descent.is_recalled and sight and sight.top == descent.guess[1]
        weight = BORNE_OUT if is_foreseen else 1
        width = self._window.width + (-0.5 if has_queued else GROWTH * weight)
        self._window.width = min(max(width, constants.FIRST_PREFIXES), constants.BULK_WINDOW)
        self._paces[descent.view].room += MORE_ROOM * weight
        if self._views.hands > 1 and not self._is_dealt:
            for each in self._known.values():
                each.comes_down &= not each.pace
            self._is_dealt, self._known = True, {}
        if not descent.comes_down and sight and not sight.top and sight.sender < 0:
            return self._begin(row)
        self._make_room()
        self._times[row, 0] = sent
        self._sort(descent, row, sight, None)

    def _take_second(self, descent: Descent, row: int, sight: Sight | None, sent: float) -> None:
        first = self._cohorts[self._first[row]]
        [model], lengths = first.models, first.lengths[descent.view]
        if not descent.comes_down and sight and not sight.top:
            if sight.sender == model.sight.sender:
                self._is_spared[row] = True
                return self._end(row, model, 0)
            return self._ask_second(row, first)
        if sight and sight.top:
            lengths.add(sight.top)
        elif not sight:  # as a rule, routers have answered at its first hop and the next
            lengths.add(max(descent.first) + 1)
        self._times[row, 1] = sent
        self._sort(descent, row, sight, first)

    def _sort(self, descent: Descent, row: int, sight: Sight | None, first: _Cohort | None) -> None:
        """Into the cohort of those that have drawn the same replies."""
        view, models = descent.view, first.models if first else []
        if cohort := self._by_sight.get(key := (first, view, descent.look, sight)):
            if not first:
                self._views.count_end(end := cohort.models[0].opinion.end)
                view.learn_length(end.hop)
            return self._join(row, cohort)
        begun, trace = self._begun(row, models), self._descents.trace()
        begun += [(view, trace)] if trace else []
        if not (sight and trace and (opinion := Opinion.of(view, trace.copy(trace.flow.again())))):
            return self._hand_over(row, begun)
        self._by_sight[key] = cohort = _Cohort(len(self._cohorts), [*models, Model(opinion, sight)])
        self._cohorts.append(cohort)
        self._tasks.spawn(self._lead(row, begun, key, is_brief=descent.look < constants.LONG_LOOK))

    async def _lead(self, row: int, begun: list[Begun], key: Hashable, *, is_brief: bool) -> None:
        inquiry, cohort = await self._block.trace(self._prefixes[row], begun), self._by_sight[key]
        models, waiting, cohort.waiting = cohort.models, cohort.waiting or [], None
        found = [opinion.end for opinion in inquiry.opinions] if inquiry else []
        verdict = inquiry.verdict if inquiry else None
        holds = found[: len(models)] == [model.opinion.end for model in models]
        if verdict and holds:
            first = models[0]
            cohort.is_beaten = first.record.is_refuted or verdict.network != first.opinion.network
            fit = models[: len(models) - (is_brief and cohort.is_beaten)]
            # A refusal that only the loser drew may have been lost for the winner.
            is_alike = len({not model.opinion.trace.refusal for model in models}) == 1
            if is_alike and (len(models) > 1 or len(found) == 1):
                cohort.winner = next((it for it in fit if it.opinion.end == verdict.end), None)
            if inquiry and first.opinion.trace.refusal:
                own = self._cohorts[self._first[row]] if len(models) > 1 else cohort
                self._take_rivals(own, inquiry.opinions[1:])
            for each in waiting:
                self._join(each, cohort)
        else:
            del self._by_sight[key]  # the pioneer may have lost a reply, so a later one may lead
            for each in waiting:
                self._hand_over(each, self._begun(each, models))
        self._count_end()

    def _take_rivals(self, cohort: _Cohort, others: list[Opinion]) -> None:
        first, jury = cohort.models[0].opinion, self._block.precedents.jury
        for other in others:
            refusal = other.trace.refusal
            if refusal and refusal.responder and jury.is_usual(first, other):
                rival = cohort.rivals.setdefault(other.view, Rival(other.view, set()))
                rival.senders.add(self._prober.addresses.id(refusal.responder))

    def _join(self, row: int, cohort: _Cohort) -> None:
        models, winner = cohort.models, cohort.winner
        if cohort.waiting is not None:
            return cohort.waiting.append(row)
        view, trace, end, _ = (model := winner or models[0]).opinion
        is_usual = view.is_usual(trace, model.record) and end.last_hop not in self._views.stops
        if not is_usual or (len(models) > 1 and not winner):
            return self._hand_over(row, self._begun(row, models))
        if winner:
            return self._end(row, winner, models.index(winner))
        self._first[row] = cohort.number
        self._ask_second(row, cohort, self._block.second_opinions.spares(model.opinion))

    def _ask_second(self, row: int, cohort: _Cohort, is_spared: bool = False) -> None:
        [model], precedents = cohort.models, self._block.precedents
        own, trace, address = model.opinion.view, model.opinion.trace, model.opinion.address
        if not (view := self._views.next([own.vantage], precedents.rivals.get(address))):
            return self._hand_over(row, self._begun(row, [model]))
        if is_spared and (rival := cohort.rivals.get(view)):
            self._is_spared[row] = True
            return self._end(row, model, 0, rival)
        other = precedents.counterparts.get((address, view.vantage))
        guess = (other.last_hop, cohort.lengths[view].longest or other.hop) if other else (None, 0)
        if (key := (cohort, view, guess, is_spared)) not in self._known:
            hop = min(guess[1] + 1 if other else view.first_hop, constants.LONGEST_PATH)
            likely = [(guess[0] or address, 1.0)] if trace.refusal else None
            kind = "refused" if likely else "second"  # or silent ones would be booked like those
            descent = Descent(view, kind, self._take_second, {hop: likely}, guess, twin=address)
            descent.look = constants.LONG_LOOK if cohort.is_beaten else 1
            descent.comes_down = not (is_spared and other) or bool(trace.refusal)
            descent.wait_s = constants.DISCOVERY_S * (trace.is_late() or not descent.comes_down)
            self._known[key] = descent
        self._descents.start(self._known[key], row, self._prefixes[row])

    def _begun(self, row: int, models: list[Model]) -> list[Begun]:
        times = zip(models, self._times[row].tolist(), strict=False)
        return [model.begun(self._prefixes[row], since) for model, since in times]

    def _hand_over(self, row: int, begun: list[Begun]) -> None:
        """To an inquiry of its own. Where prefixes are dealt, its vantage may have too many."""

        async def inquire() -> None:
            await self._inquiries.enter(0)
            await self._block.trace(self._prefixes[row], begun if self._views.hands == 1 else [])
            self._inquiries.leave()
            self._count_end()

        self._tasks.spawn(inquire())

    def _end(self, row: int, model: Model, side: int, rival: Rival | None = None) -> None:
        self._block.follow(self._prefixes[row], model, self._times.item(row, side), rival)
        self._count_end()

    def _count_end(self) -> None:
        self._left -= 1
        if not self._left:
            self._tasks.resolve(self._ended, None)
