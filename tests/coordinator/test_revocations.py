"""A restored fleet hears its agents before it accepts a token."""

import asyncio

import pytest

from hopfleet.coordinator.revocations import Revocations
from hopfleet.coordinator.seals import Seals
from tests.support.simulated_loop import simulate
from tests.support.store import stalls


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_after_a_restore_do_tokens_wait_for_the_agents(cluster, is_restored):
    async def scenario():
        revocations = Revocations((await cluster.start()).client(), Seals(b"key"), is_restored)
        has_leader = asyncio.Event()
        running = asyncio.create_task(revocations.run(has_leader.is_set))
        assert await stalls(revocations.are_known.wait()) == is_restored
        has_leader.set()
        assert await stalls(revocations.are_known.wait(), 5) == is_restored
        assert not await stalls(revocations.are_known.wait(), 5)
        running.cancel()

    simulate(scenario())
