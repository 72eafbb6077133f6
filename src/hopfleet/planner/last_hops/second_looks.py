"""An end that rests on a silence, a refusal or a loop holds once it has outlasted an outage."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from typing import Protocol

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Group, Turnstile
from hopfleet.evidence import outages
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.repeat import Repeat
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.probing import Unsent
from hopfleet.planner.repeats import RARE_WAY_TURNS, Sent, wavers


class Retracer(Protocol):
    async def trace(self, prefix: int) -> object: ...

    def recall(self, prefixes: list[int]) -> None: ...

    async def look_past(self, prefix: int) -> None: ...


class SecondLooks:
    """One block's. They run in its `work`."""

    def __init__(self, context: Context, views: Views, work: Group, block: Retracer) -> None:
        self._context, self._prober = context, context.prober
        self._views, self._work, self._block = views, work, block
        self.young: dict[int, Repeat] = {}  # ends that have not yet lasted
        self._former: defaultdict[int, list[Repeat]] = defaultdict(list)  # given up while young
        self._lasted: dict[int, Repeat] = {}
        self._falls: Counter[int] = Counter()
        self._spared: defaultdict[Address, list[int]] = defaultdict(list)  # by last hop
        self._unsteady: set[Address] = set()  # last hops whose sample has failed
        self._window = Turnstile(self._prober.tasks, constants.WIDEST_WINDOW)

    def start(self, prefix: int, vantage: int, repeat: Repeat) -> None:
        self.young[prefix] = repeat
        self._work.start(self._look(prefix, vantage, repeat))

    def give_up(self, prefix: int, repeat: Repeat | None = None) -> None:
        """The prefix is traced again. If it ends as before, the time since then counts."""
        if repeat := repeat or self.young.pop(prefix, None):
            self._former[prefix].append(repeat)

    def take(self, opinion: Opinion) -> bool:
        """The end that an inquiry has found. False if the prefix keeps ending anew."""
        trace, router = opinion.trace, self._context.router
        prefix, repeat = trace.flow.prefix, Repeat.of(trace, opinion.end)
        for old in (former := self._former.get(prefix, [])):
            if router(old.last_hop) != router(repeat.last_hop):
                if old.is_silence and old.last_hop in self._spared:
                    self._unsteady.add(old.last_hop)
                    self._block.recall(self._spared.pop(old.last_hop))
                continue
            trace.is_refused_elsewhere |= old.is_refusal
            if old.ending is repeat.ending and repeat.since is not None:
                has_lasted = old.since is None or outages.has_lasted(old.since, trace.since)
                repeat.since = None if has_lasted else old.since
        if prefix in self._lasted and self._are_alike(self._lasted[prefix], repeat):
            repeat.since = None
        if repeat.since is not None:
            if self._falls[prefix] > constants.STRIKES:
                return False
            self.start(prefix, opinion.view.vantage, repeat)
        if former or repeat.since is not None:
            self._prober.note("repeats", prefix, *repeat.row())
        return True

    def take_dissent(self, opinions: Iterable[Opinion], verdict: End) -> None:
        """The map shows a pair the hops of its own loop, wherever the prefix ends for others."""
        for view, trace, end, _ in opinions:
            if (trace.turn or trace.period()) and not self._are_alike(end, verdict):
                repeat = replace(Repeat.of(trace, end), since=trace.since)
                self._work.start(self._look(trace.flow.prefix, view.vantage, repeat))

    def _are_alike(self, one: End | Repeat, other: End | Repeat) -> bool:
        routers = {each.last_hop and self._context.router(each.last_hop) for each in (one, other)}
        return one.ending is other.ending and len(routers) == 1

    async def _look(self, prefix: int, vantage: int, repeat: Repeat) -> None:
        assert repeat.since is not None
        is_dissent = self.young.get(prefix) is not repeat
        await self._prober.until(outages.due(repeat.since))
        await self._window.enter(0)
        view, holds, change = self._views.of(vantage), False, None
        with suppress(Unsent, Unheard):
            if view and (is_dissent or not repeat.is_silence or self.young.get(prefix) is repeat):
                if not self.spares(prefix, repeat):
                    change = await view.find_change(prefix, repeat)
                holds = change is None
        if self.young.get(prefix) is repeat:
            self._falls.update([] if holds else [prefix])
            await (self._block.look_past if holds else self._block.trace)(prefix)
        self._window.leave()
        if view and change and not view.is_random:
            await self._outdate(prefix, vantage, repeat, change)
        if self.young.get(prefix) is repeat:
            self._lasted[prefix] = self.young.pop(prefix)
            repeat.since = None
            self._prober.note("repeats", prefix, *repeat.row())

    def spares(self, prefix: int, repeat: Repeat) -> bool:
        """Each silent end is asked past its router in any case, which costs no reply. That the
        router is still on the way, a sample of its prefixes can show."""
        context, address = self._context, repeat.last_hop
        if not repeat.is_silence or address in self._unsteady:
            return False
        if is_spared := context.second_looks.spares(address):
            self._spared[address].append(prefix)
        return is_spared

    async def _outdate(self, prefix: int, vantage: int, repeat: Repeat, change: Result) -> None:
        """Void the prefix's results up to the change, unless a limit or a balancer explains it."""
        now = self.young.get(prefix) or self._context.ends.get(prefix)
        if change.responder is None:
            if (
                not now
                or self._are_alike(repeat, now)
                or self._prober.learned_rate(repeat.answer.responder)
            ):
                return
            if repeat.is_refusal and self._are_alike(replace(repeat, ending=Ending.DARK), now):
                return  # it may have been lost; `Refusals` asks once the router is at rest
        elif repeat.is_silence or (repeat.is_refusal and now and self._are_alike(repeat, now)):
            probe = vantage, prefix, Purpose.SAMPLE, change.method, change.target, change.flow
            sent = Sent(*probe, change.hop_limit, change.responder, change.time, 0.0)
            # Once some route has changed, that is likelier than a rare branch.
            turns = constants.PROOF_TURNS if self._context.has_changed else RARE_WAY_TURNS
            if repeat.is_refusal:  # each wave may wait for neighbour discovery
                turns = constants.HOST_TRIES
            if await wavers(self._prober, sent, turns):
                return
            self._context.has_changed |= repeat.is_silence
        self._prober.note("outdated", prefix, change.id)
