"""Jobs and maps."""

import asyncio
import random
from dataclasses import asdict, replace

import msgspec
import numpy as np
import pytest

from hopfleet.core.job import Budget, Job, Prefix, Router, Settings, Targets, Vantage
from hopfleet.net import Role
from hopfleet.store import Fenced, Highest, Lost, NotKept, Store, files, protocol, shelf, transfer
from hopfleet.store.backups import copy_store, survey
from hopfleet.store.marks import Bundle
from tests.support.store import flip_bit, map_text, stalls

MANY_CHUNKS = "x" * (protocol.CHUNK_BYTES * 3 + 1)


def make_job(size):
    draw = np.random.default_rng(0).integers
    targets = Targets(
        draw(256, size=(size, 16), dtype=np.uint8),
        draw(129, size=size, dtype=np.uint8),
        draw(256, size=(size, 16), dtype=np.uint8),
        draw(17, size=size, dtype=np.uint8),
        draw(2**32, size=size, dtype=np.uint32),
    )
    address = random.Random(0).randbytes(16)
    return Job(
        targets,
        (Vantage("oslo", address, "127.0.0.1:9"),),
        (Router("core", (address,), Budget(10, 5)),),
        (Prefix(address, 128),),
        Settings(shards=4, protocol="tcp"),
    )


def stored_maps(cluster, index):
    return sorted((cluster.directory(index) / "bundles").glob("map.*"))


@pytest.mark.parametrize("size", [0, 1, 100_000])
async def test_a_job_comes_back_the_same(cluster, size):
    await cluster.start()
    job = make_job(size)
    assert await cluster.client().load_job(1) is None
    await cluster.client().save_job(1, job, epoch=1)
    cluster.crash(0)
    loaded = await cluster.client().load_job(1)
    assert replace(loaded, targets=None) == replace(job, targets=None)
    for name, column in asdict(job.targets).items():
        np.testing.assert_array_equal(getattr(loaded.targets, name), column, strict=True)


async def test_only_the_latest_leader_revises_a_job(cluster):
    await cluster.start()
    store, job = cluster.client(beside=0), make_job(3)
    for epoch, share in (1, 0.1), (2, 0.2), (2, 0.3):
        await store.save_job(1, replace(job, settings=Settings(share=share)), epoch)
    with pytest.raises(Fenced):
        await store.save_job(1, job, epoch=1)
    assert (await store.load_job(1)).settings.share == 0.3


async def test_highest_follows_a_round_and_survives_a_restart(cluster):
    await cluster.start()
    store = cluster.client()
    assert await store.highest() == Highest(0, False, False, 0, 0)
    await store.save_job(7, make_job(1), epoch=2)
    await store.take_over(7, 0, epoch=9)
    assert await store.highest() == Highest(7, False, False, 9, 0)
    await store.seal(7)
    assert await store.highest() == Highest(7, True, False, 9, 0)
    await store.publish(7, 5, cluster.built("a"), epoch=2)
    await store.prune(100, 100)
    cluster.crash()
    cluster.wipe(0)
    await cluster.start()
    assert await store.highest() == Highest(7, True, True, 9, 5)
    assert await map_text(cluster.client(), 5) == "a"


async def test_a_map_keeps_its_empty_files_and_folders(cluster):
    await cluster.start()
    built = cluster.built(MANY_CHUNKS)
    (built / "hollow").mkdir()
    (built / "blank").touch()
    await cluster.client().publish(1, 1, built, epoch=1)
    async with cluster.client().open_map(1) as directory:
        assert (directory / "hollow").is_dir()
        assert (directory / "blank").read_bytes() == b""
        assert (directory / "hops" / "part").read_text() == MANY_CHUNKS


async def test_a_long_file_does_not_take_a_round_trip_for_each_chunk(cluster, monkeypatch):
    monkeypatch.setattr(protocol, "CHUNK_BYTES", 10)
    monkeypatch.setattr(shelf, "CHUNK_BYTES", 10)
    await (await cluster.start()).settle()
    cluster.switch.delay_s, text = 0.5, "".join(map(str, range(300)))  # 79 chunks
    assert not await stalls(cluster.client().publish(1, 1, cluster.built(text), epoch=1), 60)
    assert not await stalls(map_text(cluster.client(), 1), 60)
    assert await map_text(cluster.client(), 1) == text


def test_a_chunk_that_would_leave_a_hole_is_refused(tmp_path):
    bundle, receiver = Bundle("map", 1, "0" * 32), shelf.Shelf(tmp_path)
    offer = protocol.Offer(bundle, protocol.Index([], {"part": (6, "")}))
    assert receiver.install(offer) == {"part": 0}
    receiver.write(protocol.Chunk(protocol.Place(bundle, "part", 0), b"ab"))
    with pytest.raises(OSError, match="earlier chunk"):
        receiver.write(protocol.Chunk(protocol.Place(bundle, "part", 4), b"ef"))
    assert receiver.install(offer) == {"part": 2}


@pytest.mark.parametrize("damaged", [False, True])
async def test_a_map_takes_the_sound_files_of_its_draft(cluster, monkeypatch, damaged):
    await (await cluster.start()).settle()
    cluster.crash(2)
    store, draft = cluster.client(beside=0), cluster.built("a")
    (draft / "manifest").write_text("b")
    await store.send_ahead(1, draft)
    assert (await store.highest()).version == 0
    if damaged:
        flip_bit(next(cluster.directory(1).glob("bundles/draft.1.*/content/hops/part")), 0)
    sent, read = [], shelf.Shelf.read
    monkeypatch.setattr(shelf.Shelf, "read", lambda s, at: sent.append(at.path) or read(s, at))
    await store.publish(1, 1, cluster.built("a"), epoch=1)
    assert sent == ["hops/part"] * damaged + ["manifest"]
    monkeypatch.setattr(files, "IDLE_S", 0)
    await asyncio.sleep(20)
    assert not list(cluster.root.glob("r*/bundles/draft.*"))
    assert await map_text(cluster.client(beside=1), 1) == "a"


async def test_a_builder_may_die_at_any_moment(cluster):
    await (await cluster.start()).settle()
    winners = set()
    for version in range(1, 40):
        first = cluster.client().publish(version, version, cluster.built("first"), epoch=1)
        await stalls(first, 0.002 * version)
        visible = (await cluster.client().highest()).version == version
        await cluster.client().publish(version, version, cluster.built("second"), epoch=2)
        (text,) = {await map_text(cluster.client(beside=index), version) for index in range(3)}
        assert text == "first" or not visible
        winners.add((text, visible))
    assert winners == {("second", False), ("first", False), ("first", True)}


async def test_a_cut_off_replica_does_not_name_the_latest_map(cluster):
    await (await cluster.start()).settle()
    store = cluster.client(beside=0)
    await store.publish(1, 1, cluster.built("a"), epoch=1)
    cluster.switch.isolate("r0")
    await cluster.client().publish(2, 2, cluster.built("b"), epoch=1)
    assert await stalls(store.highest())
    assert await map_text(store, 1) == "a"
    cluster.switch.heal()
    assert (await store.highest()).version == 2
    with pytest.raises(NotKept):
        await map_text(store, 3)


@pytest.mark.parametrize("name", ["content/manifest", "index.json"])
async def test_a_corrupt_map_is_never_served_and_is_replaced(cluster, name):
    await cluster.start()
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    await asyncio.sleep(10)
    (folder,) = stored_maps(cluster, 0)
    flip_bit(folder / name, (folder / name).stat().st_size // 2)
    assert await map_text(cluster.client(beside=0), 1) == "a"


async def test_a_map_is_lost_only_when_every_replica_has_said_so(cluster):
    await cluster.start()
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    await cluster.client().publish(4, 4, cluster.built("b"), epoch=1)
    await asyncio.sleep(10)
    assert await cluster.client().versions(4) == [1, 4]
    for replica in 0, 1:
        flip_bit(stored_maps(cluster, replica)[0] / "content" / "manifest", 0)
    cluster.switch.isolate("r2")
    assert await stalls(map_text(cluster.client(), 1))
    cluster.switch.heal()
    assert await map_text(cluster.client(beside=0), 1) == "a"
    await asyncio.sleep(20)
    assert not list(cluster.directory(0).glob("damaged/*"))

    for replica in range(3):
        flip_bit(stored_maps(cluster, replica)[1] / "content" / "manifest", 0)
    with pytest.raises(Lost, match="map 4"):
        await map_text(cluster.client(beside=0), 4)
    await asyncio.sleep(20)
    assert list(cluster.directory(0).glob("damaged/map.4.*"))


async def test_a_replica_has_not_caught_up_while_a_needed_copy_is_corrupt(cluster):
    await (await cluster.start()).settle()
    for source in "client", "r0", "r1":
        cluster.switch.cut(source, "r2")
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    cluster.crash()
    cluster.switch.heal()
    flip_bit(stored_maps(cluster, 0)[0] / "content" / "manifest", 0)
    await cluster.start()
    while not cluster.serving(0):
        await asyncio.sleep(0.001)
    assert (stored_maps(cluster, 0)[0] / "content" / "manifest").read_text() == "a"


async def test_pruning_waits_for_a_reader(cluster, monkeypatch):
    await cluster.start()
    store = cluster.client(beside=0)
    for version in 1, 2:
        await store.publish(version, version, cluster.built(str(version)), epoch=1)
    monkeypatch.setattr(files, "IDLE_S", 0)
    async with store.open_map(1) as directory:
        await store.prune(2, 2)
        await asyncio.sleep(20)
        assert (directory / "manifest").read_text() == "1"
        assert [len(stored_maps(cluster, index)) for index in range(3)] == [2, 1, 1]
    await asyncio.sleep(20)
    assert len(stored_maps(cluster, 0)) == 1
    with pytest.raises(NotKept):
        await map_text(store, 1)


async def test_pruning_waits_for_a_download(cluster):
    await cluster.start()
    store, text = cluster.client(beside=0), MANY_CHUNKS * transfer.CHUNKS_AT_ONCE
    for version in 1, 2:
        await store.publish(version, version, cluster.built(text), epoch=1)
    await asyncio.sleep(10)
    for index in range(3):
        files.os.utime(stored_maps(cluster, index)[0], (0, 0))  # nobody has read it for long
    cluster.switch.delay_s = 1
    reading = asyncio.create_task(map_text(cluster.client(), 1))
    while not list(cluster.root.glob("cache*/scratch/map.1.*")):
        await asyncio.sleep(0.1)
    await store.prune(2, 2)
    assert not reading.done()
    assert await reading == text
    assert sorted(len(stored_maps(cluster, index)) for index in range(3)) == [1, 1, 2]


@pytest.mark.parametrize("path", ["../state", "/state", "hops/../../state", ""])
def test_a_path_cannot_leave_its_bundle(path):
    place = protocol.Place(Bundle("map", 1, "0" * 32), path, 0)
    with pytest.raises(msgspec.ValidationError):
        protocol.READ_CHUNK.decode_request(msgspec.msgpack.encode(place))


async def test_a_cache_copies_a_map_only_while_the_replica_beside_it_lacks_it(cluster, monkeypatch):
    await cluster.start()
    await cluster.client(beside=0).publish(1, 1, cluster.built("one"), epoch=1)
    cache, own = cluster.root / "cache", cluster.directory(0)
    store = Store(cluster.switch.network("r0"), cluster.addresses, cache, beside=own)
    assert (await map_text(store, 1), cache.exists()) == ("one", False)
    cluster.crash(0)
    backup = cluster.back_up(0)
    cluster.wipe(0)
    assert (await map_text(store, 1), own.exists()) == ("one", False)
    cluster.restore(0, backup)
    monkeypatch.setattr(files, "IDLE_S", 0)
    assert (await map_text(store, 1), list(cache.glob("bundles/*"))) == ("one", [])


@pytest.mark.parametrize("reader", [None, 0])
async def test_a_map_is_mended_from_copies_with_different_damage(cluster, reader):
    await cluster.start()
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    await asyncio.sleep(10)
    for replica, name in enumerate(["content/manifest", "content/hops/part", "index.json"]):
        flip_bit(stored_maps(cluster, replica)[0] / name, 0)
    flip_bit(stored_maps(cluster, 2)[0] / "content/manifest", 0)
    assert await map_text(cluster.client(beside=reader), 1) == "a"


@pytest.mark.parametrize("finder", ["a backup", "the scrub"])
async def test_the_replicas_and_a_backup_get_a_mended_map_too(cluster, finder):
    await cluster.start()
    await cluster.client().publish(1, 1, cluster.built("a"), epoch=1)
    await asyncio.sleep(10)
    for replica, name in enumerate(["manifest", "hops/part", "manifest"]):
        flip_bit(stored_maps(cluster, replica)[0] / "content" / name, 0)
    if finder == "a backup":
        network = cluster.switch.network("desk", Role.OPERATOR)
        assert (await copy_store(network, cluster.addresses, cluster.root / "backup")).maps == [1]
    else:
        await asyncio.gather(*(each._disk.scrub() for each, *_ in cluster.running.values()))
    await asyncio.sleep(60)
    assert [survey(cluster.directory(replica)).maps for replica in range(3)] == [[1]] * 3
