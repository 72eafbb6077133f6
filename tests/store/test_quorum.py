"""Majorities are counted by the replicas' own list, whatever a caller was told."""

import asyncio

import pytest

from hopfleet.store import Store
from hopfleet.store.disk import read_marks
from hopfleet.store.marks import Marks
from tests.store.test_backups import back_up, restore
from tests.support.store import batch, numbers, stalls


@pytest.mark.parametrize("given", ["2", "1", "12", "02", "210", "222", "2012", "01234"])
async def test_no_list_makes_one_replica_a_majority_or_two_less_than_one(cluster, given):
    await (await cluster.start()).settle()
    addresses = [f"r{n}:1" for n in given]
    store = Store(cluster.switch.network("client"), addresses, cluster.root / "cache")
    log = await asyncio.wait_for(store.take_over(1, 0, epoch=1), 60)
    for lone in range(3):
        others = [f"r{n}" for n in range(3) if n != lone]
        cluster.switch.cut("client", others[0])
        assert not await stalls(log.save(batch(lone)))
        cluster.switch.cut("client", others[1])
        assert await stalls(store.highest())
        cluster.switch.heal()


async def grow(cluster, told):
    cluster.addresses = [*cluster.addresses, "r3:1", "r4:1"]
    for index in told:
        cluster.running[index][0].count_with(cluster.addresses)
    await cluster.start(3, 4)


async def test_newcomers_catch_up_while_an_earlier_replica_is_down(cluster):
    await (await cluster.start()).settle()
    log = await cluster.client().take_over(1, 0, epoch=1)
    await log.save(batch(1))
    cluster.crash(2)
    await grow(cluster, told=[0, 1])
    assert not await stalls(log.save(batch(2)))
    await cluster.settle()
    cluster.crash(0)
    assert numbers(await cluster.client().read(1)) == [1, 2]


@pytest.mark.parametrize("is_marked", [True, False])
async def test_also_if_the_fleet_had_as_many_before_a_restore(cluster, monkeypatch, is_marked):
    if not is_marked:
        monkeypatch.setattr(Marks, "restored", lambda marks, _: marks)
    await (await cluster.start()).settle()
    await grow(cluster, told=[0, 1, 2])
    await cluster.settle()
    backup = await back_up(cluster)
    cluster.crash()
    for index in 3, 4:
        cluster.wipe(index)
    cluster.addresses = cluster.addresses[:3]
    await restore(cluster, backup)
    await cluster.settle()
    cluster.crash(2)
    await grow(cluster, told=[0, 1])
    assert not await stalls(cluster.settle())


async def test_but_not_once_they_have_voted_and_lost_their_disks(cluster):
    await (await cluster.start()).settle()
    await grow(cluster, told=[0, 1, 2])
    await cluster.settle()
    for host in "r0", "r1":
        cluster.switch.isolate(host)
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(1))
    cluster.crash(2, 3, 4)
    for host in "r0", "r1", "client":
        for pipe in (each for each in cluster.switch.pipes if each.other.host == host):
            pipe.other.abort()
    cluster.switch.heal()
    for index in 3, 4:
        cluster.wipe(index)
    await cluster.start(3, 4)
    assert await stalls(cluster.client().read(1))
    await cluster.start(2)
    assert numbers(await cluster.client().read(1)) == [1]


async def test_one_that_missed_a_growth_does_not_take_the_newcomers_for_removed(cluster):
    await (await cluster.start()).settle()
    await grow(cluster, told=[0, 1])
    await cluster.settle()
    await asyncio.sleep(10)
    cluster.crash(2)
    assert {3, 4} < read_marks(cluster.directory(2)).incarnations.keys()
    cluster.addresses = cluster.addresses[:3]
    await (await cluster.start(2)).settle()
    assert not read_marks(cluster.directory(2)).removed


async def test_a_disk_from_before_a_growth_from_one_has_no_vote(cluster):
    three, cluster.addresses = cluster.addresses, cluster.addresses[:1]
    await (await cluster.start(0)).settle()
    snapshot, cluster.addresses = cluster.back_up(0), three
    cluster.running[0][0].count_with(three)
    await (await cluster.start(1, 2)).settle()
    await cluster.client().publish(1, 1, cluster.built("first"), epoch=1)
    await asyncio.sleep(10)
    cluster.crash(0)
    cluster.restore(0, snapshot)
    cluster.addresses = three[:1]
    await (await cluster.start(0)).settle()
    store = Store(cluster.switch.network("client"), three, cluster.root / "cache", knows_all=True)
    cluster.switch.delays_s[frozenset({"client", "r0"})] = 0.0
    assert (await store.highest()).version == 1
    cluster.crash(2)
    assert await stalls(store.highest())
