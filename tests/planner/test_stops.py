"""Ends that the first few vantages agree on, or cannot find, though another gets further."""

import pytest

from bench.simulated_faults import TINY
from hopfleet.core.findings import Ending
from hopfleet.lab.emulator import generate
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from tests.planner.test_census import count_right, findings
from tests.support.census import Count
from tests.support.known import known_issue

SEEDS = range(6)


def two_of_three_stopped(seed, sites, fates, filters):
    drawing = Drawing(access="gw# up# in#", seed=seed).link("in0|in1 t0 t1 wall core")
    drawing.link("in2 u0 u1 u2 core").sites("core agg# edge#", sites, 20, fates)
    return drawing.set("wall", filters=filters)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("filters", [Filter.DROPS_PROBES, Filter.DROPS_PROBES | Filter.REJECTS])
@pytest.mark.parametrize(
    ("sites", "fates"), [(1, [Fate.ANSWERS, *[Fate.DARK] * 4]), (6, [Fate.DARK])]
)
def test_two_vantages_that_are_stopped_at_one_router_are_not_believed(seed, filters, sites, fates):
    count_right(two_of_three_stopped(seed, sites, fates, filters), seed)


def test_a_shared_stop_is_seen_though_nothing_else_is_traced_and_no_target_answers():
    for seed in SEEDS:
        count_right(two_of_three_stopped(seed, 1, [Fate.DARK], Filter.DROPS_PROBES), seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_only_vantage_with_a_route_is_found(seed):
    drawing = Drawing(vantages=12, access="gw# up# tr# in#", seed=seed)
    drawing.sites("|".join(f"in{n}" for n in range(12)) + " mid# edge#", 8)
    count_right(drawing.sites("in1 far", targets=150, fates=[Fate.DARK]), seed)


@pytest.mark.parametrize("seed", [1, 17, 23, 27])
def test_a_last_hop_that_is_every_vantages_first_router(seed):
    count = Count(generate(TINY, seed), seed=seed)
    assert not count.wrong()
    assert not count.unfinished()


@known_issue("A last hop on every way that ignores probes")
def test_a_last_hop_on_every_way_is_found_though_it_ignores_probes():
    count_right(Drawing(access="gw# up# tr# edge").sites("tr0 edge", 4, fates=[Fate.DARK]))


def test_dark_targets_that_all_lie_behind_one_router_which_ignores_probes():
    drawing = Drawing(access="gw# up# tr# edge").sites("tr0 edge", 4, fates=[Fate.DARK])
    # A filter for each vantage gives the same packets, so no last hop is claimed.
    count = Count(drawing.network())
    assert {(end.ending, end.last_hop) for end in count.ends.values()} == {
        (Ending.INCONCLUSIVE, None)
    }
    count_right(drawing.set("edge", echoes=True))


def test_a_successor_reviews_the_dark_ends_that_it_was_left():
    drawing = Drawing().sites("core agg# edge#", 8, 1, [Fate.DARK])
    first = count_right(drawing)
    network = drawing.network()
    network.prefixes["fate"] = Fate.LATE_UNREACHABLE  # as if each refusal had found no token
    second = Count(network, saved=findings(first))
    assert {end.ending for end in second.ends.values()} == {Ending.UNREACHABLE}
