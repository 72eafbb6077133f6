"""A router that answers each vantage from another address is a last hop, and leads on too."""

import numpy as np
import pytest

from hopfleet.builder.branching.reply_sources import _borrow
from hopfleet.core.arrays import NONE
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.tables import Source
from tests.maps.test_branches import measure
from tests.support.maps import Sketch, path_of
from tests.support.scripted import Script


def score(out, seed, chains, prefixes, faced, vantages=8):
    names = [f"v{n}" for n in range(vantages)]
    chains = [f"{name} a" for name in names] + [*chains, *[f"c x{n}" for n in range(6)]]
    script = Script(*chains, vantages=" ".join(names), prefixes=prefixes)
    script.network.vantages["region"] = np.arange(vantages) % 4
    script.set(faced, source=Source.TO_SOURCE)
    return script.run(out, job={"settings": Settings(seed=seed)}).score


def accuracy(*network, **options):
    return score(*network, **options).paths.accuracy.share


@pytest.mark.parametrize("seed", range(4))
def test_each_side_of_a_diamond_is_paired_with_each_reply_source_after_it(tmp_path, seed):
    chains = [f"a b side{n} c" for n in range(3)]
    assert score(tmp_path, seed, chains, {"c": 4}, "c", vantages=30).links.recall.share == 1


def test_each_vantage_is_given_its_own_reply_source_of_a_last_hop_whatever_flows_are_drawn(
    tmp_path,
):
    for seed in range(32):
        share = accuracy(tmp_path / str(seed), seed, ["a b c d"], {"c": 20, "d": 20}, "b c")
        assert share == 1, f"seed {seed}"


@pytest.mark.parametrize("seed", range(4))
def test_few_prefixes_lie_beyond_it(tmp_path, seed):
    assert accuracy(tmp_path, seed, ["a b c d"], {"c": 30, "d": 2}, "c", vantages=4) == 1


@pytest.mark.parametrize("seed", range(4))
def test_it_leads_to_several_other_last_hops(tmp_path, seed):
    prefixes = {"c": 5, "d": 5, "e": 9, "f": 3}
    assert accuracy(tmp_path, seed, ["a b c d e", "c f"], prefixes, "c d") == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("vantages", "prefixes"), [(4, 6), (8, 1)])
def test_nothing_lies_beyond_it_and_the_fleet_is_small(tmp_path, seed, vantages, prefixes):
    assert accuracy(tmp_path, seed, ["a b c"], {"c": prefixes}, "c", vantages) == 1


def test_a_reply_source_from_which_no_link_was_proved_is_no_branch(tmp_path):
    """Router 3 is the last hop of prefix 0. Vantage 3 has not gone on from it toward prefix 1."""
    sketch = Sketch(vantages=4)
    for vantage in range(4):
        way = [10 + vantage, 2, 30 + vantage]
        sketch.route(vantage, 0, way)
        for flow in range(12):
            sketch.hop(vantage, 0, 3, way[-1], flow=flow)
        if vantage < 3:
            sketch.route(vantage, 1, [*way, 4])
    map_ = sketch.build(tmp_path)
    assert [path_of(map_, v, 0).split()[-1] for v in range(4)] == ["30!", "31!", "32!", "33!"]


def test_the_reply_sources_of_one_side_of_a_wide_diamond_are_no_branches(tmp_path):
    sketch, others = Sketch(vantages=4), range(31, 39)
    sketch.add("identities", 39, 30)
    for vantage, reply_source in enumerate([30, 30, 39, 39]):
        ways = ([10 + vantage, 2, side, 4] for side in (reply_source, *others))
        measure(sketch, 0, *ways, vantage=vantage)
    hop = path_of(sketch.build(tmp_path), 0, 0).split()[2]
    assert {*map(int, hop.strip("!").split("|"))} == {30, *others}


def test_a_vantage_borrows_from_those_that_share_its_reply_sources_at_two_routers():
    """In a large fleet, most have met only a few such routers."""
    sources = np.arange(12) % 3 + np.array([[0], [10], [20]])
    known = sources.copy()
    known[2, 6:] = NONE
    _borrow(known)
    assert (known == sources).all()


def test_but_not_from_those_that_have_others():
    known = np.arange(12) % 3 + np.array([[0], [10], [20]])
    known[2, ::3] = NONE
    _borrow(known)
    assert (known[2, ::3] == NONE).all()
