"""Live probes go ahead of the round's, so enough of them would take all of a router's slots.

So they take turns: once they have had slots for TURN_S, the round gets as long to itself.
"""

import math
from collections.abc import Callable

from hopfleet.core.probes import Result
from hopfleet.core.tasks import Future
from hopfleet.shard.dispatcher import Dispatcher

TURN_S, POLL_S = 2.0, 0.05


class LiveTurns:
    def __init__(self, prober: Dispatcher, has_round: bool) -> None:
        self.prober, self._has_round = prober, has_round
        self._queued: list[Future[Result | None]] = []  # that have had no slot yet
        self._owed_s, self._is_over = 0.0, False
        self._served_at = -math.inf

    def take(self, ask: Callable[[], Future[Result | None]]) -> Future[Result | None]:
        """Ask for a probe now, or in the next turn."""
        if self._is_over:
            return self.prober.tasks.spawn(self._take_later(ask))
        request = ask()
        if self._has_round:
            if not (self._queued or self._owed_s):
                self.prober.tasks.spawn(self._keep_time())
            self._queued.append(request)
        return request

    async def _take_later(self, ask: Callable[[], Future[Result | None]]) -> Result | None:
        while self._is_over:
            await self.prober.sleep(POLL_S)
        return await self.take(ask)

    async def _keep_time(self) -> None:
        while self._queued or self._owed_s:
            await self.prober.sleep(POLL_S)
            if any(hasattr(each, "slot") for each in self._queued):
                self._served_at = self.prober.now
            self._queued = [r for r in self._queued if not (r.done or hasattr(r, "slot"))]
            # A queue that does not move takes nothing from the round.
            is_taking = self._queued and self.prober.now < self._served_at + TURN_S
            self._owed_s = max(self._owed_s + (POLL_S if is_taking else -POLL_S), 0.0)
            self._is_over = self._owed_s > (0.0 if self._is_over else TURN_S)
