"""What has lost its flows has no sentinel. It is inspected now and then instead."""

from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind
from hopfleet.core.tasks import Turnstile
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.effects import Failure
from hopfleet.monitor.inspections import Health, Inspections, Site
from hopfleet.monitor.locating import Loss
from hopfleet.monitor.returns import Answers
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Prober

# Between two: at first, at most, and as a part of the time so far.
FIRST_S, LAST_S, PART = 20.0, 300.0, 0.05
BEGUN, WITHIN_S = 2, 2.0  # at most, so that hubs get few of their probes
STEADY_S = 10.0  # between the two that a change takes
TRACED = 2

T = TypeVar("T")


class Reviews:
    """`names_a_router` is `Blame.names_a_router`."""

    def __init__(
        self,
        prober: Prober,
        asker: Asker,
        inspections: Inspections,
        names_a_router: Callable[[Loss], Awaitable[bool]],
    ) -> None:
        self._prober, self._asker, self._inspections = prober, asker, inspections
        self._names_a_router, self._turnstile = names_a_router, Turnstile(prober.tasks, BEGUN)

    async def follow(
        self, failure: Failure, restate: Callable[[Failure, Health, Course, Times], None]
    ) -> None:
        """An unused link may fail, and a failed link or router may return without its flows."""
        prober, since = self._prober, failure.event.confirmed
        steady_at = since
        while await self._wait(since, lambda: failure.is_down):
            began = prober.now
            is_news = self._is_news(failure, await self._in_turn(lambda: self.health(failure), 0))
            if not is_news:
                steady_at = began
                continue
            await prober.sleep(STEADY_S)
            health = await self.health(failure, is_thorough=True)
            if not self._is_news(failure, health):
                continue
            if health is not Health.WORKS and failure.named:
                failure.named[0].first_seen = began
                if await self._names_a_router(failure.named[0]):
                    continue
            if health is not None and (shown := await self._courses(failure)) and failure.is_down:
                restate(failure, health, shown[0], Times(steady_at, began))

    async def follow_idle(
        self,
        loss: Loss,
        stands: Callable[[Loss], bool],
        reconsider: Callable[[Loss], Awaitable[None]],
    ) -> None:
        """What is cut off cannot be asked."""
        rank = 1 if len(loss.origins) > 1 else 2
        while not loss.is_cut and await self._wait(loss.first_seen, lambda: stands(loss)):
            await self._in_turn(lambda: reconsider(loss), rank)

    async def health(self, failure: Failure, is_thorough: bool = False) -> Health | None:
        """None if nothing could be asked, or if flows cross it."""
        site, inspections = failure.site, self._inspections
        if not site or not (courses := await self._courses(failure)):
            return None
        if failure.event.router:
            return Health.WORKS if await inspections.answers(site) else Health.UNTOLD
        is_met = any(site.far in each.hops.values() for each in courses)
        if any(failure.crossings(each) for each in courses):
            return None
        site = site._replace(is_on_link=site.is_on_link and not is_met, courses=courses)
        finding = await inspections.of_link(site, is_thorough)
        if finding.health is Health.WORKS and (
            any(it.falls_short and failure.stops(it) for it in courses)
            or await self._has_lost_a_member(failure, site, is_thorough)
        ):
            return Health.BROKEN
        return finding.health if finding.is_heard else None

    async def _has_lost_a_member(self, failure: Failure, site: Site, is_thorough: bool) -> bool:
        """A whole bundle has one event, which is named after any one of its links."""
        siblings = self._inspections.siblings(site)
        others = (it.site for it in failure.named if it.wire in siblings)
        asked = (self._inspections.of_link(each, is_thorough) for each in others)
        return any(each.is_gone for each in await self._prober.tasks.gather(asked))

    def _is_news(self, failure: Failure, health: Health | None) -> bool:
        """A later map has other routes, by which no probe need get to an unused link."""
        if failure.event.is_outage:
            return health is Health.WORKS
        return health is Health.BROKEN or (health is Health.UNTOLD and bool(failure.named))

    async def _courses(self, failure: Failure) -> list[Course]:
        flow_hops = self._asker.present(failure.site.flow_hops if failure.site else ())
        return await self._asker.traces(flow_hops[:TRACED], is_brief=True)

    async def _wait(self, since: float, goes_on: Callable[[], bool]) -> bool:
        await self._prober.sleep(min(FIRST_S + PART * (self._prober.now - since), LAST_S))
        return goes_on()

    async def _in_turn(self, work: Callable[[], Awaitable[T]], rank: int) -> T:
        await self._turnstile.enter(rank)
        pause = self._prober.sleep(WITHIN_S)
        self._prober.tasks.after(pause, self._turnstile.leave)
        return await work()


def site_of(wires: Wires, event: Event, flows: Sequence[Answers]) -> Site | None:
    """Of the link that an event is named after."""
    near, far = parse(event.near or "::"), parse(event.far or "::")
    flow_hops = [at for flow in flows for at, address in [*flow.items()][:1] if address == far]
    id = wires.baseline.id(far)
    into = [*wires.into(id)] if id != NONE else []
    is_on_link = len(into) < 2 and not any(map(wires.ends_in_egress, into))
    gap = max(wires.gap[into].tolist(), default=0)
    return Site(near, far, gap, flow_hops, is_on_link) if flow_hops else None


def stated(event: Event, health: Health | None) -> Event:
    """In the state that an inspection has found. A router that works has none."""
    if health is Health.WORKS:
        return replace(event, kind=Kind.LINK_UNUSED, state="" if event.router else "unused")
    kind = Kind.ROUTER_DOWN if event.router else Kind.LINK_DOWN
    return replace(event, kind=kind, state="down", may_be_idle=health is not Health.BROKEN)
