import json
import shutil
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hopfleet.builder import compact, selection, spill
from hopfleet.core.errors import InputError
from hopfleet.core.findings import NO_PREFIX, SCHEMAS, Ending, Purpose
from hopfleet.core.probes import Method, Outcome
from hopfleet.inputs import parse_prefix
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, path_of, prefix


def rows(directory, name, *columns):
    table = pq.read_table(directory / f"{name}.parquet", columns=list(columns))
    return [tuple(row.values()) for row in table.to_pylist()]


@pytest.mark.parametrize(("cancelled", "reason"), [(True, "cancelled"), (False, "no_result")])
def test_every_target_has_a_row(tmp_path, cancelled, reason):
    sketch = Sketch()
    sketch.job = replace(sketch.job, blocklist=(parse_prefix(prefix(1)),))
    sketch.add("ends", 0, Ending.NO_REPLY, 0, 0, 0, None)
    sketch.hop(2, 0, 5, 9, outcome=Outcome.UNREACHABLE)
    sketch.add("ends", 0, Ending.UNREACHABLE, 1, 2, 5, 9)
    sketch.add("ends", 1, Ending.BLOCKED, 0, 0, 0, None)
    sketch.add("ends", 3, Ending.HOP_LIMIT, 0, 1, 64, 8)
    manifest = sketch.build(tmp_path, cancelled=cancelled).manifest
    assert rows(tmp_path, "destinations", "prefix", "status", "reason", "last_hop", "vantage") == [
        (prefix(0), "traced", None, ip(9), "v2"),
        (prefix(1), "unfinished", "blocked", None, None),
        (prefix(2), "unfinished", reason, None, None),
        (prefix(3), "unfinished", "hop_limit", ip(8), "v1"),
    ]
    assert rows(tmp_path, "destinations", "ending", "code")[0] == ("unreachable", 1)
    assert (manifest.partial, manifest.targets, manifest.traced) == (True, 4, 1)


def test_a_finished_round_is_not_partial(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.route(0, 0, [1, 2])
    sketch.build(tmp_path, version=7)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    assert manifest.items() >= {"version": 7, "probes": 2, "partial": False, "format": 2}.items()


@pytest.mark.parametrize("prefixes", [0, 2])
def test_a_round_without_findings_makes_a_readable_map(tmp_path, prefixes):
    map_ = Sketch(prefixes).build(tmp_path)
    assert rows(tmp_path, "hops", "vantage", "responder") == rows(tmp_path, "links", "near") == []
    assert [path_of(map_, 0, p) for p in range(prefixes)] == ["?"] * prefixes


@pytest.mark.parametrize("rows_per_slice", [1, 2, 1_000])
def test_each_saved_hop_result_is_published_once(tmp_path, monkeypatch, rows_per_slice):
    monkeypatch.setattr(selection, "ROWS_PER_SLICE", rows_per_slice)
    sketch = Sketch()
    sketch.hop(0, NO_PREFIX, 1, 1, id=100, target="2001:db8:1::1")
    sketch.hop(0, 0, 1, 1, id=100)
    sketch.hop(1, 0, 1, 7, id=100)
    sketch.hop(0, 0, 2, 2, id=101, outcome=Outcome.LATE)
    sketch.hop(0, 0, 2, None, id=101)
    sketch.hop(0, 0, 3, None, outcome=Outcome.NOT_SENT)
    sketch.hop(0, 1, 4, 4, purpose=Purpose.SAMPLE, flow=9)
    sketch.hop(0, NO_PREFIX, 64, 5, purpose=Purpose.ALIAS, target=5, outcome=Outcome.UNREACHABLE)
    sketch.hop(0, NO_PREFIX, 64, 5, method=Method.BIG_ECHO, target=5, outcome=Outcome.REACHED)
    map_ = sketch.build(tmp_path)
    columns = "vantage", "target", "flow", "hop_limit", "responder", "rtt_ms"
    assert rows(tmp_path, "hops", *columns) == [
        ("v0", "2001:db8:1::1", 0, 1, ip(1), 1.1),
        ("v0", "2001:db8:1::1", 0, 2, None, None),
        ("v1", "2001:db8:1::1", 0, 1, ip(7), 1.1),
        ("v0", "2001:db8:2::1", 9, 4, ip(4), 4.4),
        ("v0", ip(5), 0, 64, ip(5), 70.4),
    ]
    assert map_.manifest.probes == 6
    assert path_of(map_, 0, 0) == "1! ?"


def test_parts_and_batch_sizes_change_nothing(tmp_path, monkeypatch):
    sketch = Sketch(20)
    for p in range(20):
        sketch.route(p % 3, 19 - p, [1 + p % 3, 10, 100 + p])
    sketch.hop(0, NO_PREFIX, 1, 1)
    sketch.build(tmp_path / "whole")
    monkeypatch.setattr(selection, "ROWS_PER_PART", 7)
    monkeypatch.setattr(selection, "ROWS_PER_SLICE", 5)
    monkeypatch.setattr(spill, "ROWS_PER_BLOCK", 2)
    monkeypatch.setattr("hopfleet.mapfile.index.REPLIES_PER_TASK", 4)
    monkeypatch.setattr(compact, "MAX_LOOSE_BATCHES", 4)
    map_ = sketch.build(tmp_path / "parts")
    assert len(list((tmp_path / "parts/hops.parquet").iterdir())) == 9
    whole, parts = (pq.read_table(tmp_path / name / "hops.parquet") for name in ("whole", "parts"))
    assert whole == parts
    assert path_of(map_, 1, 0) == "2! 10! 119!"


def test_routers_join_transitively_but_never_through_shared_addresses(tmp_path):
    sketch = Sketch(inventory={"core1": [2, 3, "fe80::1"], "core2": ["fe80::1", 8], "idle": [50]})
    sketch.probe(0, 0, [1, 2, 4, 5, 6, 7, 8, "fe80::1", "::"])
    sketch.hop(0, 0, 10, "2001:db8:1::1", outcome=Outcome.UNREACHABLE)  # the target itself
    for address, alias in [(4, 3), (5, 4), (7, 6), (1, None), (1, "::"), (6, "::")]:
        sketch.add("aliases", address, 1, alias)
    manifest = sketch.build(tmp_path).manifest
    assert dict(rows(tmp_path, "interfaces", "address", "router")) == {
        **{ip(1): ip(1), ip(6): ip(6), ip(7): ip(6), ip(8): "core2"},
        **{ip(2): "core1", ip(4): "core1", ip(5): "core1"},
        **{"fe80::1": "fe80::1", "::": "::"},
    }
    assert (manifest.interfaces, manifest.routers) == (9, 6)


def test_a_listed_router_absorbs_no_other_router(tmp_path):
    sketch = Sketch(inventory={"core1": [1, 2]})
    sketch.probe(0, 0, list(range(1, 10)))
    for address in range(3, 10):
        sketch.add("aliases", address, 1, address - 1)
    sketch.build(tmp_path)
    routers = dict(rows(tmp_path, "interfaces", "address", "router"))
    assert [routers[ip(n)] for n in range(1, 10)] == ["core1"] * 2 + [ip(3)] * 7


def test_doubtful_links_stay_out_of_the_plain_ones(tmp_path):
    sketch = Sketch(inventory={"core1": [6, 7]})
    sketch.link([1, 2, 2, None, 3, 4, "fe80::1"])
    sketch.link([1, 2, 3])
    sketch.link([3, 4], per_packet=True)
    sketch.link([1, None, 2], per_packet=True)
    sketch.link([6, 7])
    sketch.build(tmp_path)
    assert rows(tmp_path, "links", "near", "far", "gap") == [
        (ip(1), ip(2), 0),
        (ip(2), ip(3), 0),
        (ip(2), ip(3), 1),
    ]
    assert rows(tmp_path, "doubtful_links", "near", "far", "why") == [
        (ip(1), ip(2), "per_packet"),
        (ip(3), ip(4), "per_packet"),
        (ip(4), "fe80::1", "shared_address"),
        (ip(6), ip(7), "same_router"),
    ]


def test_findings_come_back_for_a_warm_round(tmp_path):
    sketch = Sketch()
    sketch.route(2, 1, [None, 1, None, 2, 3])
    sketch.link([3, "2001:db8:ffff::"], per_packet=True)
    sketch.add("trees", 3, 1)
    sketch.add("siblings", 2, 7, True)
    sketch.add("aliases", 1, 3, None)
    sketch.add("stand_ins", "100::1", None)
    map_ = sketch.build(tmp_path)
    sketch.rows["heads"] = [(0, -1, 2, 2, 1, 1), (1, 0, 2, 4, 2, 1), (2, 1, 2, 5, 3, 0)]
    sketch.add("joins", 1, 2, 1)
    for_successors = {"identities", "hosts", "passages", "searched", "claimed", "crossed"}
    of_this_round = {"hops", "full_traces", "limits", "outdated", "afresh", "kept"}
    of_this_round |= {"glimpses", "lowering", "expiring", "forgone", "alone", "settled"}
    of_this_round |= {"few_witnesses", "repeats", "rerouted", "displaced", "crashes", "abandoned"}
    of_this_round |= {"closed", "fragment_ids", "cutoffs", "late_refusals"}
    for_successors |= {"retraced", "rechecked", "backlogs", "silences", "gaps", "passed"}
    for_successors |= {"refusers", "repairs", "places"}
    for name in SCHEMAS.keys() - of_this_round - for_successors:
        saved = pa.concat_tables(batch[name] for batch in sketch.batches() if name in batch)
        assert map_.findings(name) == saved, name


def test_an_open_map_outlives_its_directory(tmp_path):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2])
    map_ = sketch.build(tmp_path / "map")
    shutil.rmtree(tmp_path / "map")
    assert path_of(map_, 0, 0) == "1! 2!"


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("manifest.json", None, "is not a map"),
        ("manifest.json", b'{"format": 99}', "map format 99"),
        ("manifest.json", b"{", "manifest.json"),
        ("index/onward.arrow", b"ARROW1", "damaged"),
        ("index/fleet.msgpack", b"\x00", "damaged"),
        ("index/links.arrow", None, "damaged"),
    ],
)
def test_a_broken_map_is_refused(tmp_path, name, content, message):
    Sketch().build(tmp_path)
    (tmp_path / name).unlink()
    if content:
        (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=message):
        Map(tmp_path)


def test_a_targets_own_port_unreachable_is_reached_in_both_tables(tmp_path):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2], Ending.REACHED)
    sketch.hop(0, 0, 3, "2001:db8:1::1", outcome=Outcome.UNREACHABLE, code=4)
    sketch.hop(0, 0, 4, 2, outcome=Outcome.UNREACHABLE, code=4)  # a firewall's
    sketch.build(tmp_path)
    assert rows(tmp_path, "hops", "outcome", "code")[2:] == [("reached", 4), ("unreachable", 4)]
    assert rows(tmp_path, "destinations", "ending", "code") == [("reached", None)]


def test_a_map_says_when_its_probes_were_sent(tmp_path):
    network = Drawing().sites("core edge#", count=2, targets=2).network()
    assert simulate(network, network.job(), tmp_path).manifest.course


@pytest.mark.parametrize(("ending", "stays"), [(Ending.LOOP, True), (Ending.DARK, False)])
def test_an_outdated_way_back_stays_only_if_its_prefix_still_loops(tmp_path, ending, stays):
    sketch = Sketch()
    sketch.link([3, 2])
    sketch.add("passages", 3, 2, 0, 0, 0, 4, "2001:db8:1::1", 0)
    sketch.route(0, 0, [1, 2, 3], ending)
    sketch.build(tmp_path)
    assert ((ip(3), ip(2)) in rows(tmp_path, "links", "near", "far")) == stays
