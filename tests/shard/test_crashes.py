"""A planner's own faults cost only the targets that it failed on, and the map says so."""

from functools import partial

import pytest

from hopfleet.budget.keeper.news import read_rows
from hopfleet.budget.keeper.reports import Advice
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.planner.notebook import to_findings
from hopfleet.shard import credit
from hopfleet.shard.crashes import BLOCK_CRASHES, FUTILE_CRASHES, Crashes
from hopfleet.shard.keeper_client import REPEATED_ITEMS
from hopfleet.shard.shard import Shard
from tests.support.scripted import Round

DRAWING = Drawing(vantages=3).sites("core a# b# edge#", count=2, targets=12)


@pytest.fixture
def run(tmp_path):
    network = DRAWING.network()
    return lambda name, **how: Round(network, network.job(), tmp_path / name, DRAWING.names, **how)


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    network = DRAWING.network()
    return Round(network, network.job(), tmp_path_factory.mktemp("plain"), DRAWING.names)


def crash_on(prefix):
    try:
        raise IndexError(prefix)
    except IndexError as error:
        return error


def after_crashes(errors, job, round, index, epoch, now, saved, previous):
    saved = list(saved)
    for error in errors if epoch > 1 else ():
        saved.append(Crashes(job, index, saved).record(error))
    return Shard(job, round, index, epoch, now, saved, previous)


def crashing(errors, at_s):
    crash = Conditions(incidents=(Incident(at_s, Mishap.CRASH, "shard"),))
    return {"make_shard": partial(after_crashes, errors), "conditions": crash}


@pytest.mark.parametrize("share", [0.01, 0.4])
def test_an_origin_on_which_planners_keep_crashing_is_given_up_alone(run, plain, share):
    at_s = share * plain.run.round_s
    assert not run("once", **crashing([crash_on(3), crash_on(15)], at_s)).run.manifest.partial
    result = run("again", **crashing([*map(crash_on, range(BLOCK_CRASHES))], at_s))
    missing = result.run.manifest.missing.targets
    assert result.run.finished and missing.keys() <= {"abandoned"}
    assert share > 0.1 or missing == {"abandoned": 12}
    pairs = [(vantage, prefix) for vantage in range(3) for prefix in range(12, 24)]
    assert [result.path(*pair) for pair in pairs] == [plain.path(*pair) for pair in pairs]


@pytest.mark.parametrize(("share", "missing"), [(0.01, {"abandoned": 24}), (0.97, {})])
def test_a_shard_that_gets_no_further_keeps_what_it_has_finished(run, plain, share, missing):
    at_s = share * plain.run.round_s
    result = run("map", **crashing([crash_on(None)] * FUTILE_CRASHES, at_s))
    assert result.run.finished and result.run.manifest.missing.targets == missing


def test_a_target_whose_probes_are_used_up_is_not_blamed_on_the_agents(run, monkeypatch):
    for name in "TREE_PROBES", "TREE_PROBES_PER_VANTAGE":
        monkeypatch.setattr(credit, name, 0)
    monkeypatch.setattr(credit, "RESERVE", 2)
    assert run("map").run.manifest.missing.targets.keys() == {"abandoned"}


def test_every_keeper_gets_the_last_offer_of_origins_however_old():
    offer, other = (0, 0, [12], [1], [1], []), {"searched": [([1],)]}
    saved = [to_findings({"backlogs": [offer]}), *[to_findings(other)] * 5]
    shard = Shard(DRAWING.network().job(), 1, 0, 2, 0.0, saved)
    shard.tick(0.0)
    for keeper in 1, 2:
        shard.follow(Advice(keeper=keeper), 0.0)
        posted = []
        for _ in range(2 * REPEATED_ITEMS):
            shard.prober.note("searched", [1])
            shard.take_findings()
            shard.mark_saved()
            posted += shard.report(0.0).news
            shard.follow(Advice(keeper=keeper), 0.0)
        assert [offer] in [read_rows(each.rows) for each in posted if each.table == "backlogs"]
