"""Whole rounds whose last hops answer in ways that mislead."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.support.census import Count
from tests.support.scripted import Round


@pytest.mark.parametrize("quirks", [0, Quirk.LOWERS_FIRST])
def test_a_port_unreachable_from_a_firewalls_loopback_is_not_the_targets(
    tmp_path, monkeypatch, quirks
):
    drawing = Drawing().sites("core agg edge", fates=[Fate.UNREACHABLE]).set("edge", quirks=quirks)
    network, [edge] = drawing.network(), drawing.routers("edge")
    network.prefixes["code"] = PORT_UNREACHABLE
    draft = Routers.draft

    def refuse_from_loopback(self, *probe):
        answer = draft(self, *probe)
        if answer and answer.router == edge and answer.outcome == Outcome.UNREACHABLE:
            answer.responder = network.address(network.routers["first_interface"][edge])
        return answer

    monkeypatch.setattr(Routers, "draft", refuse_from_loopback)
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.ends() == {("unreachable", "edge", 5)}


def test_a_last_hop_that_limits_its_refusals_leaves_no_target_dark(tmp_path):
    refusals = [Fate.UNREACHABLE, Fate.LATE_UNREACHABLE]
    fates = [*[Fate.DARK] * 3, *refusals, Fate.ANSWERS, Fate.DARK]
    for seed in range(8):
        drawing = Drawing(seed=seed, loss=0.03).sites("core agg# edge#", 12, 12, fates)
        network = drawing.set("edge#", rate=1, burst=6, per_source=True).network()
        result = Round(network, network.job(), tmp_path / str(seed), limit_s=3000, seed=seed)
        assert result.score.targets.wrong_ends == 0


def test_a_loop_with_a_router_that_forwards_expired_packets_has_its_true_distance(tmp_path):
    drawing = Drawing().sites("core b a edge", targets=3, fates=[Fate.LOOP])
    network = drawing.set("a", quirks=Quirk.FORWARDS_EXPIRED).network()
    assert Round(network, network.job(), tmp_path).score.targets.wrong_ends == 0


@pytest.mark.parametrize("quirks", [0, Quirk.SLOW])
def test_a_lone_late_refusal_with_a_limit_of_its_own_is_heard(quirks):
    drawing = Drawing().sites("core agg# edge#", 40, 1, [Fate.LATE_UNREACHABLE])
    count = Count(drawing.set("edge#", unreachable_rate=1, quirks=quirks).network())
    assert {end.ending for end in count.ends.values()} == {Ending.UNREACHABLE}


@pytest.mark.parametrize("fate", [Fate.UNREACHABLE, Fate.NO_ROUTE, Fate.PACKET_TOO_BIG, Fate.DARK])
def test_a_last_hop_after_a_router_that_forwards_expired_packets_has_its_true_distance(fate):
    for seed in range(4):
        drawing = Drawing(seed=seed, loss=0.05).sites("core x#|y# agg# edge#", 8, 30, [fate])
        for site in range(8):
            drawing.link(f"y{site} edge{site}")
        network = drawing.set("agg#", quirks=Quirk.FORWARDS_EXPIRED).network()
        ends = Count(network, seed=seed).ends.values()
        through_y = {network.addresses_of(edge)[-1] for edge in drawing.routers("edge#")}
        assert {end.hop for end in ends if end.last_hop not in through_y} == {6}
