"""Before a silent last hop, each branch ends at a router of its own."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.support.scripted import Round


@pytest.mark.parametrize("seed", range(3))
def test_paths_list_the_longer_branch_to_its_end(tmp_path, seed):
    drawing = Drawing(4, seed=seed).sites("core a# edge#", 2, targets=4, fates=[Fate.DARK])
    for n in range(2):
        drawing.link(f"core x{n} y{n} edge{n}").set(f"edge{n}", silent=True)
    network = drawing.network()
    result = Round(network, network.job(), tmp_path, drawing.names)
    paths = {result.path(v, p).partition("core ")[2] for v in range(4) for p in range(8)}
    assert paths == {"a0|x0 y0", "a1|x1 y1"}


def test_so_they_do_where_an_origin_has_one_prefix(tmp_path):
    drawing = Drawing(4).sites("core a# edge#", 2, targets=1, fates=[Fate.DARK])
    for n in range(2):
        drawing.link(f"core x{n} y{n} edge{n}").set(f"edge{n}", silent=True)
    network = drawing.network()
    assert Round(network, network.job(), tmp_path).score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", range(2))
def test_the_shorter_branchs_end_is_no_stop_if_targets_answer_as_close_behind_both(tmp_path, seed):
    drawing = Drawing(4, seed=seed).sites("core agg near edge", 1, targets=60)
    drawing.link("near far edge").widen("near edge", 3)
    network = drawing.set("edge", silent=True).set("near far", port_reply=True).network()
    batches = Round(network, network.job(), tmp_path, seed=seed).check_promises().run.batches
    assert sum(len(batch.get("ends", ())) for batch in batches) == 60
    assert not any(len(batch.get("outdated", ())) for batch in batches)
