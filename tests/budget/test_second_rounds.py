"""What one round has found out about tight routers spares them in the next."""

import pytest

from hopfleet.core.findings import LimitKind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.limits import read_limits
from tests.budget.test_overruns import tally

MIXED = [Fate.UNREACHABLE, Fate.DARK, Fate.LATE_UNREACHABLE, Fate.DARK, Fate.ANSWERS]


def two_rounds(tmp_path, first, second, **options):
    before, after = first.network(), second.network()
    previous = simulate(before, before.job(), tmp_path / "first").map_dir
    return simulate(after, after.job(), tmp_path / "second", previous, **options)


def test_last_hops_that_refuse_some_of_their_targets_once_a_second(tmp_path):
    drawing = Drawing(4).sites("core a# edge#", 3, targets=60, fates=MIXED)
    drawing.set("edge#", unreachable_rate=1)
    run = two_rounds(tmp_path, drawing, drawing)
    assert run.score.load.tight_drops.share < 0.02


def test_last_hops_with_linuxs_default_limit(tmp_path):
    drawing = Drawing(4).sites("core a# edge#", 3, targets=60)
    run = two_rounds(tmp_path, drawing.set("edge#", rate=10, burst=6, per_source=True), drawing)
    assert {kind for _, kind, _, _ in read_limits(run.map_dir)} == {LimitKind.SOURCE}
    assert run.score.load.tight_drops.share < 0.02


def drops_at_a_frail_router(tmp_path, seed=0):
    def drawn():
        drawing = Drawing(6, seed=seed).sites("core a# b# edge#", 8, targets=30)
        return drawing.sites("core x crawler y#", 30, targets=2, fates=[Fate.DARK])

    drawing = drawn().set("crawler", inventory=True, rate=1, burst=1)
    return tally(drawing, two_rounds(tmp_path, drawn(), drawing, limit_s=300), "crawler")["drops"]


@pytest.mark.parametrize("seed", [0, *range(3, 23)])
def test_a_frail_router_that_the_last_map_has_met_drops_nothing(tmp_path, seed):
    assert not drops_at_a_frail_router(tmp_path, seed)


def test_a_tight_router_that_answers_as_the_target_like_a_fast_one(tmp_path):
    """No packet tells the two apart, so both are held to the tight one's limit."""
    drawing = Drawing(4).sites("core agg# edge#", 20, targets=6)
    drawing.set("gw1 up0", answers_from="destination").set("up0", rate=1, burst=6, per_source=True)
    run = two_rounds(tmp_path, drawing, drawing)
    assert run.finished and run.score.load.tight_drops.share < 0.02
    requests = sum(tally(drawing, run, name)["requests"] for name in ("gw1", "up0"))
    assert run.round_s < 2 * requests / run.job.settings.share


def test_late_replies_teach_no_limit(tmp_path):
    drawing = Drawing(12, seed=1).sites("core a edge#", 10, 150, [*MIXED, Fate.NO_ROUTE])
    network = drawing.set("a edge#", quirks=Quirk.SLOW).network()
    assert not read_limits(simulate(network, network.job(), tmp_path, limit_s=60).map_dir)
