"""A reader gets one sound map, and never an outage's empty one for the latest or the one before."""

import json
import resource
import shutil
import subprocess
import sys
from itertools import chain
from urllib.request import Request, urlopen

import pytest

from hopfleet.api.backend import SavedMaps, latest_kept
from hopfleet.builder import selection
from hopfleet.client import Client, NotFound, Unavailable
from hopfleet.core.errors import InputError
from hopfleet.fleet.delivery import deliver
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.export import export, tables, traces
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, prefix


def build(directory, version, middle, count=40):
    sketch = Sketch(count)
    for number in range(count):
        sketch.route(0, number, [1, middle, 100 + number, 300 + number])
    return sketch.build(directory, version).directory


def flip(path, at):
    with path.open("r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0x40]))


@pytest.fixture
def outage(tmp_path):
    empty = Sketch(40).build(tmp_path / "2", 2)
    assert empty.manifest.is_empty
    return build(tmp_path / "1", 1, 5), empty.directory, build(tmp_path / "3", 3, 6)


def test_an_empty_map_is_neither_the_latest_nor_the_one_before(serve, outage):
    client = Client(serve(SavedMaps(outage[:2])))
    assert client.manifest(2).is_empty
    assert (client.manifest().version, client.path("v0", prefix(0)).status) == (1, "traced")
    answer = Client(serve(SavedMaps(outage))).diff()
    assert (answer.old, answer.gone.count > 0) == (1, True)
    with pytest.raises(NotFound):
        Client(serve(SavedMaps(outage[1:]))).diff()


def test_a_cancelled_map_is_the_one_before_only_if_no_other_is_kept(serve, tmp_path):
    short = Sketch(40)
    short.route(0, 0, [1, 6, 100, 300])
    cancelled = short.build(tmp_path / "2", 2, cancelled=True).directory
    maps = build(tmp_path / "1", 1, 5), cancelled, build(tmp_path / "3", 3, 6)
    answer = Client(serve(SavedMaps(maps))).diff()
    assert (answer.old, answer.pairs_compared) == (1, 40)
    assert Client(serve(SavedMaps(maps[1:]))).diff().old == 2


@pytest.mark.parametrize("route", ["", "/unseen", "/files/links.parquet"])
def test_head_tells_what_get_would(url, route):
    address = f"{url}/v1/maps/2{route}"
    with urlopen(Request(address, method="HEAD")) as head, urlopen(address) as got:
        assert (head.read(), head.headers["Map-Version"]) == (b"", "2")
        assert int(head.headers["Content-Length"]) == len(got.read())


def test_a_states_latest_map_is_its_newest_good_one(outage):
    class Kept:
        def versions(self):
            return [1, 2]

        def directory(self, version):
            return outage[version - 1]

    assert latest_kept(Kept()).version == 1


def test_a_map_that_is_damaged_while_it_is_served_gives_no_answer(serve, tmp_path):
    sound, spare = build(tmp_path / "map", 1, 5), tmp_path / "spare"
    shutil.copytree(sound, spare)
    client = Client(url := serve(SavedMaps([sound])))
    right = client.path("v0", prefix(0))
    index = sound / "index" / "addresses.arrow"
    flip(index, index.read_bytes().index(bytes.fromhex("20010db8aaaa" + "0" * 16 + "0105")) + 15)
    with pytest.raises(Unavailable, match="damaged"):
        client.path("v0", prefix(5))
    assert Client([url, serve(SavedMaps([spare]))]).path("v0", prefix(0)) == right


def test_a_download_is_sound_or_fails(serve, tmp_path, monkeypatch):
    damaged, spare = build(tmp_path / "map", 1, 5), tmp_path / "spare"
    shutil.copytree(damaged, spare)
    flip(damaged / "links.parquet", 50)
    Client([url := serve(SavedMaps([damaged])), serve(SavedMaps([spare]))]).download(tmp_path / "a")
    assert (tmp_path / "a/links.parquet").read_bytes() == (spare / "links.parquet").read_bytes()
    with pytest.raises(Unavailable, match="damaged"):
        Client(url).download(tmp_path / "b")
    monkeypatch.setattr("hopfleet.api.library.check_files", lambda *_: None)  # as on the wire
    with pytest.raises(Unavailable, match="did not arrive whole"):
        Client(url).download(tmp_path / "b")
    assert not (tmp_path / "b").exists()


@pytest.mark.parametrize("pieces", [traces.atlas, lambda map_: tables.csv(map_, "hops")])
def test_an_export_that_the_next_round_overtakes_holds_its_own_map(tmp_path, monkeypatch, pieces):
    monkeypatch.setattr(selection, "ROWS_PER_PART", 8)
    first, second, out = build(tmp_path / "1", 1, 5), build(tmp_path / "2", 2, 6), tmp_path / "out"
    assert len(list((first / "hops.parquet").iterdir())) > traces.PARTS_AT_ONCE
    deliver(first, out)
    late, rest = Map(out), pieces(Map(out))
    begun = next(rest)
    deliver(second, out)
    assert b"".join(chain([begun], rest)) == b"".join(pieces(Map(first)))
    with pytest.raises(InputError, match="replaced"):
        next(pieces(late))


def test_a_failed_export_through_a_link_keeps_the_earlier_one(tmp_path):
    map_, link = Map(build(tmp_path / "map", 1, 5)), tmp_path / "current.json"
    link.symlink_to("monday.json")
    export(map_, "atlas", link)
    earlier = (tmp_path / "monday.json").read_text()
    assert link.is_symlink() and ip(5) in json.dumps(earlier)
    flip(next((map_.directory / "hops.parquet").iterdir()), 50)
    with pytest.raises(InputError, match="damaged"):
        export(map_, "atlas", link)
    assert link.read_text() == earlier


def test_itdk_files_are_replaced_together(tmp_path):
    first, second = build(tmp_path / "1", 1, 5), build(tmp_path / "2", 2, 6)
    export(Map(first), "itdk", out := tmp_path / "itdk")
    earlier = {path.name: path.read_bytes() for path in out.iterdir()}
    room = len(earlier["hopfleet.nodes"]) + 10
    assert room < len(earlier["hopfleet.links"])
    command = "-Bm", "hopfleet", "export", "--map", second, "--format", "itdk", "--out", out
    done = subprocess.run(
        [sys.executable, *command],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)),
    )
    assert done.returncode
    assert {path.name: path.read_bytes() for path in out.iterdir()} == earlier


def test_a_question_that_the_next_round_overtakes_is_refused(serve, tmp_path, monkeypatch):
    first, second, out = build(tmp_path / "1", 1, 5), build(tmp_path / "2", 2, 6), tmp_path / "out"
    deliver(first, out)

    def overtaken(map_, *arguments):
        if map_.manifest.version == 1:
            deliver(second, out)
        return detailed_route(map_, *arguments)

    monkeypatch.setattr("hopfleet.api.routes.detailed_route", overtaken)
    client = Client(serve(SavedMaps([out])))
    assert client.manifest().version == 1
    with pytest.raises(Unavailable, match="another map"):
        client.path("v0", prefix(0), version=1)
