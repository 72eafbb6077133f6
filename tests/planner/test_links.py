"""Links that few flows cross, or that an address alone does not tell, in virtual time."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.known import known_issue
from tests.support.lab import tiny
from tests.support.scripted import Round, Script

VANTAGES = [f"v{n}" for n in range(4)]


def test_each_way_in_is_paired_with_each_way_out_of_a_router_that_answers_from_it(tmp_path):
    ways_in = [f"{v} a{v} b{v} hub" for v in VANTAGES]
    ways_out = ["hub c"] * 8
    script = Script(*ways_in, *ways_out, "c d", vantages=" ".join(VANTAGES), prefixes={"d": 10})
    result = script.set("hub", source=Source.TO_DESTINATION).run(tmp_path).check_promises()
    assert result.score.links.recall.whole > 4 * 8
    assert result.score.links.recall.share == 1


@pytest.mark.parametrize("source", [Source.INGRESS, Source.TO_DESTINATION])
def test_a_loop_over_parallel_links_shows_every_way_back(tmp_path, source):
    script = Script("v a b", *["b c"] * 8, vantages="v", prefixes={"c": 10}, fate=Fate.LOOP)
    result = script.set("b", source=source).run(tmp_path).check_promises()
    assert result.score.links.recall.share == 1


def test_a_balancer_that_only_one_of_many_vantages_passes_is_explored(tmp_path):
    others = [f"w{n}" for n in range(12)]
    chains = ["v a", "a b last", "a c last", "last end", *(f"{w} x{w} b" for w in others)]
    script = Script(*chains, vantages=" ".join(["v", *others]), prefixes={"end": 5})
    assert {"a c", "c last"} <= script.run(tmp_path).check_promises().links()


@pytest.mark.parametrize("crash_at", [0.3, 0.6, 0.9])
def test_a_successor_finds_the_same_links_and_repeats_little(tmp_path, crash_at):
    network = tiny(6, prefixes=600)
    whole = Round(network, network.job(), tmp_path / "whole")
    crash = Conditions(incidents=(Incident(crash_at * whole.run.round_s, Mishap.CRASH, "shard"),))
    resumed = Round(network, network.job(), tmp_path / "resumed", conditions=crash)
    assert resumed.check_promises().run.failovers == 1
    assert resumed.run.counters.probes < 1.35 * whole.run.counters.probes
    assert resumed.score.targets.last_hops.share == 1
    assert resumed.score.links.recall.share > 0.99


def test_a_hot_router_that_answers_from_its_egress_shows_its_links(tmp_path):
    vantages = [f"v{n}" for n in range(10)]
    ways_in = [f"{v} a{v} b{v} hub" for v in vantages]
    ways_out = [link for n in range(4) for link in [*[f"hub c{n}"] * 6, f"c{n} d{n}"]]
    prefixes = {f"d{n}": 5 for n in range(4)}
    script = Script(*ways_in, *ways_out, vantages=" ".join(vantages), prefixes=prefixes)
    script.set("hub", source=Source.TO_DESTINATION)
    result = script.run(tmp_path).check_promises()
    assert result.score.links.recall.whole > 10 * 24
    assert result.score.links.recall.share > 0.99


@known_issue("A bundle that few pairs cross")
def test_bundles_that_one_pair_each_crosses_are_found(tmp_path):
    """There are so many that no round meets them all by chance."""
    drawing = Drawing(32)
    for n in range(14):
        drawing.link(f"core pop{n}").sites("up# side# pop# edge#", targets=1)
        drawing.widen(f"side{n} pop{n}", 8)
    network = drawing.network()
    assert Round(network, network.job(), tmp_path).score.links.recall.share >= 0.99
