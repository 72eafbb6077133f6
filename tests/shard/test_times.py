"""Each saved result says when it was sent, how long it waited, and which step asked for it."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator.faults import Conditions, Incident, Mishap
from hopfleet.planner.constants import DISCOVERY_S
from hopfleet.planner.notebook import gather
from hopfleet.shard.shard import Shard
from tests.support.scripted import Round

NETWORK = Drawing(3).sites("core agg# edge#", 3, targets=3).network()
CRASH = Conditions(incidents=(Incident(at_s=6, mishap=Mishap.CRASH, role="shard"),))


def test_results_are_dated_within_their_round_across_a_takeover(tmp_path):
    result = Round(NETWORK, NETWORK.job(), tmp_path, conditions=CRASH)
    rows, manifest = result.rows("hops"), result.run.manifest
    times = [row["time"] - manifest.started for row in rows]
    assert 0 < min(times) < 3 and result.run.round_s - 5 < max(times) < result.run.round_s
    assert min(row["wait_s"] for row in rows) > 0
    assert DISCOVERY_S in {row["wait_s"] for row in rows if row["step"] == "census"}
    assert {row["prefix"] for row in rows if row["step"] is None} == {None}


@pytest.mark.parametrize("behind_s", [30, 3600])
def test_time_does_not_go_back_on_a_machine_whose_clock_is_behind(tmp_path, behind_s):
    def make_shard(job, round, index, epoch, now, *rest):
        return Shard(job, round, index, epoch, now, *rest, unix_time=2e9 + now - epoch * behind_s)

    result = Round(NETWORK, NETWORK.job(), tmp_path, conditions=CRASH, make_shard=make_shard)
    hops = gather(result.check_promises().run.batches)["hops"]
    hops = hops.filter(hops["step"].is_valid())  # the others were not saved before the takeover
    epochs, times = hops["id"].to_numpy() >> 42, hops["time"].to_numpy()
    assert 0 < times[epochs == 2].min() - times[epochs == 1].max() < 10
