"""Two VRFs of one router, red and blue, answer from one loopback."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed
from hopfleet.lab.simulator import Conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.shard.notebook import gather
from tests.planner.test_path_ends import play
from tests.support.scripted import Round

LOOPBACK = "2001:db8:ffff::1"


def shown(chain):
    return chain.replace("red", LOOPBACK).replace("blue", LOOPBACK)


@pytest.mark.parametrize(
    "chain",
    [
        "red blue pe# border# edge#",
        "red firewall blue pe# border# edge#",
        "core pe red blue edge#",
        "core pe red blue",
        "core pe red firewall blue",
    ],
)
def test_a_router_that_counts_as_two_hops_stands_twice(tmp_path, chain):
    drawing = Drawing(access=f"gw# up# {chain.split()[0]}").sites(chain, 3)
    result = play(drawing.set("red blue", answers_from=LOOPBACK), tmp_path)
    assert result.path(1, 15) == shown(f"gw1 up1 {chain}").replace("#", "1")
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1


def test_some_prefixes_end_at_the_first_of_the_two(tmp_path):
    drawing = Drawing().sites("core pe agg edge#", 2).sites("core pe agg red blue")
    drawing.sites("core pe agg red").set("red blue", answers_from=LOOPBACK)
    assert play(drawing, tmp_path, one_origin=True).score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("further", ["blue", "firewall blue", "blue edge"])
@pytest.mark.parametrize("is_one_origin", [False, True])
def test_each_tree_looks_past_its_last_hop(tmp_path, seed, further, is_one_origin):
    drawing = Drawing(seed=seed).sites("core pe agg red").sites(f"core pe agg red {further}")
    drawing.set("red blue", answers_from=LOOPBACK)
    result = play(drawing, tmp_path, seed, one_origin=is_one_origin)
    assert result.score.paths.accuracy.share == 1


def test_a_successor_knows_of_it(tmp_path):
    drawing = Drawing(access="gw# up# red").sites("red blue pe# border# edge#", 3)
    network = drawing.set("red blue", answers_from=LOOPBACK).network()
    crash = Conditions(incidents=(Incident(25, Mishap.CRASH, "shard"),))
    result = Round(network, network.job(), tmp_path, conditions=crash).check_promises()
    assert (result.run.failovers, result.score.paths.accuracy.share) == (1, 1)


def test_a_router_behind_per_packet_branches_of_two_lengths_is_not_taken_for_one(tmp_path):
    drawing = Drawing().link("core a b join").link("core c join").sites("join agg# edge#", 3)
    network = drawing.set("core", hashed=Hashed.PACKET).network()
    result = Round(network, network.job(), tmp_path)
    assert not len(gather(result.run.batches)["stand_ins"])
