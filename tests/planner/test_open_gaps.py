"""Whole rounds whose maps are known to fall short."""

import numpy as np
import pytest

from hopfleet.core.job import Settings
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk, Source
from tests.support.known import known_issue
from tests.support.scripted import Round, Script


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: a small map can miss a gate"
)
def test_silent_routers_behind_branches_of_three_lengths_pass_the_path_gate(tmp_path):
    drawing = Drawing(12).link("core a b c").link("a c").link("a x y c")
    network = drawing.sites("c s0 d s1 edge#", 4, targets=6).set("s#", silent=True).network()
    assert Round(network, network.job(), tmp_path).score.paths.accuracy.share >= 0.95


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: a last hop with several faces"
)
def test_each_vantage_is_given_its_own_face_of_a_last_hop_whatever_flows_are_drawn(tmp_path):
    names = [f"v{n}" for n in range(8)]
    chains = [f"{name} a" for name in names] + ["a b c d", *[f"c x{n}" for n in range(6)]]
    script = Script(*chains, vantages=" ".join(names), prefixes={"c": 20, "d": 20})
    script.network.vantages["region"] = np.arange(8) % 4
    script.set("b c", source=Source.TO_SOURCE)
    for seed in range(32):  # about one in eight shows it
        result = script.run(tmp_path / str(seed), job={"settings": Settings(seed=seed)})
        assert result.score.paths.accuracy.share == 1, f"seed {seed}"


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
