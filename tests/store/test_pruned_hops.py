"""Old maps lose their hop results, and keep their paths."""

import asyncio

import pytest

from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.core.errors import InputError
from hopfleet.mapfile.checksums import Damaged
from hopfleet.mapfile.contents import check_files, map_files
from hopfleet.maps.queries.export import export
from hopfleet.maps.reader import Map
from hopfleet.store import files
from tests.support.maps import Sketch, path_of
from tests.support.store import flip_bit


async def three_maps(cluster, tmp_path):
    await (await cluster.start()).settle()
    store, sketch = cluster.client(beside=0), Sketch()
    sketch.route(0, 0, [1, 2, 3])
    for version in 1, 2, 3:
        await store.publish(version, version, sketch.build(tmp_path / "built").directory, epoch=1)
    await cluster.settle()
    return store


async def sweep(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(files, "IDLE_S", 0)
        await asyncio.sleep(20)


def with_hops(cluster, replica):
    parts = cluster.directory(replica).glob("bundles/map.*/content/hops.parquet/*")
    return {int(part.parents[2].name.split(".")[1]) for part in parts}


async def test_a_pruned_map_answers_all_but_its_hops(cluster, tmp_path, monkeypatch):
    store = await three_maps(cluster, tmp_path)
    await Catalogue(store).prune(3, keep_maps=3)
    await sweep(monkeypatch)
    assert with_hops(cluster, 0) == {1, 2, 3}
    await Catalogue(store).prune(3, keep_maps=3, keep_hops=2)
    await sweep(monkeypatch)
    assert [with_hops(cluster, n) for n in range(3)] == [{2, 3}] * 3

    async with cluster.client().open_map(1) as directory:
        assert path_of(Map(directory), 0, 0) == "1! 2! 3!"
        assert all(path.is_file() for path in map_files(directory).values())
        check_files(directory)
        with pytest.raises(InputError, match="were pruned"):
            export(Map(directory), "csv", tmp_path / "hops.csv", "hops")
        assert not (tmp_path / "hops.csv").exists()
        (directory / "links.parquet").unlink()
        with pytest.raises(Damaged):
            check_files(directory)


async def test_a_reader_keeps_the_hops_until_it_is_done(cluster, tmp_path, monkeypatch):
    store = await three_maps(cluster, tmp_path)
    async with store.open_map(1):
        await store.prune_hops(99)
        await sweep(monkeypatch)
        assert (with_hops(cluster, 0), with_hops(cluster, 1)) == ({1, 3}, {3})
    await sweep(monkeypatch)
    assert with_hops(cluster, 0) == {3}


async def test_but_not_by_coming_back_again_and_again(cluster, tmp_path):
    await (store := await three_maps(cluster, tmp_path)).prune_hops(3)
    for _ in range(8):
        async with store.open_map(1):
            pass
        await asyncio.sleep(30)
    assert with_hops(cluster, 0) == {3}


@pytest.mark.parametrize("mishap", ["wiped", "damaged", "damaged everywhere"])
async def test_a_pruned_map_is_copied_and_mended_like_any(cluster, tmp_path, monkeypatch, mishap):
    await (await three_maps(cluster, tmp_path)).prune_hops(3)
    await sweep(monkeypatch)
    cluster.crash()
    if mishap == "wiped":
        cluster.wipe(0)
    else:
        names = ["links", "interfaces", "destinations"][: 3 if "everywhere" in mishap else 1]
        for n, name in enumerate(names):
            flip_bit(next(cluster.directory(n).glob(f"bundles/map.1.*/content/{name}.parquet")), 0)
    await (await cluster.start()).settle()
    async with cluster.client(beside=0).open_map(1) as directory:
        check_files(directory)
    await cluster.settle()
    check_files(next(cluster.directory(0).glob("bundles/map.1.*/content")))
    assert with_hops(cluster, 0) == {3}
