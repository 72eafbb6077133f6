"""Routers at which several vantages are stopped together, so that they seem to be last hops.

Whoever ends elsewhere may have met another address of the router, or another router before a
silent one. So the number of vantages says nothing, and only what shows an order counts.
"""

import math
from collections import defaultdict
from collections.abc import Container, Mapping
from contextlib import suppress
from enum import IntEnum, auto
from itertools import cycle, islice

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Result
from hopfleet.planner import constants
from hopfleet.planner.blocks import ALLOCATION_BITS
from hopfleet.planner.census.asker import Context, Unheard
from hopfleet.planner.census.opinions import Opinion
from hopfleet.planner.census.trace import End, Trace
from hopfleet.planner.census.view import View
from hopfleet.planner.census.views import Views
from hopfleet.planner.probing import Flow, Unsent


class _Way(IntEnum):
    """What a vantage's last hop does on its way to an address. The more, the likelier a stop."""

    NO_FURTHER = auto()  # that address answers in its place, as its own would
    UNTOLD = auto()
    PASSES = auto()
    ENDS = auto()


class Stops:
    """Puts a block's ends to witnesses, which are further vantages, one last hop at a time."""

    def __init__(self, context: Context, views: Views) -> None:
        self._context, self._views = context, views
        self._ends: dict[int, End] = {}
        self._served: set[Address] = set()  # that have a target right behind them
        self._beaten: set[tuple[Address, Address]] = set()  # a stop, and the end beyond it
        self._witnesses: dict[int, View] = {}
        self._share = max(constants.JOB_WITNESSES // len(context.job.targets), 1)  # of a prefix

    def take(self, prefix: int, end: End, *, is_certain: bool = False) -> None:
        self._ends.pop(prefix, None)
        if end.last_hop and is_certain:
            self._served.add(end.last_hop)
        elif end.last_hop:
            self._ends[prefix] = end

    async def find(self) -> dict[int, End | None]:
        """The prefixes whose end does not hold, each with that of a vantage which gets further."""
        context, ends, found = self._context, self._ends, dict[int, End | None]()
        groups: defaultdict[Address | int, list[int]] = defaultdict(list)
        for prefix, end in sorted(ends.items()):
            address = end.last_hop
            assert address
            is_named = is_identity(address) and address != context.flows.address(prefix)
            groups[address if is_named else end.hop].append(prefix)
        self._ends = {}

        async def test(prefixes: list[int]) -> None:
            # A successor goes on where this shard stopped.
            key = hash((prefixes[0], prefixes[-1], len(prefixes), ends[prefixes[0]].hop))
            if key not in context.reviewed:
                present = set(context.prober.alive)
                found.update(stopped := await self._test(prefixes, ends))
                if not stopped:
                    self._note_unasked(prefixes, ends, present.intersection(context.prober.alive))
                    context.reviewed.add(key)
                    context.prober.note("searched", [key])

        most = min(len(groups), constants.REVIEWED_AT_ONCE)
        await context.prober.tasks.each(groups.values(), test, most)
        self._witnesses = {}
        return found

    async def is_passed(self, ends: Mapping[int, End], witnesses: set[int]) -> bool:
        """Whether one of these gets past the last hop that the ends share."""
        views = [self._witness(vantage) for vantage in sorted(witnesses)]
        return any((await self._test(sorted(ends), ends, views)).values())

    def _note_unasked(
        self, prefixes: list[int], ends: Mapping[int, End], present: set[int]
    ) -> None:
        """Those who were away, or are added, are asked later, if the others were too few."""
        context = self._context
        away = set(range(len(context.job.vantages))) - present
        # A large fleet does without a few, so that no restart can repeat its round.
        enough = min(self._earned(prefixes, ends), max(constants.MOST_OPINIONS, len(away)))
        if len(present - context.vantages.bad) <= enough:
            few = prefixes[:: math.ceil(len(prefixes) / constants.MOST_OPINIONS)]
            context.prober.note("few_witnesses", few, sorted(present))
            if away:
                context.unasked.append(({prefix: ends[prefix] for prefix in few}, away))

    async def _test(
        self, prefixes: list[int], ends: Mapping[int, End], views: list[View] | None = None
    ) -> Mapping[int, End | None]:
        context, heard = self._context, set[Address]()
        allowed = [p for p in prefixes if context.flows.address(p) not in context.prober.blocklist]
        if not allowed:  # nobody can bear them out any more
            return dict.fromkeys(prefixes)
        context.random.shuffle(allowed)
        found: dict[int, End | None] = {}

        async def ask(pair: tuple[View, int]) -> None:
            view, prefix = pair
            end = ends[prefix]
            if len(found) == len(prefixes) or not (other := await self._hear(view, prefix, end)):
                return
            is_reached = other.trace.arrival is not None and end.ending is not Ending.REACHED
            if other.address == end.last_hop:
                found.update({prefix: other.end} if is_reached else {})
            elif is_reached or other.address not in heard:
                heard.add(other.address)
                if is_reached or await self._lies_before(prefix, end, other):
                    self._set_aside(end, other)
                    found.update({p: found.get(p) or other.end for p in prefixes})

        asks = self._asks(allowed, ends, views)
        await context.prober.tasks.each(asks, ask, min(len(asks), constants.WITNESSES_AT_ONCE))
        return found

    def _earned(self, prefixes: list[int], ends: Mapping[int, End]) -> int:
        """A stop ends every prefix behind it, so the more there are, the more vantages go. One
        with targets of its own may stop only some, so each of a few prefixes is asked too."""
        first, least = ends[prefixes[0]], constants.MOST_OPINIONS
        earned = len(prefixes) * self._share
        return min(earned, least) if first.last_hop in self._served else max(earned, least)

    def _asks(
        self, prefixes: list[int], ends: Mapping[int, End], views: list[View] | None
    ) -> list[tuple[View, int]]:
        own, least = {ends[prefix].vantage for prefix in prefixes}, constants.MOST_OPINIONS
        if views is None:
            views = self._some_witnesses(self._earned(prefixes, ends), own if len(own) == 1 else ())
        # Refusals often have a tight limit of their own.
        silent = sum(ends[prefix].ending <= Ending.REACHED for prefix in prefixes)
        count = max(len(views), min(silent, least, constants.FEW_TRIES * len(views)))
        return list(islice(zip(cycle(views), cycle(prefixes)), count))

    def _some_witnesses(self, count: int, other_than: Container[int]) -> list[View]:
        """Those that have got past any stop go first, and then those that know this block."""
        context, known = self._context, self._witnesses
        vantages = sorted({*context.vantages.trusted()}.intersection(context.vantages.hearing()))
        context.random.shuffle(vantages)
        vantages.sort(key=lambda each: (each not in context.passers, each not in known))
        return [self._witness(v) for v in [v for v in vantages if v not in other_than][:count]]

    def _witness(self, vantage: int) -> View:
        if vantage not in self._witnesses:
            self._witnesses[vantage] = self._views.apart(vantage)
        return self._witnesses[vantage]

    def _set_aside(self, end: End, better: Opinion) -> None:
        assert end.last_hop
        self._beaten.add((end.last_hop, better.address))
        self._context.passers.add(better.view.vantage)
        self._views.stops.add(end.last_hop)

    async def _lies_before(self, prefix: int, end: End, other: Opinion) -> bool:
        """Whether a prefix's end is short of the one that a witness has found."""
        if (other.address, end.last_hop) in self._beaten:
            return False
        view = self._witness(end.vantage)
        own = Opinion(view, view.asker.new_trace(prefix), end, False)
        with suppress(Unsent):
            way = await self._way(own, other.address)
            if way is _Way.NO_FURTHER or await self._views.is_blind(other):
                return False
            if way is _Way.UNTOLD:  # it may be guarded, or not lead through the filter
                holder = own.trace.flow.target[: ALLOCATION_BITS // 8]
                is_outside = other.address.startswith(holder) and not own.address.startswith(holder)
                if not (is_outside or await self._views.is_blind(own)):
                    return False
            return await self._way(other, own.address) < max(way, _Way.PASSES)
        return False

    async def _way(self, opinion: Opinion, address: Address) -> _Way:
        """From its vantage toward another's last hop."""
        own, hop, prober = opinion.trace.flow, opinion.end.hop, self._context.prober

        async def ask(way: Trace, at: int) -> Result:
            likely = opinion.address if at == hop else address
            if not (result := await prober.probe(way.flow, at, [(likely, 1.0)], ("census", "way"))):
                raise Unsent
            way.take(result)
            return result

        for number in range(constants.WAY_BACK_FLOWS * opinion.trace.names_router(address)):
            flow = Flow(own.vantage, own.method, address, own.number ^ number, rank=own.rank)
            flow.purpose, way = Purpose.ALIAS, Trace(flow)
            if (await ask(way, hop)).responder == address and way.arrival:
                return _Way.NO_FURTHER
            if way.routers.get(hop) == opinion.address:
                for at in range(hop + 1, hop + 1 + constants.SHORT_LOOK):
                    await ask(way, at)
                    if way.top > hop or way.is_at_host():
                        return _Way.PASSES
                return _Way.ENDS
        return _Way.UNTOLD

    async def _hear(self, view: View, prefix: int, end: End) -> Opinion | None:
        """None if it sees nothing, or stays cut off."""
        for _ in range(constants.FEW_TRIES):
            trace = view.asker.new_trace(prefix, is_begun=True)
            await view.window.enter(0)
            try:
                hop = (view.start or max(round(self._context.usual_start), end.hop + 1)) - 1
                await view.approach(trace, end._replace(hop=hop))
                if self._share > 1:
                    await _meet_silences(view, trace)
                return None if trace.is_rewritten() else Opinion.of(view, trace, is_brief=True)
            except (Unsent, Unheard) as error:
                view.widen()
                if isinstance(error, Unsent):
                    break
            finally:
                view.window.leave()
            if not await self._context.vantages.recovers(trace.flow):
                break
        return None


async def _meet_silences(view: View, trace: Trace) -> None:
    """A path shows a silence as `unknown` if its pair has met only the router after it. In a small
    job many pairs are witnesses. Going back further could mix per-packet branches."""
    for hop in range(trace.top, max(trace.top - constants.USUAL_TAIL, 1), -1):
        await view.look_back(trace, hop, 1)
        if hop in trace.routers and hop - 1 in trace.routers:
            return
