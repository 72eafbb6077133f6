"""Links that few flows cross, or that an address alone does not tell, in virtual time."""

from collections import Counter
from itertools import pairwise

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Source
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


def test_bundles_that_one_pair_each_crosses_are_found(tmp_path):
    """No round meets them all by chance. One may be missed, with the link that leads to it."""
    drawing = Drawing(32)
    for n in range(14):
        drawing.link(f"core pop{n}").sites("up# side# pop# edge#", targets=1)
        drawing.widen(f"side{n} pop{n}", 8)
    network = drawing.network()
    recall = Round(network, network.job(), tmp_path).score.links.recall
    assert recall.share >= 0.99 or recall.whole - recall.part <= 9


@pytest.mark.parametrize("crash_s", [None, 30])
@pytest.mark.parametrize("source", [Source.INGRESS, Source.TO_DESTINATION])
def test_each_way_through_a_hub_that_a_flow_met_has_its_own_repeats(tmp_path, source, crash_s):
    network = Drawing(5).sites("core pop# edge#", 8, 1).set("core", source=source).network()
    crashes = Conditions(incidents=(Incident(crash_s, Mishap.CRASH, "shard"),) * bool(crash_s))
    result = Round(network, network.job(), tmp_path, conditions=crashes).check_promises()
    replies = Counter(
        ((row["vantage"], row["target"], row["flow"]), row["hop_limit"], row["responder"])
        for row in result.rows("hops")
    )

    def most_replies(near, far, **_):
        ends = (
            (n, replies[flow, hop + 1, far]) for (flow, hop, k), n in replies.items() if k == near
        )
        return max((sum(each) for each in ends if min(each) > 2), default=0)

    assert min(most_replies(**link) for link in result.rows("links")) >= 20
    assert result.rows("doubtful_links") == [] and result.score.links.recall.share == 1


def test_a_bundle_is_found_that_few_addresses_lead_to(tmp_path):
    """One flow in 81 passes `rare`."""
    drawing = Drawing(1).link("core a|fork join").link("fork b|rare join").sites("join edge", 1, 2)
    drawing.widen("core a", 8).widen("fork b", 7).widen("rare join", 16)
    network = drawing.set("core fork", hashed=Hashed.SOURCE).network()
    assert Round(network, network.job(), tmp_path).score.links.recall.share == 1


@known_issue("A bundle that few pairs cross")
def test_and_so_are_those_that_one_flow_in_thousands_takes(tmp_path):
    drawing = Drawing(1)
    for n in range(3):
        for near, far in pairwise([f"in{n}", f"fork{n}", f"turn{n}", f"rare{n}"]):
            drawing.link(f"{near} {far}").link(f"{near} join{n}").widen(f"{near} join{n}", 15)
        drawing.link(f"rare{n} join{n}").widen(f"rare{n} join{n}", 16)
        drawing.sites("core in# join# edge#", targets=1)
    network = drawing.network()
    assert Round(network, network.job(), tmp_path).score.links.recall.share >= 0.99
