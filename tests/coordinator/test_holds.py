"""A fleet that has gone back in time waits for the operator's word, and no other fleet does."""

import asyncio
import random
import time
from itertools import combinations_with_replacement
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.backend import FleetBackend
from hopfleet.coordinator.replicas.admission import change_access
from hopfleet.coordinator.rounds.recovery import heeded, squared
from hopfleet.coordinator.state import State
from hopfleet.core.access import Entry
from hopfleet.core.history import Memory, next_edition, number_by_clock
from hopfleet.net import Unavailable
from tests.coordinator.test_recovery import CONFIG, rounds
from tests.store.test_backups import back_up, restore
from tests.support.simulated_loop import simulate


async def confirm(store):
    await store.confirm((await store.highest()).restored_at, number_by_clock())


@pytest.mark.parametrize("disks", ["kkk", "kke", "kkc", "kee", "kcc", "kec", "ccc", "rrr"])
def test_it_is_held_if_most_disks_are_empty_copied_or_restored_and_not_kept(cluster, disks):
    async def scenario():
        store = await rounds(cluster, 1)
        backup = await back_up(cluster)
        cluster.crash()
        for index, kind in enumerate(disks):
            if kind == "e":
                cluster.wipe(index)
            elif kind == "c":
                cluster.restore(index, cluster.back_up(index))
        await (restore(cluster, backup) if "r" in disks else cluster.start())
        for _ in range(2):  # a restart does not end the hold
            await cluster.settle()
            assert (await cluster.client().highest()).is_held == (disks.count("k") < 2)
            cluster.crash()
            await cluster.start()
        await confirm(store := cluster.client())
        cluster.crash()
        await cluster.start()
        assert not (await store.highest()).is_held

    simulate(scenario())


@pytest.mark.parametrize("seed", range(70))
def test_however_their_starts_interleave_only_copies_are_held(cluster, seed):
    async def scenario():
        chance = random.Random(seed)
        asyncio.get_running_loop().blocking_s = lambda: chance.expovariate(1000)
        for pair in combinations_with_replacement(["r0", "r1", "r2"], 2):
            cluster.switch.delays_s[frozenset(pair)] = chance.expovariate(50)
        for is_copy in False, False, True:
            for index in range(3) if is_copy else ():
                cluster.restore(index, cluster.back_up(index))
            await (await cluster.start()).settle()
            assert (await cluster.client().highest()).is_held == is_copy
            cluster.crash()

    simulate(scenario())


def test_a_token_that_the_backup_has_can_be_revoked_before_it_is_accepted(cluster):
    async def scenario():
        store = (await (await cluster.start()).settle()).client()
        await store.access(token := Entry(1, False, "token", "gone"))
        backup = await back_up(cluster)
        cluster.crash()
        await restore(cluster, backup)
        api = SimpleNamespace(
            _view=SimpleNamespace(store=(store := cluster.client()), config=CONFIG),
            _is_vouched_for=asyncio.Event(),
        )
        api._is_vouched_for.set()
        await asyncio.sleep(300)
        with pytest.raises(Unavailable, match="hopfleet confirm"):
            await FleetBackend.access(api)
        await change_access(store, token._replace(revoked=True))
        await confirm(store)
        assert [each.revoked for each in await FleetBackend.access(api)] == [True]

    simulate(scenario())


def test_a_confirmation_in_the_backup_does_not_count_though_the_clock_is_behind(
    cluster, monkeypatch
):
    async def scenario():
        await (store := await rounds(cluster, 1)).note_gone_back()
        await confirm(store)
        backup = await back_up(cluster)
        cluster.crash()
        monkeypatch.setattr(time, "time_ns", lambda: 1)
        await restore(cluster, backup)
        assert (await cluster.client().highest()).is_held

    simulate(scenario())


def test_an_agent_shows_snapshots_once_and_the_numbers_jump(cluster):
    async def is_held_by(store, edition):
        return (await heeded(store, [Memory(edition)]))[0].is_held

    async def scenario():
        store = await rounds(cluster, 1)
        await store.add_editions([kept := next_edition([])])
        assert not await is_held_by(store, kept)
        assert (await squared(State(), store, CONFIG)).next_round == 2
        assert await is_held_by(store, lost := next_edition([kept]))
        await confirm(store)
        assert not await is_held_by(store, next_edition([lost]))  # a late agent's
        state = await squared(State(), store, CONFIG)
        assert state.next_round > 10**7
        assert await is_held_by(store, next_edition([kept], state.used))  # later snapshots

    simulate(scenario())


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
