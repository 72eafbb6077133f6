"""Copies of a stopped replica's store, which every release has called a backup, restore whole."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.rounds.recovery import squared
from hopfleet.coordinator.state import Phase, State
from hopfleet.fleet.upkeep import restore
from tests.support.released import unpack


@pytest.mark.parametrize(
    ("release", "maps"), [("first", [1]), ("second", [1, 2]), ("third", [1]), ("fifth", [1])]
)
async def test_the_fleet_serves_its_maps_and_waits_for_the_operator(
    cluster, tmp_path, release, maps
):
    backup = unpack(tmp_path / "released", release) / "finished" / "coordinator-0" / "store"
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    (path := tmp_path / "fleet.toml").write_text(f'{text}[[replica]]\nname = "a"\nhost = "a"\n')
    with ThreadPoolExecutor(1) as thread:  # it has an event loop of its own
        contents, _ = thread.submit(restore, backup, config := read_config(path), "a").result()
    assert (contents.maps, contents.lacks) == (maps, [])
    for index in range(3):
        cluster.restore(index, config.store_dir("a"))
    store = (await (await cluster.start()).settle()).client()
    assert (await store.highest()).is_held
    state = await squared(State(), store, config)
    assert (state.version, state.phase) == (maps[-1], Phase.PUBLISHED)
    assert len((await store.load_job(maps[-1])).targets) == state.manifest.targets
    for version in maps:
        (stored,) = backup.glob(f"bundles/map.{version}.*/content")
        async with store.open_map(version) as served:
            assert files_in(served) == files_in(stored)


def files_in(folder):
    paths = (each for each in folder.rglob("*") if each.is_file())
    return {each.relative_to(folder): each.read_bytes() for each in paths}
