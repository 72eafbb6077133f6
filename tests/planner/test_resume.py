"""What a shard's successor still knows, in virtual time."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.scripted import Round, Script


def with_and_without_crash(script, directory, left_s):
    network = script.network
    whole = Round(network, network.job(), directory / "whole")
    crash = Conditions(incidents=(Incident(whole.run.round_s - left_s, Mishap.CRASH, "shard"),))
    resumed = Round(network, network.job(), directory / "resumed", conditions=crash)
    assert resumed.run.failovers == 1
    return whole, resumed


def test_doubts_about_a_per_packet_balancer_outlive_their_owner(tmp_path):
    branches = [f"a b{n} c{n} d" for n in range(8)]
    script = Script("v a", *branches, "d e", vantages="v v", prefixes={"e": 40})
    whole, resumed = with_and_without_crash(script.set("a", hashed=Hashed.PACKET), tmp_path, 1)
    assert len(resumed.rows("doubtful_links")) > 0.9 * len(whole.rows("doubtful_links")) > 50
    assert resumed.score.links.false == 0


@pytest.mark.parametrize("left_s", [4, 8, 12])
def test_ends_that_a_predecessor_found_get_their_second_look(tmp_path, left_s):
    script = Script("v a", "a c", "a b c", "c d", vantages="v v", prefixes={"c": 30, "d": 60})
    _, resumed = with_and_without_crash(script.set("a", hashed=Hashed.PACKET), tmp_path, left_s)
    assert resumed.score.targets.last_hops.share == 1


def test_a_census_that_starts_over_sends_no_saved_probe_again(tmp_path):
    """When the shard crashes, most prefixes have drawn a silence and wait for their last hop."""
    script = Script("v a b c", vantages="v", prefixes={"c": 900})
    whole, resumed = with_and_without_crash(script, tmp_path, 15)
    assert resumed.score.targets.last_hops.share == 1
    assert resumed.run.counters.probes < whole.run.counters.probes + 100


@pytest.mark.parametrize("crashes", [False, True], ids=["by its owner", "by a successor"])
def test_a_vantage_that_comes_back_gets_its_paths_in_finished_trees(tmp_path, crashes):
    drawing = Drawing().sites("core agg# edge#", 3, targets=4).sites("core slow", targets=300)
    network = drawing.set("slow", inventory=True, rate=10).network()
    incidents = [Incident(0, Mishap.CRASH, "agent", 1, 50)]
    incidents += [Incident(45, Mishap.CRASH, "shard")] * crashes
    away = Conditions(incidents=tuple(incidents))
    result = Round(network, network.job(), tmp_path, drawing.names, conditions=away)
    assert result.check_promises().run.failovers == crashes
    assert result.path(1, 0) == "gw1 up1 core agg0 edge0"
    assert result.score.paths.accuracy.share == 1
