import pytest

from hopfleet.store import Fenced
from tests.support.maps import Sketch
from tests.support.simulated_loop import simulate


def test_a_deposed_leader_begins_no_round_behind_a_fence(cluster):
    async def scenario():
        store, job = (await cluster.start()).client(), Sketch().job
        await store.save_job(1, job, epoch=1)
        assert not await store.fence_job(2, epoch=2)
        assert (await store.highest()).round == 1
        with pytest.raises(Fenced):
            await store.save_job(2, job, epoch=1)
        assert await store.load_job(2) is None
        await store.save_job(2, job, epoch=2)
        assert await store.fence_job(2, epoch=3)

    simulate(scenario())
