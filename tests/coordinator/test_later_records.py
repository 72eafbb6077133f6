"""A control store that is restored from a later backup than the result store."""

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.rounds.recovery import squared
from hopfleet.coordinator.state import State
from hopfleet.core.job import Schedule
from tests.coordinator.test_recovery import CONFIG, manifest, probing, rounds
from tests.support.simulated_loop import simulate

LATER = [State().published(manifest(2)), probing(3), probing(3).sealed(), probing(7)]


@pytest.mark.parametrize("record", LATER)
@pytest.mark.parametrize("backup", ["running", "cancelled", "set aside", "finished"])
def test_the_backups_unfinished_round_begins_again_without_a_schedule(cluster, record, backup):
    async def scenario():
        store = await rounds(cluster, 1, running=backup != "finished")
        if backup == "cancelled":
            await store.cancel(2)
        if backup == "set aside":
            await store.set_aside(2)
        state = await squared(record, store, CONFIG)
        assert replace(await squared(state, store, CONFIG), revision=state.revision) == state
        return state

    state = simulate(scenario())
    assert state.next_round == record.latest_round + 1
    assert (state.next_start(Schedule(0, 2)) is not None) == (backup == "running")
