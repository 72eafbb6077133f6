"""Routers at which several vantages are stopped together, so that they seem to be last hops."""

from contextlib import suppress
from itertools import cycle

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Context, Unheard
from hopfleet.planner.census.opinions import Opinion
from hopfleet.planner.census.view import View
from hopfleet.planner.census.views import Views
from hopfleet.planner.probing import Unsent


class Stops:
    """Puts a block's ends to more vantages, where no target has answered behind their router."""

    def __init__(self, context: Context, views: Views) -> None:
        self._context, self._views = context, views
        self._first: dict[Address, Opinion] = {}
        self._prefixes: dict[Address, list[int]] = {}
        self._served: set[Address | View] = set()  # that have led to a target
        self._reached: Opinion | None = None

    def take(self, opinion: Opinion) -> None:
        if opinion.trace.arrival:
            self._served |= {opinion.address, opinion.view}
            self._reached = opinion
        elif opinion.trace.names_router(opinion.address):
            self._first.setdefault(opinion.address, opinion)
            self._prefixes.setdefault(opinion.address, []).append(opinion.trace.flow.prefix)

    async def find(self) -> list[int]:
        """The prefixes that have ended at one. The views then prefer a vantage that gets past."""
        doubtful = [
            address
            for address, first in self._first.items()
            if address not in self._served
            and (
                first.view not in self._served
                or len(self._prefixes[address]) >= constants.USUAL_ENDS
            )
        ]
        found = await self._context.prober.tasks.gather(map(self._test, doubtful))
        self._first.clear()
        return sorted({prefix for prefixes in found for prefix in prefixes})

    async def _test(self, address: Address) -> list[int]:
        first, prefixes, views = self._first[address], self._prefixes.pop(address), self._views
        if (reached := self._reached) and first.view not in self._served:
            own = await self._hear(first.view, reached.trace.flow.prefix)
            if own and own.address == address and not own.trace.arrival:
                views.set_aside(address, reached.view)
                return prefixes
        others = views.others(first.view, constants.WITNESSES_OF_AN_END)
        # Refusals often have a tight limit of their own.
        most = constants.WITNESSES_OF_AN_END if first.trace.refusal else constants.MOST_OPINIONS
        count = min(max(len(prefixes), len(others)), most)
        asks = list(zip(range(count), cycle(others), cycle(prefixes)))
        hearings = (self._hear(view, prefix) for _, view, prefix in asks)
        for other in filter(None, await self._context.prober.tasks.gather(hearings)):
            if other.address != address and await self._gets_further(other, first):
                views.set_aside(address, other.view)
                return prefixes
        return []

    async def _gets_further(self, other: Opinion, first: Opinion) -> bool:
        if other.trace.is_rewritten():
            return False
        if other.trace.arrival:
            return True
        return await self._views.is_blind(first) and not await self._views.is_blind(other)

    async def _hear(self, view: View, prefix: int) -> Opinion | None:
        trace = view.asker.new_trace(prefix, is_begun=True)
        await view.window.enter(0)
        try:
            with suppress(Unsent, Unheard):
                await view.approach(trace, None)
                return Opinion.of(view, trace, is_brief=True)
            view.widen()
            return None
        finally:
            view.window.leave()
