"""A function on another core."""

import asyncio
import os
import signal
import time
from itertools import count

import pytest

from hopfleet.coordinator import processes
from hopfleet.coordinator.processes import Died, Helper


def test_a_helper_keeps_its_state_and_carries_large_messages():
    calls = count()

    async def ask():
        helper = Helper("helper", lambda data: (next(calls), data * 2))
        try:
            return [await helper.call(b"x" * size) for size in (1, 1 << 20)]
        finally:
            os.kill(helper.pid, signal.SIGKILL)
            os.waitpid(helper.pid, 0)

    assert asyncio.run(ask()) == [(0, b"xx"), (1, b"x" * (2 << 20))]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_nobody_waits_for_ever_for_a_helper_that_is_dead_or_frozen(how, monkeypatch):
    monkeypatch.setattr(processes, "BEAT_S", 0.01)

    async def ask():
        helper = Helper("helper", lambda _: os.kill(os.getpid(), how))
        with pytest.raises(Died):
            await helper.call(None)
        os.waitpid(helper.pid, 0)

    asyncio.run(ask())


def test_a_helper_that_waits_for_its_busy_caller_is_not_frozen(monkeypatch):
    monkeypatch.setattr(processes, "BEAT_S", 0.02)
    turns = count()

    async def keep_busy():
        for _ in turns:
            time.sleep(0.05)
            await asyncio.sleep(0)

    async def ask():
        helper = Helper("helper", lambda data: data)
        busy = asyncio.create_task(keep_busy())
        try:
            return await helper.call(bytes(20 << 20))
        finally:
            busy.cancel()
            os.kill(helper.pid, signal.SIGKILL)
            os.waitpid(helper.pid, 0)

    assert asyncio.run(ask()) == bytes(20 << 20)
    assert next(turns) < 80  # it fills a socket's buffer 200 times
