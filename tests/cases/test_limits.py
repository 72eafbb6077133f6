"""Routers whose limits are tighter than configured, or easy to miss."""

from itertools import product

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Fragments
from tests.cases.shapes import SEEDS, seeded_shapes, shapes
from tests.support.known import known_issue

AS_OLD_LINUX = {"rate": 1, "burst": 6, "per_source": True}
A_TENTH = {"rate": 10, "burst": 5}


def tight_edges(limit, seed=0):
    return Drawing(seed=seed).sites("core agg# edge#", 6, targets=40).set("edge#", **limit)


@seeded_shapes(for_each_source=AS_OLD_LINUX, for_all=A_TENTH)
def test_unlisted_edges_are_tight(judge, shape, seed):
    judge(tight_edges(shape, seed))


@known_issue("Unlisted tight routers")
def test_a_tight_limit_is_kept_once_it_has_shown(play):
    for seed, limit in product(range(SEEDS), (AS_OLD_LINUX, A_TENTH)):
        cold = play(drawing := tight_edges(limit, seed))
        assert not cold.score.load.overruns
        assert not play(drawing, previous_map=cold.run.map_dir).score.load.overruns


def tight_core(routers, seed):
    drawing = Drawing(seed=seed).sites("core agg# edge#", 30, targets=3)
    return drawing.set(routers, rate=10, burst=1)


def few_unreachables(sites, seed):
    drawing = Drawing(seed=seed)
    for fates in sites:
        drawing.sites("core agg# edge#", 6, targets=20, fates=fates)
    return drawing.set("edge#", unreachable_rate=1)


@seeded_shapes(whole_path="core agg# edge#", also_upstream="up# core agg#")
def test_unlisted_core_is_tight(judge, shape, seed):
    judge(tight_core(shape, seed))


@seeded_shapes(
    whole_sites=[[Fate.UNREACHABLE], [Fate.NO_ROUTE]],
    mixed=[[Fate.UNREACHABLE, Fate.NO_ROUTE], [Fate.NO_ROUTE, Fate.DARK]],
)
def test_unreachables_have_a_limit_of_their_own(judge, shape, seed):
    judge(few_unreachables(shape, seed))


@known_issue("Unlisted tight routers")
@pytest.mark.parametrize(
    ("draw", "which"),
    [(tight_core, "core agg# edge#"), (few_unreachables, [[Fate.UNREACHABLE], [Fate.NO_ROUTE]])],
)
def test_no_unlisted_limit_is_overdrawn(play, draw, which):
    for seed in range(SEEDS):
        assert not len(play(draw(which, seed)).run.counters.overruns)


@shapes(at_the_core="core spare", at_a_site="agg0 spare")
def test_slow_listed_router_is_on_no_path(judge, play, shape):
    def drawing():
        return Drawing().sites("core agg# edge#", 8).link(shape)

    def also(result):
        assert result.run.round_s < 1.5 * play(drawing()).run.round_s

    judge(drawing().set("spare", inventory=True, rate=1, burst=1), also)


@shapes(
    one_for_each_site=("core agg# hub edge#", 40, 1),
    in_bundles=("core agg# hub edge#", 5, 8),
)
def test_hub_with_a_shared_fragment_counter(judge, shape):
    chain, sites, width = shape
    drawing = Drawing().sites(chain, sites)
    for site in range(sites):
        drawing.widen(f"agg{site} hub", width)
    judge(drawing.set("hub", echoes=True, fragments=Fragments.SHARED_COUNTER))


@shapes(for_all=A_TENTH, for_each_source=AS_OLD_LINUX)
def test_tight_limits_are_remembered(judge, play, shape):
    drawing = tight_edges(shape)

    def also(result):
        warm = play(drawing, previous_map=result.run.map_dir).score
        assert warm.targets.last_hops.share == 1
        assert warm.load.tight_drops.share < 0.02

    judge(drawing, also)
