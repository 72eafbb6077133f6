"""Ends that share another prefix's inquiry. Each has its own second look, by a descent."""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import count
from typing import Protocol

import numpy as np

from hopfleet.core.arrays import NONE
from hopfleet.core.probes import steady_flow
from hopfleet.core.tasks import Group
from hopfleet.evidence import outages
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.descents import Descent, Descents, Sight
from hopfleet.planner.last_hops.inquiry import Begun
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.repeat import Repeat
from hopfleet.planner.last_hops.review import SIFTED_AT_ONCE
from hopfleet.planner.last_hops.second_looks import SecondLooks
from hopfleet.planner.last_hops.view import REFUSAL_S, View
from hopfleet.planner.probing import Footprint

POLL_S = 0.5  # between looks for the ends that are due

_LASTED, _YOUNG, _ASKED = range(3)


class Model:
    """A trace that stands for all that have drawn the same replies."""

    __slots__ = "further_hops", "late_hops", "opinion", "record", "repeat", "sight", "verdict"

    def __init__(self, opinion: Opinion, sight: Sight) -> None:
        self.opinion, self.sight, self.record = opinion, sight, opinion.record
        self.verdict = opinion.view.verdict(opinion.trace)
        self.repeat = Repeat.of(opinion.trace, opinion.end)
        self.late_hops: Sequence[int] = ()  # past the end, that each one's second look asks
        self.further_hops: Sequence[int] = ()  # and that it asks while replies are being lost

    def begun(self, prefix: int, since: float) -> Begun:
        """The prefix's own trace."""
        view = self.opinion.view
        trace = self.opinion.trace.copy(view.asker.new_trace(prefix).flow)
        trace.since = since
        return view, trace


@dataclass(eq=False, slots=True)
class Rival:
    """A second vantage that takes second looks at refusals, which are then second opinions too."""

    view: View
    senders: set[int]  # that have refused it where the first vantage's end held


class Owner(Protocol):
    def retrace(self, prefix: int, begun: Sequence[Begun]) -> None: ...

    def review(self, begun: Begun) -> None: ...


class Followers:
    """One block's, by their place among its `prefixes`. An end that comes into doubt leaves them,
    and is the `owner`'s to look into."""

    def __init__(
        self,
        context: Context,
        descents: Descents,
        prefixes: list[int],
        work: Group,
        second_looks: SecondLooks,
        owner: Owner,
    ) -> None:
        self._context, self._prober, self._descents = context, context.prober, descents
        self._work, self._second_looks, self._owner = work, second_looks, owner
        self._prefixes = sorted(prefixes)
        self._model = np.full(len(prefixes), NONE, np.int32)
        self._state = np.full(len(prefixes), _LASTED, np.uint8)
        self._since = np.zeros(len(prefixes))
        self._is_long = np.zeros(len(prefixes), bool)  # the second look
        self._models: list[Model] = []
        self._rivals: list[Rival | None] = []  # beside each
        self._numbers: dict[tuple[Model, Rival | None], int] = {}
        self._is_looking = False

    def add(self, prefix: int, model: Model, since: float, rival: Rival | None) -> None:
        row = bisect_left(self._prefixes, prefix)
        if (key := (model, rival)) not in self._numbers:
            self._numbers[key] = len(self._models)
            self._models.append(model)
            self._rivals.append(rival)
        self._model[row], self._since[row] = self._numbers[key], since
        if model.repeat.since is not None:
            self._state[row] = _YOUNG
            self._note(row, since)
            if not self._is_looking:
                self._is_looking = True
                self._work.start(self._look_again())

    def drop(self, prefix: int) -> Repeat | None:
        """What its second look would have asked, if that is still to come."""
        row = bisect_left(self._prefixes, prefix)
        repeat = None
        if self._state[row] != _LASTED:
            repeat = self._models[self._model[row]].repeat
            answer = repeat.answer._replace(flow=self._flow(prefix))
            repeat = replace(repeat, answer=answer, since=self._since.item(row))
        self._model[row], self._state[row] = NONE, _LASTED
        return repeat

    async def release_doubtful(self) -> None:
        """Those for which what has been learned since calls for more than a second look."""
        rows = np.flatnonzero((self._model != NONE) & (self._state == _LASTED))
        rows = rows[np.lexsort((self._since[rows], self._model[rows]))]
        sifted = count(1)
        for alike in np.split(rows, np.flatnonzero(np.diff(self._model[rows])) + 1):
            for row in alike:  # the earlier its second look, the more can have put it in doubt
                if next(sifted) % SIFTED_AT_ONCE == 0:
                    await self._prober.sleep(0)
                if self._model[row] != NONE and not self._release_if_doubtful(row):
                    break

    def _release_if_doubtful(self, row: int) -> bool:
        model, prefix = self._models[self._model[row]], self._prefixes[row]
        if not model.opinion.trace.is_open():
            return False
        view, trace = model.begun(prefix, self._since.item(row))
        is_long = self._is_long.item(row)
        hops = model.further_hops if is_long else model.late_hops
        trace.count_silences(hops, outages.due(trace.since) if hops else 0.0, is_long=is_long)
        if not view.is_in_doubt(trace, widely=True):
            return False
        self.drop(prefix)
        self._owner.review((view, trace))
        return True

    def _flow(self, prefix: int) -> int:
        return steady_flow(self._context.flows.address(prefix))

    def _note(self, row: int, since: float | None) -> None:
        prefix, repeat = self._prefixes[row], self._models[self._model[row]].repeat
        answer = self._flow(prefix), *repeat.answer[1:]
        self._prober.note("repeats", prefix, repeat.ending, repeat.last_hop, *answer, since)

    async def _look_again(self) -> None:
        while self._state.any():
            known: dict[tuple[int, bool], Descent] = {}
            is_due = (self._state == _YOUNG) & outages.has_lasted(self._since, self._prober.now)
            self._state[rows := np.flatnonzero(is_due)] = _ASKED
            for row, number in zip(rows.tolist(), self._model[rows].tolist(), strict=True):
                prefix, model = self._prefixes[row], self._models[number]
                view, trace, _, _ = model.opinion
                is_deaf = self._context.vantages.is_outdone(view.vantage)
                is_deaf &= view.vantage not in self._context.passers
                if (view.is_shunned or is_deaf) and trace.is_open():
                    self._owner.retrace(prefix, [])  # in place of its second look
                    continue
                key = number, self._second_looks.spares(prefix, model.repeat)
                if key not in known:
                    known[key] = self._second_look(model, self._rivals[number], is_spared=key[1])
                self._descents.start(known[key], row, prefix)
            await self._prober.sleep(POLL_S)
        self._is_looking = False

    def _second_look(self, model: Model, rival: Rival | None, *, is_spared: bool) -> Descent:
        (view, trace, _, _), (_, hop, responder) = model.opinion, model.repeat.answer
        if rival:
            view, hop = rival.view, min(max(hop, rival.view.first_hop), constants.LONGEST_PATH)
        asks: dict[int, Footprint] = {}
        if model.repeat.is_silence:
            model.late_hops = model.late_hops or view.silent_hops(trace)
            further = view.further_look(trace)
            model.further_hops = model.further_hops or further
            hops = {*model.late_hops, *(model.further_hops if further else ())}
            asks.update(view.footprints_past(trace, sorted(hops)))
        if not (is_spared and asks):
            asks[hop] = [(responder, 1.0)]
        wait_s = constants.LATE_REPLY_S if trace.arrival else REFUSAL_S
        kind, after = ("again", trace) if model.repeat.is_silence else ("repeat", None)
        return Descent(view, kind, self._take, asks, wait_s=wait_s, comes_down=False, after=after)

    def _take(self, descent: Descent, row: int, sight: Sight | None, sent: float) -> None:
        if self._state[row] != _ASKED:
            return
        model, rival = self._models[self._model[row]], self._rivals[self._model[row]]
        own, record, now = model.sight, model.record, self._prober.now
        if not sight:
            holds = False
        elif model.repeat.is_silence:
            router = own[:2] if own.top in descent.first else Sight()[:2]
            holds = sight[:2] == router and sight.sender in (NONE, own.sender)
        else:
            record.count_refusal(now, was_lost=sight == Sight())
            holds = sight.sender in (rival.senders if rival else (own.sender,))
        if rival and not holds:
            prefix, late = self._prefixes[row], self._descents.trace()
            begun = [model.begun(prefix, self._since.item(row))]
            return self._owner.retrace(prefix, [*begun, (rival.view, late)] if late else begun)
        if not holds:
            return self._release(descent, row, model)
        if model.repeat.is_silence:
            record.count_retry(now, recovered=False)
            record.repeats += own.top in descent.first
            self._is_long[row] = descent.first.keys() >= set(model.further_hops or [NONE])
        self._state[row] = _LASTED
        self._note(row, None)

    def _release(self, descent: Descent, row: int, model: Model) -> None:
        """Its second look has drawn other replies than its first."""
        prefix, late, top = self._prefixes[row], self._descents.trace(), model.sight.top
        view, trace = own = model.begun(prefix, self._since.item(row))
        if late and model.repeat.is_silence:
            is_on_way = top not in descent.first or late.routers.get(top) == trace.routers[top]
            if is_on_way and (late.top > top or late.refusal or late.arrival):
                trace.take_all(late.flow.results)
                view.withdraw(trace, top, model.record)
                view.count_recovery(trace, top, model.record)
                return self._owner.retrace(prefix, [own])
        if repeat := self.drop(prefix):
            self._second_looks.start(prefix, view.vantage, repeat)
        if trace.is_open():
            self._owner.review(own)
