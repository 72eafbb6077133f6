"""Disks that come from a backup, and clocks that step."""

import asyncio
import errno
import os
import time
from itertools import product

import pytest

from hopfleet.store import Fenced, KeptMaps, Lost, disk, files, segments, server, shelf
from hopfleet.store.shelf import Shelf
from tests.support.maps import Sketch
from tests.support.store import Cluster, batch, flip_bit, map_text, numbers, stalls


async def test_a_backup_of_a_stopped_replica_is_not_taken_for_a_clean_stop(cluster):
    await (await cluster.start()).settle()
    cluster.stop(1)
    backup = cluster.back_up(1)
    await (await cluster.start(1)).settle()
    cluster.switch.isolate("r2")
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(7))
    cluster.stop()
    cluster.switch.heal()
    cluster.restore(1, backup)
    await cluster.start(1, 2)
    assert await stalls(cluster.client().read(1))
    await cluster.start(0)
    assert numbers(await cluster.client().read(1)) == [7]


@pytest.mark.parametrize("has_witness", [True, False])
async def test_nor_is_a_snapshot_of_its_whole_disk(cluster, monkeypatch, has_witness):
    monkeypatch.setattr(disk, "_home", lambda _: (1, 1))
    await (await cluster.start()).settle()
    cluster.stop(*[1] if has_witness else [])
    snapshot = cluster.back_up(1)
    cluster.lost = () if has_witness else [2]  # which then never hears of this start
    await (await cluster.start(*[1] if has_witness else [0, 1])).settle()
    cluster.lost = ()
    cluster.switch.isolate("r2")
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(7))
    cluster.stop()
    cluster.switch.heal()
    cluster.restore(1, snapshot)
    await cluster.start(1, 2)
    assert await stalls(cluster.client().read(1))
    await cluster.start(0)
    assert numbers(await cluster.client().read(1)) == [7]


async def test_a_backup_with_a_bad_record_gives_an_error_and_not_a_hang(cluster):
    await (await cluster.start()).settle()
    log = await cluster.client().take_over(1, 0, epoch=1)
    for number in range(3):
        await log.save(batch(number))
    await asyncio.sleep(10)
    cluster.stop()
    backup = cluster.back_up(0)
    (segment,) = backup.glob("segments/shard0.*")
    flip_bit(segment, segment.stat().st_size // 2)
    for index in range(3):
        cluster.restore(index, backup)
    await (await cluster.start()).settle()
    cluster.switch.isolate("r2")
    assert await stalls(cluster.client().read(1))  # it may have the record
    cluster.switch.heal()
    with pytest.raises(Lost, match="record 2 of shard0"):
        await asyncio.wait_for(cluster.client().read(1), 60)


@pytest.mark.parametrize("end", ["stop", "crash"])
async def test_so_does_a_last_record_that_is_damaged_everywhere(cluster, end):
    await (await cluster.start()).settle()
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(0))
    await asyncio.sleep(10)
    getattr(cluster, end)()
    for segment in cluster.root.glob("r*/segments/shard0.*"):
        flip_bit(segment, segment.stat().st_size - 5)
    await cluster.start()
    (outcome,) = await asyncio.gather(cluster.client().read(1), return_exceptions=True)
    assert isinstance(outcome, Lost)


@pytest.mark.parametrize("slow", ["r0", "r2"])
@pytest.mark.parametrize("is_whole_file", [False, True])
async def test_also_if_one_replica_never_had_it(cluster, slow, is_whole_file):
    await (await cluster.start()).settle()
    cluster.crash(2)
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(0))
    cluster.crash()
    for segment in cluster.root.glob("r*/segments/shard0.*"):
        flip_bit(segment, segment.stat().st_size - 5)
        if is_whole_file:
            segment.write_bytes(b"")
    await (await cluster.start()).settle()
    cluster.switch.delays_s[frozenset({"client", slow})] = 0.1
    (outcome,) = await asyncio.gather(cluster.client().read(1), return_exceptions=True)
    assert isinstance(outcome, Lost)


@pytest.mark.parametrize("slow", ["r0", "r1"])
async def test_one_that_only_a_minority_had_synced_does_not(cluster, slow):
    await (await cluster.start()).settle()
    await (log := await cluster.client().take_over(1, 0, epoch=1)).save(batch(0))
    await asyncio.sleep(10)
    cluster.crash(1, 2)
    assert await stalls(log.save(batch(1)))
    cluster.crash()
    (segment,) = cluster.directory(0).glob("segments/shard0.*")
    flip_bit(segment, segment.stat().st_size - 5)
    await (await cluster.start()).settle()
    cluster.switch.delays_s[frozenset({"client", slow})] = 0.1
    assert numbers(await cluster.client().read(1)) == [0]


async def test_one_that_a_power_cut_has_torn_everywhere_does_not(cluster):
    await (await cluster.start()).settle()
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(0))
    await asyncio.sleep(10)
    cluster.crash()
    for segment in cluster.root.glob("r*/segments/shard0.*"):
        segments.append(segment, [(2, b"never confirmed")])
        flip_bit(segment, segment.stat().st_size - 5)
    assert numbers(await (await cluster.start()).client().read(1)) == [0]


@pytest.mark.parametrize("after_crash", [False, True])
async def test_an_unreadable_sector_is_mended_like_any_damage(cluster, monkeypatch, after_crash):
    def pread(descriptor, size, offset, pread=os.pread):
        if os.path.samestat(os.fstat(descriptor), bad.stat()) and offset < 4096:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, size, offset)

    await (await cluster.start()).settle()
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(7))
    await asyncio.sleep(10)
    (bad := cluster.root / "bad").hardlink_to(*cluster.directory(0).glob("segments/shard0.*"))
    monkeypatch.setattr(os, "pread", pread)
    if after_crash:
        cluster.crash()
        await cluster.start()
    assert numbers(await asyncio.wait_for(cluster.client(beside=0).read(1), 60)) == [7]
    await asyncio.wait_for(cluster.settle(), 60)


@pytest.mark.parametrize("decayed", [0, 1])
async def test_a_copy_that_decayed_unseen_holds_up_no_replacement(cluster, monkeypatch, decayed):
    monkeypatch.setattr(shelf, "_states", lambda *_: [])
    await (await cluster.start()).client().publish(1, 1, cluster.built("a"), epoch=1)
    await asyncio.sleep(10)
    flip_bit(part := next(cluster.directory(decayed).glob("bundles/*/content/hops/part")), 0)
    cluster.crash(2)
    cluster.wipe(2)
    cluster.switch.delays_s[frozenset({"r2", f"r{1 - decayed}"})] = 0.01
    await cluster.start(2)
    await asyncio.sleep(30)
    assert cluster.serving(2) and part.read_text() == "a"


async def test_one_check_finds_every_damaged_map(cluster, monkeypatch):
    monkeypatch.setattr(server, "SCRUB_S", 60)
    store = (await cluster.start()).client()
    for version in 1, 2, 3:
        await store.publish(version, version, cluster.built("a"), epoch=1)
    await asyncio.sleep(10)
    for part in (parts := list(cluster.directory(0).glob("bundles/*/content/hops/part"))):
        flip_bit(part, 0)
    await asyncio.sleep(70)
    assert [part.read_text() for part in parts] == ["a"] * 3


@pytest.mark.parametrize("is_successor", [False, True])
async def test_a_writer_that_slept_through_a_restore_leaves_no_gap(cluster, is_successor):
    await (await cluster.start()).settle()
    log = await cluster.client().take_over(1, 0, epoch=1)
    await log.save(batch(0))
    await asyncio.sleep(10)
    backup = cluster.back_up(0)
    if is_successor:
        log = await cluster.client().take_over(1, 0, epoch=2)
    await log.save(batch(1))
    cluster.stop()
    for index in range(3):
        cluster.restore(index, backup)
    await cluster.start()
    with pytest.raises(Fenced):
        await asyncio.wait_for(log.save(batch(2)), 60)
    await (await cluster.client().take_over(1, 0, epoch=1)).save(batch(3))
    assert numbers(await cluster.client().read(1)) == [0, 3]


async def test_a_job_is_revised_after_the_wall_clock_has_stepped_back(cluster, monkeypatch):
    store = (await cluster.start()).client()
    await store.save_job(1, Sketch(vantages=1).job, epoch=1)
    monkeypatch.setattr(time, "time_ns", lambda: 1)
    await store.save_job(1, Sketch(vantages=2).job, epoch=1)
    assert len((await store.load_job(1)).vantages) == 2


async def test_a_start_does_not_renew_a_draft_that_is_due_to_go(cluster):
    store = (await cluster.start()).client()
    await store.send_ahead(1, cluster.built("a"))
    await store.publish(1, 1, cluster.built("a"), epoch=1)
    cluster.stop()
    drafts = list(cluster.root.glob("r*/bundles/draft.*"))
    for draft in drafts:
        os.utime(draft, (time.time() - files.IDLE_S,) * 2)
    await cluster.start()
    await asyncio.sleep(20)
    assert drafts and not any(draft.exists() for draft in drafts)


async def test_a_replica_that_stops_first_takes_the_map_that_it_lacks(cluster):
    await (await cluster.start()).settle()
    cluster.switch.isolate("r2")
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    replica = cluster.running[2][0]
    cluster.crash(2)
    cluster.switch.heal()
    assert await replica.fill_gaps()
    replica.close()
    assert KeptMaps([cluster.back_up(2)]).versions() == [1]


async def test_a_replica_that_cannot_take_the_map_knows_that_it_is_no_backup(cluster, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await (await cluster.start()).settle()
    cluster.switch.isolate("r2")
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    replica = cluster.running[2][0]
    cluster.crash(2)
    cluster.switch.heal()
    monkeypatch.setattr(Shelf, "write", refuse)
    assert await replica.fill_gaps() is False


async def test_a_disk_of_a_fleet_that_restarted_more_often_holds_up_no_reader(cluster):
    for _ in range(12):
        await (await cluster.start()).client().publish(1, 1, cluster.built("theirs"), epoch=1)
        await asyncio.sleep(10)
        cluster.crash()
    backup = cluster.back_up(0)
    for index in range(3):
        cluster.wipe(index)
    await (await cluster.start()).client().publish(1, 1, cluster.built("ours"), epoch=1)
    await asyncio.sleep(10)
    cluster.crash(0)
    cluster.restore(0, backup)
    await cluster.start(0)
    await asyncio.sleep(10)
    assert not await stalls(cluster.client().highest())


async def test_a_replica_with_another_fleets_maps_is_refused_and_keeps_them(cluster):
    backups = []
    for text in "ours", "theirs":
        for index in range(3):
            cluster.wipe(index)
        await (await cluster.start()).client().publish(1, 1, cluster.built(text), epoch=1)
        await asyncio.sleep(10)
        cluster.stop()
        backups.append(cluster.back_up(0))
    await (await cluster.start()).settle()
    cluster.crash(0)
    cluster.restore(0, backups[0])
    await cluster.start(0)
    await asyncio.sleep(60)
    assert not cluster.serving(0)
    assert await map_text(cluster.client(), 1) == "theirs"
    assert (KeptMaps([cluster.directory(0)]).directory(1) / "manifest").read_text() == "ours"


@pytest.mark.parametrize(("size", "wiped"), [(3, ()), (3, [1]), (5, [1])])
async def test_nor_do_its_higher_numbers_prune_ours(tmp_path, cluster, size, wiped):
    cluster = Cluster(tmp_path / "sized", size)
    store = (await cluster.start()).client()
    for version in 1, 2, 3:
        await store.publish(version, version, cluster.built("theirs"), epoch=1)
    await store.prune(3, 2)
    await asyncio.sleep(10)
    cluster.stop()
    foreign = cluster.back_up(0)
    for index in range(size):
        cluster.wipe(index)
    await (await cluster.start()).client().publish(1, 1, cluster.built("ours"), epoch=1)
    await asyncio.sleep(10)
    cluster.crash(0, *wiped)
    cluster.restore(0, foreign)
    for index in wiped:
        cluster.wipe(index)
    await cluster.start(0, *wiped)
    await asyncio.sleep(30)
    assert not cluster.serving(0)
    assert size == 3 or cluster.serving(1)
    assert KeptMaps([cluster.directory(2)]).versions() == [1]

    cluster.crash(0, *wiped)
    for index in 0, *wiped:
        cluster.wipe(index)
    await asyncio.wait_for((await cluster.start(0, *wiped)).settle(), 60)
    assert await map_text(cluster.client(), 1) == "ours"


async def test_the_last_restore_ends_all_others_whatever_its_backup(cluster):
    async def restored(backup):
        for index in range(3) if backup else ():
            cluster.restore(index, backup)
            disk.mark_restored(cluster.directory(index))
        await (await cluster.start()).settle()
        await asyncio.sleep(10)
        line.append(await cluster.client().descent())
        cluster.stop()
        return cluster.back_up(0)

    line = []
    first = await restored(None)
    third = await restored(await restored(first))
    await restored(first)
    await restored(third)
    for (n, one), (m, other) in product(enumerate(line), repeat=2):
        assert one.is_ended_by(other) == (n < m)
