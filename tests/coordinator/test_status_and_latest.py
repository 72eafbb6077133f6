"""`status` names no older map than readers may have got from the result store."""

import asyncio
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.rounds.status import _refresh
from hopfleet.net import Unavailable
from tests.coordinator.test_recovery import manifest, probing, rounds
from tests.support.simulated_loop import simulate


def version_shown(cluster, recorded_after_s):
    async def scenario():
        view = SimpleNamespace(store=await rounds(cluster, 1, 1), state=probing(2).sealed())
        recorded_at = (clock := asyncio.get_running_loop().time)() + recorded_after_s

        async def refresh():
            if clock() >= recorded_at:
                view.state = view.state.published(manifest(2))

        view.refresh = refresh
        await _refresh(view)
        return view.state.version

    return simulate(scenario())


def test_it_waits_for_a_publication_to_be_recorded(cluster):
    assert version_shown(cluster, 2) == 2


def test_it_refuses_while_the_record_stays_behind(cluster):
    with pytest.raises(Unavailable):
        version_shown(cluster, 60)
