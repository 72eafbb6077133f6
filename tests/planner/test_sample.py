"""The sample's verdicts, against the emulator's truth."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from hopfleet.lab.audit.paths import judge
from hopfleet.lab.emulator.truth import Flows
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner import sample
from hopfleet.planner.forest import Forest
from tests.support.lab import tiny


@pytest.fixture
def careless(monkeypatch):
    """Every pair is checked, and every third prefix joins the first tree, wherever that leads."""
    join, trees = Forest.join, []

    def join_any(self, prefix, tree):
        trees.append(tree)
        join(self, prefix, tree if prefix % 3 or prefix == tree.prefix else trees[0])

    monkeypatch.setattr(Forest, "join", join_any)
    monkeypatch.setattr(sample, "PREFIXES_PER_PAIR", 1)
    monkeypatch.setattr(sample, "OVERTIME", 10)


@pytest.mark.usefixtures("careless")
def test_checks_tell_right_paths_from_wrong_ones(tmp_path):
    network = tiny()
    run = simulate(network, network.job(), tmp_path)
    map_, truth = Map(tmp_path), Flows(network)
    checks = pa.concat_tables(batch["checks"] for batch in run.batches if "checks" in batch)
    verdicts = [
        (right, not judge(truth, vantage, prefix, route.hops).mistake)
        for vantage, prefix, tree, right in (row.values() for row in checks.to_pylist())
        if map_.index.prefixes.tree[prefix] == tree
        for route in routes(map_, [vantage], [prefix])
    ]
    assert verdicts.count((True, True)) > 50
    assert verdicts.count((False, False)) > 10
    assert sum(ours != true for ours, true in verdicts) <= 0.05 * len(verdicts)
    accuracy = run.manifest.estimate.path_accuracy
    assert accuracy.low < sum(true for _, true in verdicts) / len(verdicts) < accuracy.high

    hops = pq.read_table(tmp_path / "hops.parquet")
    for_the_map = hops.filter(pc.field("purpose") == "map")["responder"]
    far_ends = pq.read_table(tmp_path / "links.parquet")["far"]
    assert set(far_ends.to_pylist()) <= set(for_the_map.to_pylist())
