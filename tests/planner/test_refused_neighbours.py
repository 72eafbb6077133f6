"""A refusal of another address in a prefix says nothing of a target that answers."""

from itertools import product

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from tests.support.scripted import Round


def endings(drawing, out):
    network = drawing.network()
    Round(network, network.job(), out).check_promises()
    map_, pairs = Map(out), product(range(4), range(len(network.prefixes)))
    return {(v, detailed_route(map_, f"v00{v}", network.prefix_text(p)).ending) for v, p in pairs}


@pytest.mark.parametrize("wall", ["wall#", "b#"])
def test_a_filter_that_passes_only_the_target_is_no_pairs_ending(tmp_path, wall):
    drawing = Drawing(4).sites("core wall# a#|b# edge#", 3, 3, [Fate.ANSWERS])
    drawing.set(wall, filters=Filter.LISTED_ONLY | Filter.REJECTS)
    assert endings(drawing, tmp_path) == {(v, "reached") for v in range(4)}


@pytest.mark.parametrize(
    ("fate", "rejects"), [(Fate.ANSWERS, Filter.REJECTS), (Fate.ANSWERS, 0), (Fate.DARK, 0)]
)
def test_the_estimate_holds_the_truth_there(tmp_path, fate, rejects):
    drawing = Drawing(4).sites("core wall# a# edge#", 12, 3, [fate])
    network = drawing.set("wall#", filters=Filter.LISTED_ONLY | rejects).network()
    score = Round(network, network.job(), tmp_path).score
    assert score.honesty.path_accuracy.holds, score.render()
