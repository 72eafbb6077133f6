"""Saved batches: fencing, sealing, and replicas that fail."""

import asyncio
import errno
import os
import pickle
import shutil

import pyarrow as pa
import pytest

from hopfleet.core.errors import HopfleetError
from hopfleet.store import Fenced, NotKept, Sealed, files, protocol, segments, server
from tests.support.store import Cluster, batch, flip_bit, map_text, numbers, stalls


async def owner(cluster, *saved, epoch=1, shard=0, host="owner"):
    log = await cluster.client(host).take_over(1, shard, epoch)
    for number in saved:
        await log.save(batch(number))
    return log


def segment_file(cluster, index):
    (path,) = (cluster.directory(index) / "segments").iterdir()
    return path


async def saved_on_0_and_1_only(cluster, *saved):
    await (await cluster.start()).settle()
    log = await owner(cluster)
    cluster.switch.isolate("r2")
    for number in saved:
        await log.save(batch(number))
    cluster.switch.reset("owner")
    cluster.switch.cut("owner", "r2")
    return log


@pytest.mark.parametrize("size", [1, 3, 5])
async def test_batches_come_back_shard_by_shard_and_in_order(cluster, size):
    cluster = await Cluster(cluster.root, size).start()
    await owner(cluster, 100, 101, shard=10)
    await owner(cluster, 20, 21, shard=2)
    successor = await owner(cluster, 22, shard=2, epoch=2)
    assert numbers(successor.saved) == [20, 21]
    assert numbers(await cluster.client(beside=0).read(1)) == [20, 21, 22, 100, 101]
    assert numbers(await cluster.client().read(2)) == []


async def test_a_follower_gets_each_batch_once_across_takeovers(cluster):
    await cluster.start()
    first, batches = await owner(cluster, 1, 2), cluster.client(beside=0).follow(1)
    assert numbers(await anext(batches)) == [1, 2]
    assert numbers(await anext(batches)) == []
    await first.save(batch(3))
    await owner(cluster, 4, epoch=2)
    await owner(cluster, 10, shard=1)
    assert numbers(await anext(batches)) == [3, 4, 10]


async def test_batches_can_be_narrowed_and_sent_to_another_process(cluster):
    await cluster.start()
    findings = batch(1) | {"trees": pa.table({"tree": [0], "base": [0]})}
    await (await owner(cluster)).save(findings)
    batches = await cluster.client(beside=1).seal(1)
    assert list(batches) == list(pickle.loads(pickle.dumps(batches))) == [findings]
    assert list(batches.only(["members", "links"])) == [batch(1)]


async def test_a_deposed_owner_gets_nothing_more_acknowledged(cluster):
    await cluster.start()
    old = await owner(cluster, 1)
    await owner(cluster, 3, epoch=2)
    with pytest.raises(Fenced):
        await old.save(batch(2))
    with pytest.raises(Fenced):
        await owner(cluster, epoch=1)
    assert numbers(await cluster.client().seal(1)) == [1, 3]


async def test_of_two_owners_with_one_epoch_only_one_can_save(cluster):
    await cluster.start()
    first = await owner(cluster, 1)
    await owner(cluster, 3)
    with pytest.raises(Fenced):
        await first.save(batch(2))
    assert numbers(await cluster.client().seal(1)) == [1, 3]


async def test_a_batch_that_the_successor_did_not_see_never_appears(cluster):
    await (await cluster.start()).settle()
    old = await owner(cluster, 1, host="old")
    for source in "old", "r2":
        cluster.switch.cut(source, "r0")
        cluster.switch.cut(source, "r1")
    cluster.switch.cut("r2", "owner")
    assert await stalls(old.save(batch(2)))
    assert len(segments.scan(segment_file(cluster, 2))) == 3
    assert numbers((await owner(cluster, 3, epoch=2)).saved) == [1]
    cluster.switch.heal()
    await asyncio.sleep(10)
    assert numbers(await cluster.client(beside=2).seal(1)) == [1, 3]


async def test_a_batch_that_the_successor_did_see_outlives_its_only_holder(cluster, monkeypatch):
    monkeypatch.setattr(server, "REPAIR_S", 1000)
    await (await cluster.start()).settle()
    old = await owner(cluster, 1, host="old")
    cluster.switch.cut("old", "r0")
    cluster.switch.cut("old", "r1")
    assert await stalls(old.save(batch(2)))
    cluster.switch.cut("r0", "owner")
    assert numbers((await owner(cluster, epoch=2)).saved) == [1, 2]
    cluster.crash(2)
    assert numbers(await cluster.client().seal(1)) == [1, 2]


async def test_a_batch_is_refused_if_the_seal_comes_during_its_sync(cluster):
    await (await cluster.start()).settle()
    log = await owner(cluster, 1)
    loop = asyncio.get_running_loop()
    delays = iter([0, 0, 2, 2, 2])  # encoding is quick, and the three replicas' writes are slow
    loop.blocking_s = lambda: next(delays, 0)
    saving = asyncio.create_task(log.save(batch(2)))
    await asyncio.sleep(0.1)
    assert numbers(await cluster.client().seal(1)) == [1]
    with pytest.raises(Sealed):
        await saving
    assert len(segments.scan(segment_file(cluster, 0))) == 3
    with pytest.raises(Sealed):
        await owner(cluster, epoch=2)


async def test_a_minority_acknowledges_nothing(cluster):
    await (await cluster.start()).settle()
    log = await owner(cluster)
    cluster.crash(0)
    await log.save(batch(1))
    cluster.crash(1)
    assert await stalls(log.save(batch(2)))
    with pytest.raises(RuntimeError):
        await log.save(batch(3))


@pytest.mark.parametrize("call", ["write", "fsync"])
async def test_full_disks_acknowledge_nothing_until_there_is_room(cluster, monkeypatch, call):
    await (await cluster.start()).settle()
    log = await owner(cluster, 1)
    write = os.write

    def full(descriptor, data=None):
        if data is None:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(descriptor, data[:20])

    with monkeypatch.context() as patch:
        patch.setattr(os, call, full)
        saving = asyncio.create_task(log.save(batch(2)))
        assert await stalls(asyncio.shield(saving), 5)
    await saving
    await log.save(batch(3))
    cluster.crash()
    await cluster.start()
    assert numbers(await cluster.client().seal(1)) == [1, 2, 3]


async def test_a_reader_with_a_full_disk_fails_and_does_not_wait(cluster, monkeypatch):
    await cluster.start()
    await owner(cluster, 1)
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)

    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "write", full)
    monkeypatch.setattr(os, "pwrite", full)
    for reading in cluster.client().read(1), map_text(cluster.client(), 1):
        with pytest.raises(HopfleetError, match="disk is full"):
            await reading


@pytest.mark.parametrize("loss", ["empty", "old"])
async def test_a_replica_that_lost_data_does_not_answer_until_it_has_caught_up(cluster, loss):
    log = await saved_on_0_and_1_only(cluster, 1)
    backup = cluster.back_up(0)
    await log.save(batch(2))
    cluster.crash(0, 1)
    cluster.restore(0, backup) if loss == "old" else cluster.wipe(0)
    cluster.switch.isolated.clear()
    await cluster.start(0)
    assert await stalls(cluster.client().read(1))  # 0 and 2 are a majority that lacks the batch
    await (await cluster.start(1)).settle()
    cluster.crash(1)
    assert numbers(await cluster.client().seal(1)) == [1, 2]


async def test_an_acknowledgement_from_a_replaced_incarnation_does_not_count(cluster, monkeypatch):
    monkeypatch.setattr(server, "REPAIR_S", 1000)
    await (await cluster.start()).settle()
    log = await owner(cluster)
    cluster.switch.cut("owner", "r1")
    cluster.switch.cut("owner", "r2")
    saving = asyncio.create_task(log.save(batch(1)))
    await asyncio.sleep(0.5)  # replica 0 has acknowledged
    cluster.crash(0)
    cluster.wipe(0)
    await (await cluster.start(0)).settle()
    cluster.switch.heal()
    cluster.switch.isolate("r2")
    await saving
    assert len(segments.scan(segment_file(cluster, 0))) == 2


async def test_a_fence_survives_the_loss_of_a_disk_that_held_it(cluster):
    old = await saved_on_0_and_1_only(cluster, 1)
    await cluster.client().seal(1)
    cluster.crash(0)
    cluster.wipe(0)
    cluster.switch.heal()
    await (await cluster.start(0)).settle()
    cluster.crash(1)
    with pytest.raises(Sealed):
        await old.save(batch(2))


@pytest.mark.parametrize("end", ["stop", "crash"])
async def test_a_bare_majority_resumes_only_once_the_operator_names_the_lost_one(cluster, end):
    await saved_on_0_and_1_only(cluster, 1, 2)
    getattr(cluster, end)()
    cluster.switch.heal()
    await cluster.start(1, 2)
    for cluster.lost in (), [2]:
        assert await stalls(cluster.client().read(1))
    cluster.lost = [0]
    assert numbers((await owner(cluster, 3, epoch=2)).saved) == [1, 2]
    assert not (await cluster.client().highest()).is_held


@pytest.mark.parametrize("disk", ["empty", "copy"])
async def test_that_word_makes_no_majority_of_a_disk_that_is_known_to_be_another(cluster, disk):
    await (await cluster.start()).settle()
    copy = cluster.back_up(1)
    cluster.crash()
    cluster.restore(1, copy) if disk == "copy" else cluster.wipe(1)
    cluster.lost = [0]
    assert await stalls((await cluster.start(1, 2)).client().highest())


@pytest.mark.parametrize("size", [1, 3])
async def test_empty_disks_found_no_fleet_by_themselves(cluster, size):
    cluster = Cluster(cluster.root, size)
    await (await cluster.start()).client().publish(1, 1, cluster.built("a"), epoch=1)
    cluster.may_found = False
    for index in range(size):
        cluster.wipe(index)  # while in use
    assert await stalls(cluster.client().highest())
    cluster.crash()
    assert await stalls((await cluster.start()).client().highest())
    cluster.may_found = True
    assert not (await cluster.client().highest()).is_held


async def test_a_clean_stop_is_not_trusted_once_files_are_gone(cluster):
    await saved_on_0_and_1_only(cluster, 1, 2)
    cluster.stop()
    cluster.switch.heal()
    segment_file(cluster, 1).unlink()
    await cluster.start(1, 2)
    assert await stalls(cluster.client().read(1))


async def test_a_disk_that_is_wiped_while_in_use_is_rebuilt(cluster):
    log = await saved_on_0_and_1_only(cluster, 1)
    shutil.rmtree(cluster.directory(0))
    saving = asyncio.create_task(log.save(batch(2)))
    assert await stalls(asyncio.shield(saving))
    cluster.switch.heal()
    await saving
    await cluster.settle()
    cluster.crash(1)
    assert numbers(await cluster.client().seal(1)) == [1, 2]


async def test_replicas_repair_each_other(cluster):
    await saved_on_0_and_1_only(cluster, *range(50))
    cluster.switch.isolated.clear()
    await asyncio.sleep(10)
    assert len(segments.scan(segment_file(cluster, 2))) == 51


@pytest.mark.parametrize("found_by", ["a reader", "the scrub"])
async def test_a_corrupt_batch_is_never_read_and_is_replaced(cluster, found_by):
    await saved_on_0_and_1_only(cluster, 1, 2, 3)
    cluster.switch.heal()
    path = segment_file(cluster, 0)
    flip_bit(path, segments.scan(path)[2] + 40)
    assert 2 not in segments.scan(path)
    if found_by == "a reader":
        assert numbers(await cluster.client(beside=0).read(1)) == [1, 2, 3]
    await asyncio.sleep(10 if found_by == "a reader" else server.SCRUB_S + 10)
    assert 2 in segments.scan(path)


async def test_pruning_frees_the_disks_and_spares_a_reader(cluster, monkeypatch):
    monkeypatch.setattr(files, "IDLE_S", 0)
    await cluster.start()
    log = await owner(cluster, 1, 2)
    store = cluster.client(beside=0)
    batches = await store.read(1)
    await store.prune(2, 0)
    await log.save(batch(3))  # the latest round stays
    await store.seal(2)
    await store.prune(2, 0)
    await asyncio.sleep(20)
    assert not list(cluster.root.glob("r*/segments/*"))
    assert numbers(batches) == [1, 2]
    with pytest.raises(NotKept):
        await store.read(1)
    del batches
    assert not list(cluster.root.glob("r*/scratch/*"))


async def test_an_oversized_batch_is_refused_at_once(cluster, monkeypatch):
    await cluster.start()
    log = await owner(cluster)
    monkeypatch.setattr(protocol, "MAX_RECORD_BYTES", 100)
    with pytest.raises(HopfleetError, match="limits"):
        await log.save(batch(1))
