"""Routers that stop some vantages, and hosts, which can still pass for last hops."""

from itertools import combinations

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter, Quirk
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.known import known_issue
from tests.support.scripted import Round


def stopped(vantages, groups, targets, fate):
    """An origin for each group of vantages, whose probes toward it a provider drops."""
    drawing = Drawing(vantages, "gw# up# in#")
    for n, group in enumerate(groups := list(groups)):
        for v in range(vantages):
            way = f"t{n} pe{n}" if v in group else f"u{n} qe{n}"
            drawing.link(f"in{v} {way} border{n}")
    drawing.sites("border# edge#", len(groups), targets, [fate])
    return drawing.set("pe#", filters=Filter.DROPS_PROBES)


def false_last_hops(drawing, out, *incidents):
    network, conditions = drawing.network(), Conditions(incidents=incidents)
    return Round(network, network.job(), out, conditions=conditions).score.targets.false_last_hops


@known_issue("vantages that are stopped at one router")
def test_two_of_five_are_stopped_toward_dark_targets(tmp_path):
    assert not false_last_hops(stopped(5, combinations(range(5), 2), 3, Fate.DARK), tmp_path)


@known_issue("vantages that are stopped at one router")
def test_nine_of_twelve_are_stopped_toward_targets_that_answer(tmp_path):
    groups = [{v for v in range(12) if v % 4 != n} for n in range(4)]
    assert not false_last_hops(stopped(12, groups, 4, Fate.ANSWERS), tmp_path)


@pytest.mark.parametrize(
    "crashes", [0, pytest.param(1, marks=known_issue("a takeover can keep such a stop"))]
)
def test_half_are_stopped_toward_targets_that_answer(tmp_path, crashes):
    drawing = stopped(4, combinations(range(4), 2), 20, Fate.ANSWERS)
    assert not false_last_hops(drawing, tmp_path, *[Incident(30, Mishap.CRASH, "shard")] * crashes)


@known_issue("a host can be its own last hop")
def test_a_host_that_says_time_exceeded_and_refuses_from_another_address(tmp_path):
    drawing = Drawing(3).sites("core a# edge#", 3, 4, [Fate.ANSWERS_AS_SIBLING])
    assert not false_last_hops(drawing.set("edge#", quirks=Quirk.HOSTS_EXPIRE), tmp_path)
