"""A restored fleet hears its agents before it accepts a token."""

import asyncio
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.backend import FleetBackend
from hopfleet.coordinator.revocations import Revocations
from hopfleet.coordinator.seals import Seals
from hopfleet.net.authority import make_credentials
from tests.store.test_backups import back_up, restore
from tests.support.simulated_loop import simulate
from tests.support.store import stalls


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_after_a_restore_do_tokens_wait_for_the_agents(cluster, is_restored):
    make_credentials(cluster.root)
    seals = Seals(cluster.root, "revocations")

    async def scenario():
        await (await cluster.start()).settle()
        if is_restored:
            backup = await back_up(cluster)
            cluster.crash()
            await restore(cluster, backup)
        revocations = Revocations(cluster.client(), seals)
        api = SimpleNamespace(_view=SimpleNamespace(store=cluster.client()))
        has_leader = asyncio.Event()
        running = asyncio.create_task(revocations.run(has_leader.is_set))
        assert await stalls(FleetBackend.access(api)) == is_restored
        has_leader.set()
        assert await stalls(FleetBackend.access(api), 5) == is_restored
        assert not await stalls(FleetBackend.access(api), 5)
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
