"""Maps and state directories of the first release open whole."""

import json
import shutil
from collections import Counter
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest

from hopfleet.client import Client
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import Network
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.fleet.conftest import Site
from tests.support.released import unpack

MAP = "map", "--targets=targets.csv", "--vantages=vantages.csv", "--out=out"
BUSY = "2001:db8:a177:2::1:a7be"


@pytest.fixture
def site(tmp_path):
    with ExitStack() as stack:
        yield Site(tmp_path, stack, Network.load(unpack(tmp_path) / "network"))


def records(text):
    return [json.loads(line) for line in text.splitlines()]


def known_part(new, old):
    """An answer without the keys that were added since."""
    if isinstance(old, dict) and isinstance(new, dict):
        return {key: known_part(value, old[key]) for key, value in new.items() if key in old}
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return list(map(known_part, new, old))
    return new


def test_a_map_gives_the_same_answers(site):
    answers = site.directory / "answers"
    for name, command in {
        "paths.json": ("path", "--pairs=pairs.csv", "--json"),
        "router.json": ("router", BUSY, "--json"),
        "unfinished.json": ("unfinished", "--json"),
        "unseen.json": ("unseen", "--json"),
    }.items():
        old = records((answers / name).read_text())
        assert known_part(records(site.run(*command, "--map=map")), old) == old, name

    crossing = json.loads(site.run("crossing", BUSY, "--exact", "--json", "--map=map"))
    assert crossing["pairs"] >= json.loads((answers / "crossing.json").read_text())["pairs"] > 0
    diff = json.loads(site.run("diff", "map", "map", "--json"))
    assert (diff["pairs_compared"], diff["pairs_rerouted"]) == (180, 0)


def test_a_map_gives_the_same_exports(site):
    answers, export = site.directory / "answers", ("export", "--map=map")
    for name in "atlas", "scamper":
        old = records((answers / name).read_text())
        new = records(site.run(*export, f"--format={name}", "--out=-"))
        assert known_part(new[::10], old) == old, name
    assert site.run(*export, "--format=graphml", "--out=-") == (answers / "graphml").read_text()
    for table in "links", "uncertain_links", "interfaces", "destinations", "hops":
        written = site.run(*export, "--format=csv", f"--table={table}", "--out=-")
        assert written == (answers / f"{table}.csv").read_text(), table
    site.run(*export, "--format=itdk", "--out=itdk")
    for old in (answers / "itdk").iterdir():
        assert (site.directory / "itdk" / old.name).read_text() == old.read_text()


def assert_good_map(site, version, previous=None):
    out = site.directory / "out"
    manifest = read_manifest(out)
    assert (manifest.version, manifest.partial) == (version, False)
    score = audit(site.network, out, site.emulator.counters(), previous)
    assert score.targets.accounted.share == 1
    assert score.targets.last_hops.share > 0.95
    assert score.links.false == 0


def test_a_finished_round_is_served_and_followed_by_the_next(site):
    stored = next(site.directory.glob("finished/*/store/bundles/map.1.*/content"))
    previous = shutil.copytree(stored, site.directory / "previous")
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, "--routers=routers.csv", "--state=finished", f"--api={api}")
    assert site.eventually(Client(api).manifest) == read_manifest(previous)
    assert fleet.wait() == 0
    assert_good_map(site, 2, previous)


def test_an_interrupted_round_is_finished_with_every_saved_result(site):
    site.run(*MAP, "--state=interrupted")
    assert_good_map(site, 1)

    def counted(rows):
        columns = "vantage", "target", "flow", "hop_limit", "responder"
        return Counter(tuple(row[column] for column in columns) for row in rows)

    receipts = "".join(path.read_text() for path in (site.directory / "receipts").iterdir())
    saved = counted(records(receipts))
    assert saved.total() > 3000
    assert not saved - counted(pq.read_table(site.directory / "out" / "hops.parquet").to_pylist())
