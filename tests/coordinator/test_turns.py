"""Bookings are answered between the long Reports that a new keeper gets."""

import asyncio
from inspect import isawaitable

from hopfleet.coordinator.hosting.turns import Turns
from tests.support.simulated_loop import simulate


def test_long_calls_that_come_together_leave_gaps_and_short_ones_run_at_once():
    async def scenario():
        loop, turns, gaps = asyncio.get_running_loop(), Turns(), []

        def report():
            loop.clock.now += 0.2
            return "advice"

        first, *others = (turns.take(report) for _ in range(24))
        waiting = asyncio.gather(*others)
        while not waiting.done():
            began = loop.time()
            await asyncio.sleep(0.01)
            gaps.append(loop.time() - began)
        assert [first, *waiting.result()] == ["advice"] * 24 and max(gaps) < 0.25
        await asyncio.sleep(0.2)
        assert not any(isawaitable(turns.take(list)) for _ in range(24))

    simulate(scenario())
