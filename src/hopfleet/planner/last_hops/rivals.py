"""Whether another vantage's end is level with a last hop: another of its addresses, or another
router before the same silent one. It is if a target that answers lies as close behind each."""

from collections.abc import Callable, Sequence
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.last_hops.waves import doubling
from hopfleet.planner.probing import Unsent


class Rivals:
    def __init__(self, context: Context, view_of: Callable[[int], View | None]) -> None:
        self._tasks, self._view_of = context.prober.tasks, view_of
        self._level: dict[Address, set[Address]] = {}  # those that have ended one target's paths

    async def is_level(
        self, address: Address, rival: End, reached: Sequence[tuple[int, int]]
    ) -> bool:
        """`reached` has prefixes that answer through that address, each with its `Trace.gap`."""

        async def ask(number: int) -> None:
            turn, place = divmod(number, len(reached))
            prefix, gap = reached[place]
            if not (view := self._view_of(rival.vantage)):
                return
            trace = view.asker.new_trace(prefix)
            trace.flow.number ^= turn
            with suppress(Unsent, Unheard):
                await view.approach(trace, rival._replace(hop=rival.hop + gap - 1))
                if trace.top and trace.gap == gap:
                    both = address, trace.routers[trace.top]
                    level = set(both).union(*(self._level.get(each, ()) for each in both))
                    self._level |= dict.fromkeys(level, level)

        for wave in doubling(constants.RAREST_BRANCH_TRIES * bool(reached), 2):
            if rival.last_hop not in self._level.get(address, ()):
                await self._tasks.gather(map(ask, wave))
        return rival.last_hop in self._level.get(address, ())
