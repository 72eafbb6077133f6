"""A block's views: which vantage to ask next, and whether one is stopped on its own way."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitKind, Purpose
from hopfleet.core.probes import Method
from hopfleet.core.tasks import Task
from hopfleet.evidence.ends import End, likeliest_end
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Asker, Context, Unheard
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.last_hops.way_back import way_to
from hopfleet.planner.probing import Unsent

YOUNG_SHARE = 0.25  # of a block's ends, which are cheaper to find again than the rest to go on with


class Views:
    def __init__(self, context: Context, prefixes: list[int], rank: int) -> None:
        self._context, self._prober, self._vantages = context, context.prober, context.vantages
        self._prefixes, self._rank = prefixes, rank
        self._views: dict[int, View] = {}  # the best first
        self._yields = constants.OPINIONS if len(prefixes) > constants.LARGE_BLOCK else 1
        self._owners: dict[tuple[int, Address, Address], Task[bool]] = {}
        self.hands = 1  # vantages to which the prefixes are dealt
        self._dealt: Counter[int] = Counter()  # traces, by vantage
        self._ends: Counter[Address | None] = Counter()  # by router
        self._count = 0  # of those
        self._struck: set[int] = set()
        self.stops: set[Address] = set()  # where some vantages end, and another gets further

    @property
    def are_lost(self) -> bool:
        """Whether none has found any path's length."""
        return not any(view.start for view in self._views.values())

    @property
    def _deaf(self) -> set[int]:
        """But for any that may be needed to get past a stop, whose refusals only others draw."""
        return self._vantages.deaf - self._context.passers if self.stops else self._vantages.deaf

    def fall_quiet(self) -> None:
        """None of the block's other probes takes a token now."""
        for view in self._views.values():
            view.is_quiet = True

    def doubt_ends_near(self, own: View, hop: int) -> None:
        """At or before a router that one view has at this hop, and the others at any."""
        for view in self._views.values():
            view.doubt_ends_at([hop - 1, hop] if view is own else range(constants.LONGEST_PATH))

    def forget(self) -> None:
        self._views = {}

    def count_end(self, end: End) -> None:
        """A last hop that limits each source is asked by so many that none waits long."""
        self._ends[router := end.last_hop and self._context.router(end.last_hop)] += 1
        self._count += 1
        if end.last_hop and (rate := self._prober.learned_rate(end.last_hop, LimitKind.SOURCE)):
            needed_s = self._ends[router] / self._count * len(self._prefixes) / rate
            hands = min(math.ceil(needed_s / constants.DEALT_S), constants.MOST_OPINIONS)
            self.hands = max(self.hands, hands)

    def coming(self, last_hop: Address) -> float:
        """About how many more prefixes will end at a router. They are traced in random order."""
        left = max(len(self._prefixes) - self._count, 0)
        return self._ends[self._context.router(last_hop)] / max(self._count, 1) * left

    def next(self, tried: Sequence[int], wanted: int | None) -> View | None:
        """The best, or the least used where prefixes are dealt and any vantage will do."""
        self._spare_slow()
        is_needed = bool(self.stops) and not tried and wanted in self._context.passers
        any_will_do = not is_needed and len(self._struck) < constants.OPINIONS
        if self.hands > 1 and len(tried) < 2 and any_will_do:
            trusted = set(self._vantages.fit()).difference(tried, self._struck)
            free = [v for v, view in self._views.items() if v in trusted and not view.is_shunned]
            wanted = self._vantages.pick(self._views) if len(self._views) < self.hands else None
            if wanted is None or wanted in self._vantages.slow:
                wanted = min(free, key=self._dealt.__getitem__, default=None)
        if view := self.best(tried, wanted):
            self._dealt[view.vantage] += 1
        return view

    def _spare_slow(self) -> None:
        """Others take over even what those have begun, unless only they get past a stop."""
        for vantage in self._vantages.slow.intersection(self._views):
            self._views[vantage].is_shunned = not (self.stops and vantage in self._context.passers)

    def give_back(self, view: View) -> None:
        self._dealt[view.vantage] -= 1

    def best(self, tried: Sequence[int], wanted: int | None) -> View | None:
        """Of those not yet tried, and that of the `wanted` vantage if it will do."""
        prober, bad = self._prober, self._vantages.bad | self._deaf
        shunned = [view.vantage for view in self._views.values() if view.is_shunned]
        if shunned and (tried or self._vantages.pick(shunned) is not None):
            tried = [*tried, *shunned]
        elif shunned:
            self._views[shunned[0]].is_shunned = False
        if wanted in self._vantages.slow and wanted not in self._context.passers:
            wanted = None
        known = self._views if wanted is None else [wanted, *self._views]
        usable = (v for v in known if v not in tried and v not in bad and v in prober.alive)
        vantage = next(usable, None)
        if vantage is None and (vantage := self._vantages.pick(tried)) is None:
            return None
        return self._view_of(vantage)

    def of(self, vantage: int) -> View | None:
        """None if it is away, or has proved bad or deaf."""
        is_usable = vantage in self._prober.alive and vantage not in self._vantages.bad
        is_usable &= not (vantage in self._deaf and self._vantages.is_outdone(vantage))
        return self._view_of(vantage) if is_usable else None

    def apart(self, vantage: int) -> View:
        """One that the block neither keeps nor gives any prefix."""
        return self._new_view(vantage, lambda *_: False)

    def _view_of(self, vantage: int) -> View:
        if vantage not in self._views:
            self._views[vantage] = self._new_view(vantage, self._may_yield)
        return self._views[vantage]

    def _new_view(self, vantage: int, may_yield: Callable[[int, int], bool]) -> View:
        asker = Asker(self._context, vantage, self._prefixes[0], self._rank)
        return View(asker, may_yield)

    def _may_yield(self, vantage: int, ends: int) -> bool:
        """Of a view that has met a per-packet balancer. Only a few may, since it may lie on every
        vantage's way. One that shows late lies on few ways, and the ends would be traced again."""
        is_young = ends <= max(constants.LARGE_BLOCK, YOUNG_SHARE * len(self._prefixes))
        if may := is_young and self._yields > 0 and len(self._vantages.trusted()) > 1:
            self._yields -= 1
            self._vantages.wavering[vantage] += 1
        return may

    def vouch(self, view: View) -> None:
        """It has seen a path's true end."""
        self._vantages.judge(view.vantage, saw_less=False)
        if not view.is_vouched:
            view.is_vouched = True
            self._views = dict(sorted(self._views.items(), key=lambda each: not each[1].is_vouched))

    def strike(self, view: View) -> None:
        """It was stopped on its own way toward a prefix that another has traced."""
        if not (view.is_vouched or view.vantage in self._struck):
            self._struck.add(view.vantage)
            self._vantages.judge(view.vantage, saw_less=True)

    async def retry(self, vantage: int) -> None:
        """Give a bad vantage the block's first prefix."""
        self._yields = 0
        await self.gets_out(self._view_of(vantage), self._prefixes[0])

    async def gets_out(self, view: View, prefix: int) -> bool:
        """Whether it gets further toward a prefix than its own way. Then it is vouched for."""
        with suppress(Unsent, Unheard):
            trace = view.asker.new_trace(prefix)
            await view.approach(trace, None)
            opinion = Opinion.of(view, trace)
            if opinion and not await self.is_blind(opinion):
                self.vouch(view)
                return True
        return False

    async def is_blind(self, opinion: Opinion) -> bool:
        """Whether the vantage may be stopped there whatever the prefix."""
        view, trace, end, _ = opinion
        record = view.record(trace, opinion.address, end.hop)
        if trace.is_rewritten() or opinion.is_certain or record.has_host:
            return trace.is_rewritten()
        if record.is_on_every_way is None:
            record.is_on_every_way = self._prober.tasks.spawn(self._is_on_every_way(view, end))
        return await record.is_on_every_way

    async def is_passed(self, opinion: Opinion) -> bool:
        """Whether paths to other blocks go on after its last hop."""

        async def look() -> bool:
            for prefix in self._elsewhere():
                control, hop = _control(opinion.view, prefix), opinion.end.hop
                hops = range(hop + 1, hop + 1 + constants.SHORT_LOOK)
                with suppress(Unsent, Unheard):
                    await opinion.view.asker.ask(control, hops, "control")
                if control.top:
                    return True
            return False

        if (record := opinion.record).is_passed is None:
            record.is_passed = self._prober.tasks.spawn(look())
        return await record.is_passed

    async def has_address(self, opinion: Opinion, address: Address) -> bool:
        """Whether a probe to the address arrives as far away as the opinion's last hop, and from
        the same router."""

        async def look() -> bool:
            view, trace, end, _ = opinion
            with suppress(Unsent, Unheard):
                if end.hop > 1:
                    await view.asker.ask(trace, [end.hop - 1], "back")
                for method in None, Method.ICMP:
                    way = await way_to(self._context, trace, address, end.hop, 0, method)
                    if way.arrival:
                        is_there = way.is_at_host() and way.top == end.hop - 1
                        return is_there and way.routers.get(way.top) == trace.routers.get(way.top)
            return False

        if (key := (opinion.view.vantage, opinion.address, address)) not in self._owners:
            self._owners[key] = self._prober.tasks.spawn(look())
        return await self._owners[key]

    def _elsewhere(self) -> list[int]:
        count, own = len(self._context.job.targets), set(self._prefixes)
        drawn = (self._context.random.randrange(count) for _ in range(constants.MOST_TRIES))
        return [prefix for prefix in drawn if prefix not in own][: constants.FEW_PREFIXES]

    async def _is_on_every_way(self, view: View, end: End) -> bool:
        """Whether the vantage meets this router on its way to other blocks too."""
        elsewhere = self._elsewhere()
        if end.hop <= constants.OWN_HOPS or not elsewhere:
            return end.hop <= constants.OWN_HOPS
        for prefix in elsewhere:
            control = _control(view, prefix)
            with suppress(Unsent, Unheard):
                for _ in range(constants.PROBE_TRIES):  # or one lost reply would clear a stop
                    await view.asker.ask(control, [end.hop], "control")
                    if control.top or control.refusal or control.arrival:
                        break
                    await view.asker.pause()
            if likeliest_end(control).last_hop != end.last_hop:
                return False
        return True


def _control(view: View, prefix: int) -> Trace:
    """Toward another block, whose paths may be traced long before or after, by any shard."""
    trace = view.asker.new_trace(prefix)
    trace.flow.purpose = Purpose.LINK
    return trace
