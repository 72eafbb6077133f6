"""A shard that is cut off hears no agent, and must not blame one."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from hopfleet.control.tenure import TERM_S
from hopfleet.coordinator import calls, worker
from hopfleet.coordinator.state import State
from hopfleet.core.errors import HopfleetError
from hopfleet.net import Refused, Unavailable


@pytest.mark.parametrize(("is_cut_off", "answer"), [(False, Refused), (True, Unavailable)])
def test_a_failed_trace_is_final_only_if_its_shard_still_reaches_the_fleet(is_cut_off, answer):
    tenure = SimpleNamespace(held_until=time.monotonic() + 1)
    failed = SimpleNamespace(done=True, value=HopfleetError("the agent of oslo is down"))
    shard = object.__new__(worker._ShardWorker)
    shard.mandate, shard._traces = SimpleNamespace(state=State(), tenure=tenure), 0
    shard.planner = SimpleNamespace(trace=lambda *_: failed)

    async def scenario():
        tracing = asyncio.create_task(shard._trace(calls.Trace("oslo", bytes(16)), None))
        while not tracing.done():
            await asyncio.sleep(0)
            if not is_cut_off:
                tenure.held_until = time.monotonic() + TERM_S
        return tracing.exception()

    assert type(asyncio.run(scenario())) is answer
