"""The sample's verdicts, against the emulator's truth."""

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from hopfleet.lab.audit.paths import judge
from hopfleet.lab.emulator.truth import Flows
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.notebook import Notebook
from hopfleet.planner.paths.steps.sample import sample_of
from tests.support.lab import tiny


@pytest.fixture
def careless(monkeypatch):
    """Every prefix is sampled, and every third prefix joins the first tree, wherever that leads."""
    note, trees = Notebook.note, []

    def note_any(self, table, *row):
        if table == "trees":
            trees.append(row[0])
        elif table == "members" and row[0] % 3 == 0 and row[0] != row[1]:
            row = row[0], trees[0]
        note(self, table, *row)

    monkeypatch.setattr(Notebook, "note", note_any)
    monkeypatch.setattr(constants, "SAMPLE_SCALE", 1_000)


@pytest.mark.usefixtures("careless")
def test_the_sample_tells_right_paths_from_wrong_ones(tmp_path):
    network = tiny()
    run = simulate(network, network.job(), tmp_path)
    map_, truth = Map(tmp_path), Flows(network)
    verdicts = [
        not judge(truth, vantage, prefix, route.hops).mistake
        for vantage, prefix in sample_of(run.job)
        for route in routes(map_, [vantage], [prefix])
    ]
    assert verdicts.count(True) > 50
    assert verdicts.count(False) > 10
    accuracy, share = run.manifest.estimate.path_accuracy, sum(verdicts) / len(verdicts)
    assert abs(accuracy.value - share) <= 0.05
    assert accuracy.low < share < accuracy.high

    hops = pq.read_table(tmp_path / "hops.parquet")
    for_the_map = hops.filter(pc.field("purpose") == "map")["responder"]
    far_ends = pq.read_table(tmp_path / "links.parquet")["far"]
    assert set(far_ends.to_pylist()) <= set(for_the_map.to_pylist())
