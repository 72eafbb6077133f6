"""Tables, JSON lines and counts by class hold just the paths that `routes` gives one by one."""

from dataclasses import replace
from pathlib import Path

import duckdb
import msgspec
import numpy as np
import pytest

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Quirk
from hopfleet.lab.simulator import simulate
from hopfleet.maps.inference import _engine, classes
from hopfleet.maps.paths import routes
from hopfleet.maps.queries.bulk import json_lines
from hopfleet.maps.queries.export import export
from hopfleet.maps.reader import Map
from tests.support.lab import tiny
from tests.support.manual import blocks
from tests.support.maps import Sketch
from tests.support.released import unpack

ONE_PAIR, ALL_PAIRS, *_ = QUERIES = blocks("tasks/sql.md", "sql")[1:]


def generated(directory):
    network = tiny(5, prefixes=199, silent=0.06)
    job = replace(network.job(), watched=((0, 3), (2, 150)))
    return simulate(network, job, directory, seed=5).map_dir


def mirrored(directory):
    """A router on every path answers from each target's own address."""
    drawing = Drawing(12, rate=2000, burst=200).sites("core odd b edge#", count=2, targets=60)
    network = drawing.set("odd", quirks=Quirk.AS_DESTINATION).network()
    return simulate(network, network.job(), directory).map_dir


def mirrored_for_one(directory):
    """That router is on the way out of one vantage."""
    drawing = Drawing(12, rate=2000, burst=200).sites("core a b edge#", count=2, targets=20)
    network = drawing.set("up3", quirks=Quirk.AS_DESTINATION).network()
    return simulate(network, network.job(), directory).map_dir


MAPS = {
    "generated": generated,
    "mirrored": mirrored,
    "mirrored for one": mirrored_for_one,
    "untraced": lambda directory: Sketch().build(directory).directory,
    "first release": lambda directory: unpack(directory, "first") / "map",
    "third release": lambda directory: unpack(directory, "third") / "map",
}


@pytest.fixture(scope="module", params=MAPS)
def map_(request, tmp_path_factory):
    return Map(MAPS[request.param](tmp_path_factory.mktemp("map")))


@pytest.fixture
def sql(map_, tmp_path, monkeypatch):
    monkeypatch.setattr(classes, "PATHS_PER_BATCH", 100)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "map").symlink_to(map_.directory)
    export(map_, "paths", tmp_path / "paths")
    with duckdb.connect() as database:
        yield lambda *query: database.execute(*query).fetchall()


def all_pairs(map_):
    return np.divmod(np.arange(len(map_.vantages) * map_.manifest.targets), map_.manifest.targets)


def rows_of(route):
    return [(hop.hop, list(hop.addresses), hop.evidence) for hop in route.hops]


def test_the_manuals_queries_give_every_pairs_path(map_, sql):
    expected = {
        (each.vantage, each.prefix): rows_of(each) for each in routes(map_, *all_pairs(map_))
    }
    sql(ALL_PAIRS)
    found = sql("SELECT map, vantage, prefix, hops FROM pair_paths")
    assert len(found) == len(expected) and {row[0] for row in found} == {map_.manifest.version}
    assert {row[1:3]: [tuple(hop.values()) for hop in row[3]] for row in found} == expected
    for vantage, prefix in list(expected)[:: len(expected) // 10]:
        assert sql(ONE_PAIR, {"vantage": vantage, "prefix": prefix}) == expected[vantage, prefix]
    assert sql("SELECT sum(pairs) FROM 'paths/paths.parquet/*.parquet'") == [(len(expected),)]


def test_json_lines_are_those_of_the_routes(map_):
    expected = msgspec.json.Encoder().encode_lines(routes(map_, *all_pairs(map_)))
    for each in map_, Map(map_.directory, lazy=True):
        assert b"".join(json_lines(each, *all_pairs(map_))) == expected


def test_pairs_that_were_not_probed_share_a_row(tmp_path):
    sketch = Sketch(prefixes=50, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    for member in range(1, 50):
        sketch.add("members", member, 0)
    export(map_ := sketch.build(tmp_path / "map"), "paths", out := tmp_path / "paths")
    rows = duckdb.read_parquet(f"{out}/paths.parquet/*").select("pairs, hops[3].evidence")
    assert sorted(rows.fetchall()) == [(1, "measured"), (49, "inferred")]
    for taken, message in (out, "not empty"), (Path("-"), "needs a directory"):
        with pytest.raises(InputError, match=message):
            export(map_, "paths", taken)


@pytest.mark.parametrize("map_", ["mirrored for one"], indirect=True)
def test_a_router_that_shows_one_vantage_each_target_splits_no_class(map_):
    assert (map_.index.stand_ins.shown == -1).any()
    assert len(classes.Classes(map_.index, np.arange(12)).sizes) < 10


def test_an_id_that_the_map_lacks_is_an_error(tmp_path):
    with pytest.raises(IndexError):
        list(routes(Sketch(prefixes=4).build(tmp_path), [0], [4]))


def test_the_engine_has_the_maps_numbers():
    for word in Ending.LOOP, Outcome.UNANSWERED, Outcome.TIME_EXCEEDED, Outcome.LATE:
        assert getattr(_engine, word.name) == word
    assert _engine.WIDTH == MAX_HOP_LIMIT + 1


def test_a_shared_row_has_the_origin_of_all_its_pairs(tmp_path):
    sketch = Sketch(prefixes=6, vantages=1, asns=[64500, 64500, 64501, 64501, 64502, 64503])
    sketch.route(0, 0, [1, 2, 3])
    for member in range(1, 4):  # the last two were never traced
        sketch.add("members", member, 0)
    export(sketch.build(tmp_path / "map"), "paths", out := tmp_path / "paths")
    rows = duckdb.read_parquet(f"{out}/paths.parquet/*").aggregate("as_path[-1], sum(pairs)")
    assert sorted(rows.fetchall()) == [(64500, 2), (64501, 2), (64502, 1), (64503, 1)]
