"""One origin's routing classes, tails and reply sources, on drawn networks in virtual time."""

import numpy as np
import pytest

from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Source
from tests.support.scripted import Round

pytestmark = pytest.mark.parametrize("seed", range(3))


def play(drawing, out, seed):
    """All its sites are of one origin."""
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    network.vantages["region"] = np.arange(len(network.vantages)) % 4
    job = network.job(settings=Settings(seed=seed))
    return Round(network, job, out, drawing.names, seed=seed).check_promises()


def rows(result, table):
    batches = result.run.batches
    return [row for batch in batches if table in batch for row in batch[table].to_pylist()]


def bases(result):
    return {row["tree"] for row in rows(result, "trees") if row["base"] is None}


def test_two_last_hops_with_no_router_in_common_get_their_own_paths(tmp_path, seed):
    drawing = Drawing(6, seed=seed).sites("core a1 a2 a3 a4 a5 a6 x1 edge0", targets=60)
    result = play(drawing.sites("core b1 b2 b3 b4 b5 b6 x2 edge1", targets=30), tmp_path, seed)
    assert result.score.paths.accuracy.share == 1


def test_last_hops_of_one_class_share_a_base_and_cost_no_walk_from_each_vantage(tmp_path, seed):
    drawing = Drawing(12, seed=seed).sites("core t1 t2 t3 border agg edge#", 10, targets=4)
    result = play(drawing, tmp_path, seed)
    assert len(bases(result)) == 1
    assert len(rows(result, "joins")) == 12
    assert result.path(7, 39) == "gw7 up7 core t1 t2 t3 border agg edge9"
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1


def test_a_tail_that_leaves_its_base_early_moves_the_border(tmp_path, seed):
    drawing = Drawing(6, seed=seed).sites("core t1 t2 border p# q# edge#", 4, targets=6)
    result = play(drawing, tmp_path, seed)
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1


def test_a_hub_that_answers_from_its_way_back_shows_each_vantage_its_reply_source(tmp_path, seed):
    drawing = Drawing(8, "gw# up# hub", seed).sites("hub t1 agg edge#", 3)
    result = play(drawing.set("hub", source=Source.TO_SOURCE), tmp_path, seed)
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1
