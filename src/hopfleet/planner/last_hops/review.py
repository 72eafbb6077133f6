"""Asking past silent ends again, when what has been learned since puts them in doubt."""

from collections.abc import Callable, Container, Iterable
from contextlib import suppress

from hopfleet.core.tasks import Task, Work
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.inquiry import Begun
from hopfleet.planner.probing import Unsent

SIFTED_AT_ONCE = 300  # ends, some 5 ms of work; a shard that stalls misses its slots


class Review:
    """One block's. It calls `retrace` for an end that falls, with the trace that went on, and
    `collect` for more ends before each sweep."""

    def __init__(
        self,
        context: Context,
        retrace: Callable[[int, list[Begun]], Work[object]],
        collect: Callable[[], Work[None]],
    ) -> None:
        self._context, self._tasks = context, context.prober.tasks
        self._retrace, self._collect = retrace, collect
        self.open: dict[int, Begun] = {}  # ends that later replies may revise
        self._looks: dict[int, Task[None]] = {}  # past those, one at a time

    def at_rest(self, prefixes: Iterable[int]) -> dict[int, Begun]:
        """Their open ends, but for those that are being looked at."""
        return {p: self.open[p] for p in prefixes if p in self.open and p not in self._looks}

    async def sweep(self, other_than: Container[int]) -> None:
        """Ask past the doubtful ends again, until a whole sweep finds nothing. A router with a
        tight limit would have answered at least one probe of it."""
        while True:
            await self._collect()
            prefixes = [prefix for prefix in self.open if prefix not in other_than]
            doubtful = await self._doubtful(prefixes, widely=False)
            if not (doubtful := doubtful or await self._doubtful(prefixes, widely=True)):
                return
            self._context.random.shuffle(doubtful)
            await self._context.prober.sleep(constants.REFILL_S)
            await self._tasks.each(doubtful, self.look, min(len(doubtful), constants.WIDEST_WINDOW))

    async def _doubtful(self, prefixes: list[int], *, widely: bool) -> list[int]:
        async def sift(first: int) -> list[int]:
            part = self.at_rest(prefixes[first : first + SIFTED_AT_ONCE]).items()
            return [p for p, (view, trace) in part if view.is_in_doubt(trace, widely=widely)]

        parts = await self._tasks.gather(map(sift, range(0, len(prefixes), SIFTED_AT_ONCE)))
        return [prefix for part in parts for prefix in part]

    async def look(self, prefix: int, *, is_late: bool = False) -> None:
        while (look := self._looks.get(prefix)) and not look.done:
            await look
        if opened := self.open.get(prefix):
            look = self._looks[prefix] = self._tasks.spawn(self._ask(prefix, opened, is_late))
            await look
            if self._looks.get(prefix) is look:
                del self._looks[prefix]

    async def _ask(self, prefix: int, opened: Begun, is_late: bool) -> None:
        (view, trace), begun = opened, []
        with suppress(Unsent, Unheard):
            if await view.ask_again(trace, is_late=is_late):
                return
            begun = [opened]
        if self.open.get(prefix) is opened:
            await self._retrace(prefix, begun)
