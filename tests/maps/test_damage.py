"""A damaged map gives the right answer or a refusal, and never a wrong one."""

import contextlib
import pickle
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.mapfile.checksums import Damaged
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, prefix
from tests.support.released import unpack

PREFIXES = 300
PATHS = "path", "--pairs=pairs.csv", "--json"
EXPLAINED = "path", "--vantage=v0", prefix(200), "--explain"


def build(directory):
    sketch = Sketch(prefixes=PREFIXES)
    for n in range(PREFIXES):
        sketch.route(0, n, [1, 2 + n % 7, None, 10 + n % 31, 100 + n])
    sketch.build(directory)


@pytest.fixture(autouse=True)
def _in_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    rows = "".join(f"v0,{prefix(n)}\n" for n in range(0, PREFIXES, 50))
    (tmp_path / "pairs.csv").write_text("vantage,prefix\n" + rows)


def run(*command, map="map"):
    result = CliRunner().invoke(app, [*command, f"--map={map}"], catch_exceptions=False)
    assert result.exit_code == 0
    return result.output


@contextlib.contextmanager
def changed(path, content):
    sound = path.read_bytes()
    path.write_bytes(content)
    yield
    path.write_bytes(sound)


def flipped(path, random, bits=16):
    content = np.frombuffer(path.read_bytes(), np.uint8).copy()
    content[random.choice(len(content), bits, replace=False)] ^= 1 << random.integers(
        8, size=bits, dtype=np.uint8
    )
    return changed(path, content.tobytes())


def test_damage_to_any_index_file_is_named(tmp_path):
    build(tmp_path / "map")
    random = np.random.default_rng(1)
    for path in sorted((tmp_path / "map" / "index").iterdir()):
        for damage in flipped(path, random), changed(path, path.read_bytes()[:-8]):
            with damage:
                for command in PATHS, ("crossing", ip(1)):
                    with pytest.raises(InputError, match=f"{path.name} is damaged"):
                        run(*command)


def test_path_checks_the_blocks_that_it_reads_and_no_others(tmp_path, monkeypatch):
    monkeypatch.setattr("hopfleet.mapfile.checksums.BLOCK", 1024)
    build(tmp_path / "map")
    right = {command: run(*command) for command in (PATHS, EXPLAINED, ("router", ip(3)))}
    random, outcomes = np.random.default_rng(2), set()
    paths = [path for path in (tmp_path / "map" / "index").iterdir() if path.stat().st_size > 4096]
    for path in sorted(paths):
        sound = path.read_bytes()
        for start in range(0, len(sound) - 1024, 1024):
            with changed(path, sound[:start] + random.bytes(1024) + sound[start + 1024 :]):
                for command, answer in right.items():
                    try:
                        assert run(*command) == answer
                        outcomes.add("answered")
                    except InputError as error:
                        assert f"{path.name} is damaged" in str(error)
                        outcomes.add("refused")
    assert outcomes == {"answered", "refused"}


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("links.parquet", ["--format=csv"]),
        ("hops.parquet/part-00000.parquet", ["--format=atlas"]),
        ("checksums.msgpack", ["--format=graphml"]),
    ],
)
def test_an_export_checks_what_it_reads(tmp_path, name, options):
    build(tmp_path / "map")
    (tmp_path / "exported").write_text("earlier")
    damage = flipped(tmp_path / "map" / name, np.random.default_rng(3), bits=1)
    with damage, pytest.raises(InputError, match=f"{name} is damaged"):
        run("export", *options, "--out=exported")
    assert [path.read_text() for path in tmp_path.glob("*exported")] == ["earlier"]


def test_a_map_without_checksums_is_refused_when_it_cannot_be_parsed(tmp_path):
    unpack(tmp_path)
    for name in "index/links.arrow", "index/fleet.msgpack", "links.parquet":
        path = tmp_path / "map" / name
        with changed(path, path.read_bytes()[:-9]), pytest.raises(InputError, match="damaged"):
            run("export", "--format=csv", "--out=exported")


@pytest.mark.parametrize("format", ["csv", "atlas"])
def test_a_colon_in_a_maps_name_is_no_uri(tmp_path, format):
    build(tmp_path / "map")
    run("export", f"--format={format}", "--out=plain")
    (tmp_path / "map").rename(name := "map-2027-01-07T06:00")
    run("export", f"--format={format}", "--out=colon", map=name)
    assert (tmp_path / "colon").read_text() == (tmp_path / "plain").read_text() != ""


def test_the_refusal_can_cross_to_another_process():
    copy = pickle.loads(pickle.dumps(Damaged(Path("map"), OSError("cut short"))))
    assert isinstance(copy, Damaged)
    assert str(copy) == "map is damaged (cut short); fetch or copy the map again"


def test_a_lazy_maps_column_is_indexed_like_an_array(tmp_path):
    build(tmp_path / "map")
    lazy, whole = (Map(tmp_path / "map", lazy=each).index.links.far for each in (True, False))
    for rows in np.s_[-1, 2:9, :, [3, 1], [], whole > 5, ([3, 1], None)]:
        assert np.array_equal(lazy[rows], whole[rows])
