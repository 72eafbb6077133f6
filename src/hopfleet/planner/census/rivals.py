"""Whether the ends that have won over a busy last hop are only its other addresses.

They are if a target that answers lies as close behind each. Otherwise the router may stop the first
vantage toward some prefixes, and no sample tells which.
"""

from collections.abc import Sequence
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Context, Unheard
from hopfleet.planner.census.opinions import Opinion
from hopfleet.planner.census.trace import Trace
from hopfleet.planner.census.views import Views
from hopfleet.planner.census.waves import doubling
from hopfleet.planner.probing import Unsent
from hopfleet.topology.ends import End
from hopfleet.topology.trace import distance


class Rivals:
    def __init__(self, context: Context, views: Views) -> None:
        self._tasks, self._views = context.prober.tasks, views
        self._level: dict[Address, set[Address]] = {}  # those that have ended one target's paths

    async def are_level(self, own: Opinion, reached: Sequence[tuple[int, Trace]]) -> bool:
        """`reached` has the prefixes that answer through that last hop, with traces like theirs."""
        address = own.address

        async def is_level(rival: End) -> bool:
            for wave in doubling(min(len(reached), constants.RAREST_BRANCH_TRIES)):
                if rival.last_hop not in self._level.get(address, ()):
                    await self._tasks.gather(self._ask(address, rival, *reached[n]) for n in wave)
            return rival.last_hop in self._level.get(address, ())

        return all(await self._tasks.gather(map(is_level, list(own.record.rivals.values()))))

    async def _ask(self, address: Address, rival: End, prefix: int, own: Trace) -> None:
        if not (view := self._views.of(rival.vantage)):
            return
        with suppress(Unsent, Unheard):
            await view.approach(trace := view.asker.new_trace(prefix), rival)
            if trace.top and _gap(trace) == _gap(own):
                both = address, trace.routers[trace.top]
                level = set(both).union(*(self._level.get(each, ()) for each in both))
                self._level |= dict.fromkeys(level, level)


def _gap(trace: Trace) -> int | None:
    return distance(trace.arrival) - trace.top if trace.arrival else None
