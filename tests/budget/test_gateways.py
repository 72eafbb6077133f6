"""A last hop whose Unreachables each come from another address, on its target's own LAN."""

from unittest.mock import Mock

import pytest

from hopfleet.budget.pricing.gateways import Gateways
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator import routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import run
from hopfleet.planner.probing import Flow
from tests.budget.test_guesses import play
from tests.budget.test_overruns import all_listed, overrun, tally
from tests.support.known import known_issue

GATEWAY, FOUR = b"\xfe" * 8, "a|b|c|d"


@pytest.mark.parametrize(
    ("fate", "origins", "free_bits", "ways"),
    [
        (Fate.ANSWERS, 1, 16, FOUR),
        (Fate.UNREACHABLE, 1, 16, FOUR),
        (Fate.LATE_UNREACHABLE, 1, 16, FOUR),
        (Fate.UNREACHABLE, 200, 16, FOUR),
        (Fate.ANSWERS, 1_000, 16, FOUR),
        (Fate.ANSWERS, 200, 0, "a|b|c|d agg"),
        (Fate.ANSWERS, 200, 0, FOUR),
    ],
)
def test_they_are_charged_to_it(tmp_path, monkeypatch, fate, origins, free_bits, ways):
    check(tmp_path, monkeypatch, fate, origins, free_bits, ways)


@known_issue("A router that holds many /128 targets")
def test_a_tight_one_that_holds_single_addresses(tmp_path, monkeypatch):
    check(tmp_path, monkeypatch, Fate.ANSWERS, 200, 0, FOUR, rate=30)


def check(tmp_path, monkeypatch, fate, origins, free_bits, ways, **budget):
    drawing = all_listed(Drawing(4).sites(f"core {ways} edge", origins, 2_000 // origins, [fate]))
    drawing.set(f"core {ways.replace('|', ' ')}", rate=1_000, burst=100)
    network = drawing.set("edge", echoes=True, **budget).network()
    [edge] = drawing.routers("edge")

    class Gateway(routers.Routers):
        def draft(self, vantage, method, target, *rest):
            to = network.addresses_of(edge)[0] if target.endswith(GATEWAY) else target
            answer = super().draft(vantage, method, to, *rest)
            if not answer or answer.router not in (edge, routers.HOST):
                return answer
            if fate is Fate.ANSWERS and target in own:
                answer = super().draft(vantage, method, to, *rest[:2], rest[2] + 1, rest[3])
                answer.router, answer.need = edge, routers.UNREACHABLE_TOKEN
            elif answer.outcome is not Outcome.TIME_EXCEEDED and target[:4] in site:
                answer.responder = target[:8] + GATEWAY
            return answer

    own = {network.target(n) for n in range(2_000)}
    site = {target[:4] for target in own}
    monkeypatch.setattr(run, "Routers", Gateway)
    (job := network.job()).targets.free_bits[:] = free_bits
    played = play(network, job, tmp_path, limit_s=60 if origins == 1 else 15)
    assert tally(drawing, played, "edge")["requests"] > 300
    assert not overrun(drawing, played)


def test_only_what_all_samples_bear_out_is_evidence_of_a_limit():
    job = Drawing().sites("core edge", 1, 1).network().job()
    flow = Flow(0, Method.UDP, target := bytes(job.targets.address[0]), 0, 0)
    answer = Result(0, Method.UDP, target, 0, 9, Outcome.UNREACHABLE, target)
    gateways = Gateways(Mock(), ResponderEstimate(job, Gauges(3)), job.targets)
    for found, is_certain in (b"a", False), (b"a", True), (b"b", False):
        gateways._found[gateways._kind(flow, answer)].append(found)
        assert gateways.is_certain(flow, answer) == is_certain


def test_the_only_answer_from_an_origin_is_charged_too():
    job = Drawing().sites("core edge", 1, 1).network().job()
    target = bytes(job.targets.address[0])
    answer = Result(0, Method.UDP, target, 0, 9, Outcome.UNREACHABLE, target)
    gateways = Gateways(
        Mock(**{"tasks.spawn": lambda sample: sample.close()}),
        ResponderEstimate(job, Gauges(3)),
        job.targets,
    )
    assert gateways.behind(Flow(0, Method.UDP, target, 0, 0), answer)
