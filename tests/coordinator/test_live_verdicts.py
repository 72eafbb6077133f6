"""A shard that is cut off hears no agent, and must not blame one."""

import asyncio
import itertools
import time
from types import SimpleNamespace

import pytest

from hopfleet.control.role_lease import TERM_S
from hopfleet.coordinator import calls
from hopfleet.coordinator.hosting import roles
from hopfleet.coordinator.state import State
from hopfleet.core.errors import HopfleetError
from hopfleet.net import Refused, Unavailable


@pytest.mark.parametrize(("is_cut_off", "answer"), [(False, Refused), (True, Unavailable)])
def test_a_failed_trace_is_final_only_if_its_shard_still_reaches_the_fleet(is_cut_off, answer):
    role_lease = SimpleNamespace(held_until=time.monotonic() + 1)
    failed = SimpleNamespace(done=True, value=HopfleetError("the agent of oslo is down"))
    shard = object.__new__(roles._ShardRole)
    shard.lease_renewal, shard._traces = SimpleNamespace(state=State(), role_lease=role_lease), 0
    shard.planner = SimpleNamespace(trace=lambda *_: failed)

    async def scenario():
        tracing = asyncio.create_task(shard._trace(calls.Trace("oslo", bytes(16)), None))
        while not tracing.done():
            await asyncio.sleep(0)
            if not is_cut_off:
                role_lease.held_until = time.monotonic() + TERM_S
        return tracing.exception()

    assert type(asyncio.run(scenario())) is answer


@pytest.mark.parametrize(("ago_s", "answer"), [(0, Unavailable), (9, Unavailable), (11, Refused)])
def test_nor_if_its_agents_may_not_be_back_after_an_outage(monkeypatch, ago_s, answer):
    monkeypatch.setattr(roles, "monotonic", lambda: now)
    role_lease = SimpleNamespace(held_until=0)
    failed = SimpleNamespace(done=True, value=HopfleetError("the agent of oslo is down"))
    shard = object.__new__(roles._ShardRole)
    shard.lease_renewal, shard._traces = SimpleNamespace(state=State(), role_lease=role_lease), 0
    shard.planner = SimpleNamespace(trace=lambda *_: failed)
    now = 100
    shard._dispatch()
    now += ago_s
    role_lease.held_until = now + TERM_S
    with pytest.raises((Refused, Unavailable)) as caught:
        asyncio.run(shard._trace(calls.Trace("oslo", bytes(16)), None))
    assert caught.type is answer


def test_a_trace_that_has_run_out_of_time_is_not_tried_again(monkeypatch):
    clock = itertools.count(100, 10)
    monkeypatch.setattr(roles, "monotonic", lambda: next(clock))
    shard = object.__new__(roles._ShardRole)
    shard.lease_renewal, shard._traces, shard._lapsed_at = SimpleNamespace(state=State()), 0, 120
    shard.planner = SimpleNamespace(trace=lambda *_: SimpleNamespace(done=False))
    with pytest.raises((Refused, Unavailable)) as caught:
        asyncio.run(shard._trace(calls.Trace("oslo", bytes(16)), None))
    assert caught.type is Refused
