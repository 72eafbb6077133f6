"""Whole rounds whose last hops answer in ways that mislead."""

import pytest

from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.support.known import known_issue
from tests.support.scripted import Round


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue: a firewall's refusal from another address",
)
def test_a_port_unreachable_from_a_firewalls_loopback_is_not_the_targets(tmp_path, monkeypatch):
    drawing = Drawing().sites("core agg edge", fates=[Fate.UNREACHABLE])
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


@known_issue("a limited refusal can pass for silence")
def test_a_last_hop_that_limits_its_refusals_leaves_no_target_dark(tmp_path):
    refusals = [Fate.UNREACHABLE, Fate.LATE_UNREACHABLE]
    fates = [*[Fate.DARK] * 3, *refusals, Fate.ANSWERS, Fate.DARK]
    for seed in range(8):
        drawing = Drawing(seed=seed, loss=0.03).sites("core agg# edge#", 12, 12, fates)
        network = drawing.set("edge#", rate=1, burst=6, per_source=True).network()
        result = Round(network, network.job(), tmp_path / str(seed), limit_s=3000, seed=seed)
        assert result.score.targets.wrong_ends == 0


@known_issue("a loop with a router that forwards expired packets")
def test_such_a_loops_last_hop_has_its_true_distance(tmp_path):
    drawing = Drawing().sites("core b a edge", targets=3, fates=[Fate.LOOP])
    network = drawing.set("a", quirks=Quirk.FORWARDS_EXPIRED).network()
    assert Round(network, network.job(), tmp_path).score.targets.wrong_ends == 0
