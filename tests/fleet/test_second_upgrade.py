"""Maps and state directories of the second, third and fifth releases open whole, and go on."""

import time
from collections import Counter
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest

from hopfleet.lab.emulator import Network
from hopfleet.mapfile.manifest import read_manifest
from tests.fleet.conftest import Site
from tests.fleet.test_upgrade import MAP, assert_good_map, known_part, records
from tests.support.released import unpack


@pytest.fixture(params=["second", "third", "fifth"])
def site(tmp_path, request):
    with ExitStack() as stack:
        yield Site(tmp_path, stack, Network.load(unpack(tmp_path, request.param) / "network"))


def version(site):
    return read_manifest(site.directory / "map").version


def test_a_map_gives_the_same_links_and_loses_no_hop_of_its_paths(site):
    answers = site.directory / "answers"
    links = site.run("export", "--map=map", "--format=csv", "--out=-")
    assert links == (answers / "links.csv").read_text()
    old = records((answers / "paths.json").read_text())
    new = records(site.run("path", "--map=map", "--pairs=pairs.csv", "--json"))
    assert known_part(new, old) == old


def test_a_finished_state_keeps_its_maps_and_runs_the_next_round(site):
    site.run(*MAP, "--routers=routers.csv", "--state=finished")
    assert_good_map(site, version(site) + 1, site.directory / "map")
    site.run("fetch", str(version(site)), "--state=finished", "--out=kept")
    assert read_manifest(site.directory / "kept") == read_manifest(site.directory / "map")


def test_an_interrupted_warm_round_is_finished_with_every_saved_result(site):
    began = time.time()
    site.run(*MAP, "--routers=routers.csv", "--state=interrupted")
    assert_good_map(site, version(site) + 1, site.directory / "map")

    def counted(rows):
        columns = "vantage", "target", "flow", "hop_limit", "responder"
        return Counter(tuple(row[column] for column in columns) for row in rows)

    receipts = "".join(path.read_text() for path in (site.directory / "receipts").iterdir())
    saved = counted(records(receipts[: receipts.rindex("\n")]))
    assert saved.total() > 1000
    hops = pq.read_table(site.directory / "out" / "hops.parquet").to_pylist()
    assert not saved - counted(row for row in hops if (row["time"] or 0) < began)
    assert any((row["time"] or 0) > began for row in hops)
