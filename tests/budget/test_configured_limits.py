"""A learned limit lowers any configured one, and raises none."""

from dataclasses import replace

import pytest
from msgspec import structs

from hopfleet.budget.calendar import Calendar
from hopfleet.budget.keeper.load import Meter
from hopfleet.core.findings import LimitKind
from hopfleet.core.job import Budget, Job, Router, Settings
from hopfleet.core.restraints import lifted
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.limits import read_limits
from tests.budget.test_overruns import tally

TIGHT = bytes([0x20, 1]) + bytes(14)
UNLISTED = Job(range(1_000), (), ())
LISTED = Job(range(1_000), (), (Router("tight", (TIGHT,), Budget(3, 5)),))
LOWERED = Job(range(1_000), (), (), settings=Settings(budget=Budget(3, 5)))


@pytest.mark.parametrize("job", [LISTED, LOWERED], ids=["listed", "lower default"])
@pytest.mark.parametrize("is_reloaded", [True, False])
def test_a_lower_configured_rate_goes_before_a_learned_one(job, is_reloaded):
    calendar = Calendar(UNLISTED if is_reloaded else job, 1, 0.0)
    calendar.learner.restore([(TIGHT, LimitKind.TOTAL, 10.0, 0)])
    if is_reloaded:
        calendar.revise(job)
    router = calendar.routers[TIGHT].router
    assert 1 / router.slot_s == pytest.approx(1.5)
    assert Meter(calendar, 0.0).load(router, 0.0).rate == 3


def test_a_learned_limit_leaves_the_map_once_its_router_is_listed_with_a_lower_one():
    calendar = Calendar(UNLISTED, 1, 0.0)
    calendar.learner.restore([(TIGHT, LimitKind.TOTAL, 10.0, 0)])
    calendar.revise(LISTED)
    assert {kind: rate for _, kind, rate, _ in calendar.learner.changed}[LimitKind.TOTAL] is None


LINUX = {"rate": 10, "burst": 6, "per_source": True}


def listed_as(network, **how):
    job = network.job()
    return replace(job, inventory=tuple(structs.replace(each, **how) for each in job.inventory))


@pytest.mark.parametrize(
    ("truth", "said", "learned"),
    [
        (LINUX, Budget(), (LimitKind.SOURCE, 10)),
        ({"rate": 5, "burst": 5}, Budget(20, 10), (LimitKind.TOTAL, 5)),
        ({"rate": 20, "burst": 10}, Budget(1_000, 100), (LimitKind.TOTAL, 20)),
    ],
    ids=["without rates", "too high", "far too high"],
)
def test_a_listed_routers_drops_teach_its_limit(tmp_path, truth, said, learned):
    drawing = Drawing(4, "gw# core").sites("core a|b edge", 2, targets=60)
    network = drawing.set("edge", inventory=True, **truth).network()
    job = listed_as(network, budget=said)
    first = simulate(network, job, tmp_path / "first")
    second = simulate(network, job, tmp_path / "second", first.map_dir)
    assert [row[1:3] for row in read_limits(second.map_dir)] == [learned]
    edge = tally(drawing, second, "edge")
    assert edge["drops"] < 0.01 * edge["requests"] and second.score.links.recall.share == 1


def test_a_routers_drops_are_counted(tmp_path):
    drawing = Drawing(4).sites("core a edge", 2, targets=60).set("edge", inventory=True, **LINUX)
    run = simulate(network := drawing.network(), listed_as(network, budget=Budget()), tmp_path)
    [load] = [each for each in run.keeper.identities(0) if each.missed]
    assert load.name
    assert 0.5 < load.missed / tally(drawing, run, "edge")["drops"] <= 1


def test_a_budget_for_each_source_is_kept_and_used_by_all_at_once(tmp_path):
    drawing = Drawing(6).sites("core a edge", 2, targets=200).set("edge", inventory=True, **LINUX)
    network = drawing.network()
    apart = simulate(network, listed_as(network, per_source=True), tmp_path / "apart")
    together = simulate(network, listed_as(network, per_source=False), tmp_path / "together")
    assert not apart.counters.tallies["drops"].any() and not read_limits(apart.map_dir)
    assert apart.round_s < 0.7 * together.round_s


def test_a_budget_that_begins_to_be_for_each_source_is_raised():
    apart = replace(LISTED, inventory=(structs.replace(LISTED.inventory[0], per_source=True),))
    assert lifted(LISTED, apart) == ["raise the budget of tight"] and not lifted(apart, LISTED)
