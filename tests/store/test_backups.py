"""A backup is one cut through a running fleet, and its restore begins a new generation."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.core.access import Entry
from hopfleet.core.errors import InputError
from hopfleet.fleet import upkeep
from hopfleet.store import Fenced
from hopfleet.store.backups import copy_store
from hopfleet.store.disk import mark_restored
from hopfleet.store.logs import Writer
from tests.support.maps import Sketch
from tests.support.store import Cluster, batch, flip_bit, map_text, numbers, stalls


async def back_up(cluster):
    directory = cluster.root / f"backup{next(cluster.names)}"
    contents = await copy_store(cluster.switch.network("operator"), cluster.addresses, directory)
    assert not contents.lacks
    return directory


async def restore(cluster, backup, indexes=(0, 1, 2)):
    for index in indexes:
        cluster.restore(index, backup)
        mark_restored(cluster.directory(index))
    await cluster.start(*indexes)


@pytest.mark.parametrize("begin_ms", range(0, 120, 4))
async def test_a_backup_from_any_moment_has_all_that_was_confirmed_or_marked(cluster, begin_ms):
    """One replica answers at once. The other is far away, and has only the marks of late."""
    store, done = (await (await cluster.start()).settle()).client(), []
    await store.save_job(1, Sketch().job, epoch=1)

    async def rounds():
        for number in 1, 2:
            await (await store.take_over(number, 0, epoch=1)).save(batch(number))
            done.append(number)
            await store.seal(number)
            await store.publish(number, number, cluster.built(str(number)), epoch=1)
            await store.save_job(number + 1, Sketch().job, epoch=1)
            await store.prune(number + 1, number)

    async def gossip():
        while True:
            await cluster.running[1][0]._disk.remember(cluster.running[2][0]._disk.marks)
            await asyncio.sleep(0.001)

    cluster.switch.cut("client", "r1")
    cluster.switch.cut("operator", "r2")
    cluster.switch.delays_s[frozenset({"operator", "r1"})] = 0.02
    working, gossiping = asyncio.create_task(rounds()), asyncio.create_task(gossip())
    await asyncio.sleep(begin_ms / 1000)
    confirmed, backup = len(done), await back_up(cluster)
    await working
    gossiping.cancel()
    cluster.crash()
    cluster.switch.heal()
    await restore(cluster, backup)
    highest = await (store := cluster.client()).highest()
    assert await store.load_job(highest.round) or await store.load_job(highest.round - 1)
    if highest.version:
        assert await map_text(store, highest.version) == str(highest.version)
    if (last := highest.round if highest.sealed else confirmed) > highest.version:
        assert numbers(await store.seal(last)) == [last]
        await store.publish(last, last, cluster.built(str(last)), epoch=2)
        assert await map_text(store, last) == str(last)


@pytest.mark.parametrize("has_map", [True, False])
async def test_a_map_that_was_chosen_but_not_announced_is_published(cluster, has_map):
    """An earlier release's backup lacks it."""
    builder = (await (await cluster.start()).settle()).client()
    builder._merge = lambda _: asyncio.Event().wait()
    assert await stalls(builder.publish(1, 1, cluster.built("first"), epoch=1))
    backup = await back_up(cluster)
    if not has_map:
        shutil.rmtree(backup / "bundles", ignore_errors=True)
    cluster.crash()
    await restore(cluster, backup)
    await cluster.client().publish(1, 1, cluster.built("second"), epoch=2)
    assert await map_text(cluster.client(), 1) == ("first" if has_map else "second")


async def with_an_old_backup(cluster):
    store = (await cluster.start()).client()
    await store.publish(1, 1, cluster.built("old"), epoch=1)
    backup = await back_up(cluster)
    await store.publish(2, 2, cluster.built("new"), epoch=1)
    await store.prune(2, 2)
    await asyncio.sleep(10)
    return backup


@pytest.mark.parametrize(("size", "returning"), [(5, 3), (3, 2)])
async def test_a_disk_from_before_a_restore_prunes_nothing(cluster, size, returning):
    cluster = Cluster(cluster.root, size)
    backup, before = await with_an_old_backup(cluster), cluster.addresses
    cluster.stop()
    outdated, cluster.addresses = cluster.back_up(returning), before[:3]
    await restore(cluster, backup)
    await cluster.settle()
    if returning in cluster.running:
        cluster.crash(returning)
    cluster.addresses = before
    cluster.restore(returning, outdated)
    await cluster.start(returning)
    await asyncio.sleep(30)
    assert not cluster.serving(returning)
    assert await map_text(cluster.client(), 1) == "old"


async def test_a_backup_that_is_restored_on_one_replica_is_only_an_old_disk(cluster):
    backup = await with_an_old_backup(cluster)
    cluster.crash(2)
    await restore(cluster, backup, [2])
    assert not await stalls(cluster.settle())
    assert await map_text(cluster.client(), 2) == "new"


async def test_after_a_restore_one_replica_can_take_the_same_backup_but_no_later_one(cluster):
    backup, later = await with_an_old_backup(cluster), await back_up(cluster)
    cluster.stop()
    await restore(cluster, backup)
    await cluster.settle()
    for each in later, backup:
        cluster.crash(2)
        await restore(cluster, each, [2])
        assert await stalls(cluster.settle()) == (each == later)
        assert await map_text(cluster.client(), 1) == "old"


async def test_a_writer_that_read_its_log_before_a_restore_changes_nothing(cluster, monkeypatch):
    await (await cluster.start()).settle()
    log = await cluster.client().take_over(1, 0, epoch=1)
    await log.save(batch(0))
    backup = await back_up(cluster)
    await log.save(batch(1))
    append, thawed, late = Writer.append, asyncio.Event(), cluster.client()

    async def frozen(*arguments):
        await thawed.wait()
        await append(*arguments)

    monkeypatch.setattr(Writer, "append", frozen)
    successor = asyncio.create_task(late.take_over(1, 0, epoch=2))
    await asyncio.sleep(1)
    cluster.crash()
    await restore(cluster, backup)
    thawed.set()
    with pytest.raises(Fenced):
        await successor
    assert await stalls(late.set_aside(1))
    await (await cluster.client().take_over(1, 0, epoch=3)).save(batch(3))
    assert numbers(await cluster.client().read(1)) == [0, 3]


@pytest.mark.parametrize("harm", [None, "state", "segments/shard0.*", "bundles/map.*/content/m*"])
async def test_a_stopped_replicas_copy_is_checked_and_keeps_later_revocations(cluster, harm):
    store = (await (await cluster.start()).settle()).client()
    await store.access(token := Entry(1, False, "token", "gone"))
    await store.publish(1, 1, cluster.built("first"), epoch=1)
    await (await store.take_over(2, 0, epoch=1)).save(batch(7))
    await asyncio.sleep(10)
    cluster.stop(0)
    copy = cluster.back_up(0)
    await store.access(token._replace(turn=2, revoked=True))
    cluster.crash()
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    (path := cluster.root / "fleet.toml").write_text(f'{text}[[replica]]\nname = "b"\nhost = "b"')
    shutil.copytree(cluster.directory(1), (config := read_config(path)).store_dir("b"))
    if harm:
        flip_bit(harmed := next(copy.glob(harm)), harmed.stat().st_size - 1)
        with pytest.raises(InputError, match="damaged"):
            upkeep.restore(copy, config, "b")
        return
    with ThreadPoolExecutor() as aside:  # it runs a loop of its own
        aside.submit(upkeep.restore, copy, config, "b").result()
    for index in range(3):
        cluster.restore(index, config.store_dir("b"))
    store = (await cluster.start()).client()
    assert (await store.access())[token.key].revoked
    assert await map_text(store, 1) == "first" and numbers(await store.read(2)) == [7]
