"""`hopfleet map` keeps the user's files, never reuses a number, and outlives damaged stores."""

import shutil
import subprocess

import psutil
import pytest

from hopfleet.mapfile.manifest import read_manifest
from tests.support.maps import Sketch
from tests.support.released import unpack
from tests.support.rounds import assert_receipts_are_in

MAP = "map", "--targets=few.csv", "--vantages=vantages.csv", "--state=state", "--out=out"


@pytest.fixture
def site(site):
    lines = (site.directory / "targets.csv").read_text().splitlines(keepends=True)
    (site.directory / "few.csv").write_text("".join(lines[:3]))
    return site


def write(path, text="the user's own"):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def contents(directory):
    files = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory).as_posix(): path.read_bytes() for path in files}


@pytest.mark.parametrize("name", ["index/page.html", "manifest.json", "links.parquet"])
def test_files_that_are_no_maps_are_not_overwritten(site, name):
    write(site.directory / "out" / name, '{"name": "my app"}')
    assert f"out/{name.partition('/')[0]}" in site.run(*MAP, status=2)
    assert contents(site.directory / "out") == {name: b'{"name": "my app"}'}
    assert site.emulator.counters().probes == 0


def released_state(site, name):
    return (unpack(site.directory / "released") / name).rename(site.directory / "state")


def test_a_restored_state_takes_a_higher_number_and_replaces_only_the_map(site):
    released_state(site, "finished")  # its last map is 1
    out = (site.directory / "released" / "map").rename(site.directory / "out")
    manifest = out / "manifest.json"
    manifest.write_text(manifest.read_text().replace('"version": 1', '"version": 2'))
    stale = write(out / "hops.parquet" / "part-00007.parquet")
    own = [write(out / name) for name in ("index/notes.txt", ".partial/draft", "mine.parquet")]
    assert "Map 3 is in out" in site.run(*MAP)
    assert all(path.read_text() == "the user's own" for path in own)
    assert not stale.exists()
    assert not list(out.glob(".hopfleet*"))
    assert site.run("export", "--map=out", "--format=atlas", "--out=-")


def test_a_state_that_is_copied_or_lacks_a_disk_needs_no_further_command(site):
    def move_by_copying():
        shutil.copytree(state.rename(moved := site.directory / "moved"), state)
        shutil.rmtree(moved)

    state, receipts = site.directory / "state", site.directory / "receipts"
    fleet = site.start(*MAP, "--rate=2", "--burst=1", "--receipts=receipts")
    site.eventually(lambda: any(each.stat().st_size for each in receipts.glob("*")))
    processes = psutil.Process(fleet.pid).children(recursive=True)
    fleet.kill()
    site.wait_until_gone(processes)
    move_by_copying()
    shutil.rmtree(state / "coordinator-1")
    assert "Map 1 is in out" in site.run(*MAP)
    assert_receipts_are_in(site, site.directory / "out")
    move_by_copying()
    assert "Map 2 is in out" in site.run(*MAP)


def test_an_interrupted_round_whose_number_is_taken_is_refused(site):
    fleet = site.start(*MAP, "--rate=1", "--burst=1")
    site.eventually(lambda: list(site.directory.glob("state/*/store/segments/shard0.1.*")))
    fleet.terminate()
    fleet.wait()
    Sketch().build(out := site.directory / "out")
    before = contents(out)
    assert "holds another map 1" in site.run(*MAP, status=2)
    assert contents(out) == before


@pytest.mark.parametrize(
    ("state", "kind", "name"),
    [("finished", "map", "links.parquet"), ("interrupted", "job", "job.msgpack")],
)
def test_damage_on_every_replica_is_reported_and_costs_one_round(site, state, kind, name):
    state = released_state(site, state)
    for path in state.glob(f"*/store/bundles/{kind}.1.*/content/{name}"):
        path.write_bytes(path.read_bytes()[::-1])
        damaged = contents(path.parent)

    fleet = site.start(*MAP, stderr=subprocess.PIPE)
    assert f"no replica has a sound copy of {kind} 1" in fleet.communicate(timeout=120)[1]
    assert fleet.returncode == 0
    assert read_manifest(site.directory / "out").version == 2
    if kind == "map":
        assert contents(next(state.glob("*/store/damaged/map.1.*/content"))) == damaged
