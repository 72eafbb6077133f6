"""Loops whose last router, or its distance, is easily misread."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate, Filter, Hashed, Source
from tests.support.census import Count

SEEDS = range(6)


def loops(seed, chain="core mid# agg# edge#"):
    return Drawing(seed=seed).sites(chain, 8, targets=4, fates=[Fate.LOOP])


def ends(drawing, seed):
    count = Count(drawing.network(), seed=seed)
    assert not count.wrong()
    return {(end.ending, end.hop) for end in count.ends.values()}


@pytest.mark.parametrize("chain", ["core agg# edge#", "core mid# agg# edge#"])
def test_a_loop_through_a_silent_router_is_placed_at_its_first_turn(chain):
    drawing = loops(0, chain).set("edge#", silent=True).set("agg#", source=Source.LOOPBACK)
    assert ends(drawing, 0) == {(Ending.LOOP, len(chain.split()) + 1)}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loop_over_links_that_take_turns(seed):
    drawing = loops(seed).set("agg#", hashed=Hashed.PACKET)
    for site in range(8):
        drawing.widen(f"agg{site} edge{site}", 2)
    assert ends(drawing, seed) == {(Ending.LOOP, 6)}


def test_loops_on_real_operators_graphs():
    shape = ["looping=0.3", "prefixes=1500"]
    count = Count(Profile.named("operators", SIZES["small"], shape).network(8), seed=8)
    assert not count.wrong()
    assert len(count.unfinished()) <= 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: a loop behind a hidden ingress"
)
def test_a_loop_behind_a_hidden_ingress_where_routers_cannot_be_probed():
    drawing = Drawing().sites("core mid# agg# edge#", 40, targets=1, fates=[Fate.LOOP])
    drawing.set("agg#", source=Source.LOOPBACK).set("up#", filters=Filter.GUARDS)
    assert not Count(drawing.network()).wrong()
