"""Routers that forward, but send no error for less long than an outage lasts. None is silent."""

from dataclasses import replace
from itertools import product

import pytest

from hopfleet.builder.build import build
from hopfleet.core.job import Settings
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.planner.notebook import gather
from tests.shard.test_deep_outages import check_whole
from tests.support.scripted import Round

QUIET_S = 37


def drawn(fate=Fate.ANSWERS):
    return Drawing().sites("core hub far a# b# c# edge#", 3, 6, [fate])


def hush(monkeypatch, routers, at_s=0, for_s=QUIET_S):
    """Each one's silence begins with the first probe that it should answer from `at_s` on."""
    draft, began = Routers.draft, {}

    def quiet(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        # The audit asks at time 0 how paths truly end.
        is_on = answer and sent_s > 0 and sent_s >= self._began_s + at_s
        if is_on and answer.router in routers and answer.responder != target:
            return None if sent_s < began.setdefault(answer.router, sent_s) + for_s else answer
        return answer

    monkeypatch.setattr(Routers, "draft", quiet)


@pytest.fixture
def play(monkeypatch, tmp_path):
    def play(drawing, quiet, *incidents, shards=1, watched=()):
        network = drawing.network()
        hush(monkeypatch, drawing.routers(quiet))
        job = replace(network.job(settings=Settings(shards=shards)), watched=watched)
        conditions = Conditions(incidents=incidents)
        return Round(network, job, tmp_path / "map", drawing.names, conditions=conditions)

    return play


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK])
@pytest.mark.parametrize("quiet", ["b0", "a# b#", "core", "gw0", "gw0 up0", "edge#"])
def test_a_quiet_router_is_on_all_its_paths(play, quiet, fate):
    check_whole(play(drawn(fate), quiet))


@pytest.mark.parametrize("crash_s", [10, 20, 39, 50, 60])
def test_a_successor_asks_again_too(play, crash_s):
    check_whole(play(drawn(), "b#", Incident(crash_s, Mishap.CRASH, "shard")))


def test_other_shards_trace_again_what_they_took_from_one(play):
    """Dark targets keep the second shard's walks back until the gap is proved."""
    drawing = Drawing().sites("core hub b far a# edge#", 1, 6, [Fate.ANSWERS])
    drawing.sites("core hub b far a# edge#", 1, 6, [Fate.DARK])
    check_whole(play(drawing, "b", shards=2))


@pytest.mark.parametrize("traits", [{"silent": True}, {"answers_from": "fe80::1"}])
def test_a_quiet_router_beside_an_odd_one(play, traits):
    check_whole(play(drawn().set("a#", **traits), "b#"))


def test_a_gap_near_one_vantage_costs_only_that_one_new_walks(play):
    drawing = Drawing(6, "gw# near# up# core").sites("core a# edge#", 30, 1, [Fate.ANSWERS])
    check_whole(result := play(drawing, "near0"))
    found = gather(result.run.batches)
    assert len(found["retraced"]["prefix"].unique()) <= 20  # toward which probes met it
    assert found["rerouted"]["vantage"].unique().to_pylist() == [0]


def test_a_watched_pair_shows_it_too(play):
    check_whole(play(drawn(), "b# edge1", watched=[(0, prefix) for prefix in range(18)]))


@pytest.mark.parametrize("gone", range(3))
def test_another_vantage_bears_out_the_gaps_of_one_that_has_left(play, gone):
    leaving = Incident(50, Mishap.CRASH, "agent", gone, 3_600)
    result = play(drawn().set("b#", silent=True), "", leaving).check_promises()
    for n, k in product(range(3), repeat=2):
        assert result.path(n, 6 * k) == f"gw{n} up{n} core hub far a{k} * c{k} edge{k}"


def test_a_silence_that_only_such_a_vantage_passes_is_unknown(play):
    leaving = Incident(50, Mishap.CRASH, "agent", 0, 3_600)
    result = play(drawn().set("up0", silent=True), "", leaving).check_promises()
    assert result.path() == "gw0 ? core hub far a0 b0 c0 edge0"
    manifest = result.run.manifest
    assert manifest.partial and manifest.missing.vantages == {"v000": "lost_paths"}


def test_a_cancel_costs_a_path_only_the_silence_that_has_yet_to_last(tmp_path):
    network = (drawing := drawn().set("b#", silent=True)).network()
    result = Round(network, network.job(), tmp_path, drawing.names, limit_s=40)
    assert result.path() == "gw0 up0 core hub far a0 ? c0 edge0"
    assert not result.run.manifest.missing.vantages


@pytest.mark.parametrize("quiet", ["edge0 edge1 b2", "gw0 up0"])
def test_a_cancel_publishes_no_silence_that_has_yet_to_last(play, tmp_path, quiet):
    run = play(drawn(), quiet).run
    for cut in range(1, len(run.batches), len(run.batches) // 12):
        build(run.job, run.batches[:cut], tmp_path / str(cut), 1, 0, 60, cancelled=True)
        score = audit(run.network, tmp_path / str(cut), run.counters, pairs=54)
        assert score.targets.false_last_hops == score.links.false == 0
        assert score.false_silent_hops == score.paths.misplaced_silent == 0
