"""A restored fleet hears its agents before it accepts a token."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from hopfleet.agent.routes import DETOUR_S
from hopfleet.control.tenure import TenureLost
from hopfleet.coordinator.admission import change_access
from hopfleet.coordinator.backend import FleetBackend
from hopfleet.coordinator.leader import Leader
from hopfleet.coordinator.revocations import Revocations
from hopfleet.coordinator.seals import Seals
from hopfleet.coordinator.state import State
from hopfleet.core.access import Entry
from hopfleet.core.history import Memory
from hopfleet.net.authority import make_credentials
from hopfleet.store.transfer import together
from tests.store.test_backups import back_up, restore
from tests.support.known import known_issue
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


def test_so_do_probes_and_the_next_rounds_number(cluster):
    class Restored(Leader):
        async def _change(self, change):
            self._state = change(self._state)

        async def _check_files(self):
            raise TenureLost(self._state.next_round)

    async def scenario():
        await (await cluster.start()).settle()
        backup = await back_up(cluster)
        cluster.crash()
        await restore(cluster, backup)
        loop, memories = asyncio.get_running_loop(), set()
        loop.call_later(DETOUR_S[1], memories.add, Memory(version=7))
        view = SimpleNamespace(
            config=SimpleNamespace(credentials=cluster.root, addresses=["a"]),
            store=cluster.client(),
            ask=lambda *_: asyncio.sleep(0, memories),
        )
        (leader := Restored(view, None, None))._state = State(unchecked=True, editions=())
        await together([leader._lead(), Revocations(view.store, None).run(lambda: True)])

    make_credentials(cluster.root)
    with pytest.raises(TenureLost, match=r"^8$"):
        simulate(scenario())


@known_issue("A restore can forget a revocation")
def test_a_token_stays_revoked_though_no_agent_returns(cluster):
    async def scenario():
        store = (await (await cluster.start()).settle()).client()
        await store.access(token := Entry(1, False, "token", "gone"))
        backup = await back_up(cluster)
        await store.access(token._replace(turn=2, revoked=True))
        cluster.crash()
        await restore(cluster, backup)
        running = asyncio.create_task(
            Revocations(store := cluster.client(), None).run(lambda: True)
        )
        entries = await store.settled_access()
        running.cancel()
        return entries[token.key]

    assert simulate(scenario()).revoked


@pytest.mark.parametrize("is_repeat", [False, True])
def test_a_revocation_outranks_an_earlier_grant_that_a_restore_had_lost(cluster, is_repeat):
    async def scenario():
        store = (await (await cluster.start()).settle()).client()
        backup, revocation = await back_up(cluster), Entry(0, True, "agent", "oslo")
        await change_access(store, revocation)
        backup = await back_up(cluster) if is_repeat else backup
        (grant,) = await change_access(store, revocation._replace(revoked=False))
        cluster.crash()
        time.sleep(0.005)
        await restore(cluster, backup)
        await change_access(store := cluster.client(), revocation)
        return (await store.access(grant))[grant.key]

    assert simulate(scenario()).revoked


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
