"""Each checker passes a true record, and fails each way of falsifying it."""

import hashlib
import json
import math
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hopfleet.lab.emulator.buckets import TALLY, Counters
from hopfleet.lab.faults import Evidence, check
from hopfleet.lab.faults.promises import CHECKERS
from hopfleet.lab.faults.readers import Reading
from tests.support.maps import Sketch, ip, prefix

SAVED, BUDGETS, TARGETS, READERS, OVERLOAD = CHECKERS


def counters(drops=0, first_overrun_s=math.inf, **changes):
    tally = (7, 500, drops, 80, 0, first_overrun_s, first_overrun_s, 0)
    return Counters(np.array([tally], TALLY), 500, **changes)


def manifest(directory):
    return json.loads((directory / "manifest.json").read_text())


@pytest.fixture
def evidence(tmp_path):
    sketch = Sketch(prefixes=2)
    sketch.route(0, 0, [1, None, 3])
    sketch.route(1, 1, [4, 5])
    old, new = tmp_path / "old", tmp_path / "new"
    sketch.build(old, version=1)
    sketch.build(new, version=2)
    (tmp_path / "targets.csv").write_text(f"prefix\n{prefix(0)}\n{prefix(1)}\n")
    (tmp_path / "receipts").mkdir()
    hops = pq.read_table(new / "hops.parquet").to_pylist()
    lines = "".join(json.dumps(hop) + "\n" for hop in hops)
    (tmp_path / "receipts" / "v0.jsonl").write_text(lines + '{"vantage": "cut sh')
    links = {"links.parquet": hashlib.sha256((new / "links.parquet").read_bytes()).hexdigest()}
    readings = [
        Reading(0, 1, None),
        Reading(2, 6, manifest(old)),  # slow, and overtaken by the next
        Reading(3, 4, manifest(new), links),
    ]
    return Evidence(
        tmp_path / "targets.csv", tmp_path / "receipts", new, counters(), readings, [old]
    )


def broken(evidence):
    return {verdict.promise for verdict in check(evidence) if not verdict.kept}


def test_a_true_record_keeps_every_promise(evidence):
    assert [(verdict.kept, verdict.checked) for verdict in check(evidence)] == [
        (True, checked) for checked in (5, 1, 2, 3, 500)
    ]


@pytest.mark.parametrize(
    "change", [{}, {"hop_limit": 9}, {"responder": None}, {"responder": ip(9)}, {"rtt_ms": 9}]
)
def test_a_receipt_that_the_map_lacks(evidence, change):
    first = (evidence.receipts / "v0.jsonl").read_text().splitlines()[0]
    (evidence.receipts / "v1.jsonl").write_text(json.dumps(json.loads(first) | change) + "\n")
    assert broken(evidence) == {SAVED}


def test_an_overrun(evidence):
    assert broken(replace(evidence, counters=counters(1, 3.0))) == {BUDGETS, OVERLOAD}


def test_missing_evidence_proves_nothing(evidence):
    (evidence.receipts / "v0.jsonl").write_text("")
    blind = replace(evidence, counters=counters(overflows=1), readings=[])
    assert broken(blind) == {SAVED, BUDGETS, READERS, OVERLOAD}


@pytest.mark.parametrize(
    ("falsify", "promises"),
    [
        (lambda row: [], {TARGETS}),
        (lambda row: [row, row], {TARGETS}),
        (lambda row: [row | {"last_hop": ip(9)}], {TARGETS}),
        (lambda row: [row | {"last_hop": ip(5), "vantage": "v1"}], {TARGETS}),  # another target's
        (lambda row: [row | {"last_hop": None}], {TARGETS}),
        (lambda row: [row | {"status": "unfinished"}], {TARGETS, OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "no_result"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "no_reply"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "no_vantage"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "inconclusive"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "unstable"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "ambiguous"}], {OVERLOAD}),
        (lambda row: [row | {"status": "unfinished", "reason": "hop_limit"}], set()),
    ],
)
def test_a_falsified_destination(evidence, falsify, promises):
    path = evidence.map / "destinations.parquet"
    table = pq.read_table(path)
    first, *rest = table.to_pylist()
    pq.write_table(pa.Table.from_pylist([*falsify(first), *rest], table.schema), path)
    assert broken(evidence) == promises


@pytest.mark.parametrize(
    "serve",
    [
        lambda old, new: (old,),
        lambda old, new: (None,),
        lambda old, new: (new | {"probes": 1},),
        lambda old, new: (new, {"links.parquet": "of another round"}),
        lambda old, new: (new | {"version": 3},),
    ],
)
def test_a_wrong_answer_to_a_reader(evidence, serve):
    late = Reading(5, 7, *serve(manifest(evidence.earlier_maps[0]), manifest(evidence.map)))
    assert broken(replace(evidence, readings=[*evidence.readings, late])) == {READERS}


@pytest.mark.parametrize("lack", [{"manifest": None, "files": {}}, {"files": {}}])
def test_readers_who_never_got_the_map_prove_nothing(evidence, lack):
    readings = [replace(reading, **lack) for reading in evidence.readings]
    assert broken(replace(evidence, readings=readings)) == {READERS}


def test_a_version_that_is_used_twice(evidence):
    assert broken(replace(evidence, earlier_maps=[evidence.map])) == {READERS}
