"""Too many live traces are no mistake of the caller's."""

import asyncio
from types import SimpleNamespace

import pytest

from hopfleet.coordinator import calls
from hopfleet.coordinator.hosting import roles
from hopfleet.net import Unavailable


def test_a_trace_past_the_limit_may_be_tried_again():
    results = SimpleNamespace(done=False, value=[])
    shard = SimpleNamespace(
        lease_renewal=SimpleNamespace(state=SimpleNamespace(paused=False, unchecked=False)),
        planner=SimpleNamespace(trace=lambda *_: results),
        _traces=0,
    )

    def trace():
        return roles._ShardRole._trace(shard, calls.Trace("v0", bytes(16)), None)

    async def crowd():
        running = asyncio.gather(*(trace() for _ in range(roles.MAX_TRACES)))
        await asyncio.sleep(0)
        with pytest.raises(Unavailable, match="running already"):
            await trace()
        results.done = True
        await running
        assert await trace() == []

    asyncio.run(crowd())
