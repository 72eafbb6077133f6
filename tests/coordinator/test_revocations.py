"""A restored fleet hears its agents before it accepts a token."""

import asyncio

import pytest

from hopfleet.coordinator.revocations import Revocations
from hopfleet.coordinator.seals import Seals
from hopfleet.net.authority import make_credentials
from tests.support.simulated_loop import simulate
from tests.support.store import stalls


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_after_a_restore_do_tokens_wait_for_the_agents(cluster, is_restored):
    make_credentials(cluster.root)
    seals = Seals(cluster.root, "revocations")

    async def scenario():
        revocations = Revocations((await cluster.start()).client(), seals, is_restored)
        has_leader = asyncio.Event()
        running = asyncio.create_task(revocations.run(has_leader.is_set))
        assert await stalls(revocations.are_known.wait()) == is_restored
        has_leader.set()
        assert await stalls(revocations.are_known.wait(), 5) == is_restored
        assert not await stalls(revocations.are_known.wait(), 5)
        running.cancel()

    simulate(scenario())


def test_a_reissued_replica_trusts_what_the_lost_ones_signed_and_nothing_else(tmp_path):
    make_credentials(tmp_path)
    sealed = Seals(tmp_path, "revocations").sealed(b"gone")
    (tmp_path / "worker.pem").replace(own := tmp_path / "coordinator.pem")
    by_a_worker = Seals(tmp_path, "revocations").sealed(b"gone")
    own.unlink()
    make_credentials(tmp_path)
    assert (seals := Seals(tmp_path, "revocations")).opened(sealed) == b"gone"
    assert not any(map(seals.opened, [by_a_worker, sealed.replace(b"gone", b"noc!"), b"", b"junk"]))
    assert not Seals(tmp_path, "budgets").opened(sealed)
