"""Rounds that one agent leaves for a while, in virtual time."""

from dataclasses import replace

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.maps.queries.questions import watched
from hopfleet.maps.reader import Map
from tests.support.scripted import Round

TARGETS = 48
MOMENTS = range(4, 60, 8)


def run(out, *incidents, watch_every=12, slow=500):
    """One origin with eight last hops and a way in for each vantage. A second origin is slow."""
    drawing = Drawing(vantages=4, access="gw# up# l#|r# tr# in#")
    drawing.sites("in0|in1|in2|in3 mid# edge#", count=8, targets=6)
    network = drawing.sites("in0|in1|in2|in3 far", targets=slow, fates=[Fate.DARK]).network()
    job = replace(network.job(), watched=tuple((0, n) for n in range(0, TARGETS, watch_every)))
    job.targets.asn[:TARGETS] = job.targets.asn[0]
    return Round(network, job, out, drawing.names, conditions=Conditions(incidents=incidents))


def cut_off(monkeypatch, vantages, at_s, lasts_s):
    draft = Routers.draft

    def cut(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        is_cut = vantage in vantages and 0 <= sent_s - self._began_s - at_s < lasts_s
        return None if is_cut else answer

    monkeypatch.setattr(Routers, "draft", cut)


def lost(result):
    return [prefix for prefix in range(TARGETS) if "?" in result.path(0, prefix)]


def assert_whole(result):
    assert not lost(result)
    assert not result.run.manifest.partial
    assert result.score.links.recall.share == 1
    assert watched(Map(result.run.map_dir)).in_doubt == 0


@pytest.mark.parametrize("at_s", MOMENTS)
def test_an_agent_that_is_back_before_the_end_gets_all_its_paths(tmp_path, at_s):
    assert_whole(run(tmp_path, Incident(at_s, Mishap.CRASH, "agent", 0, 30)))


@pytest.mark.parametrize("at_s", MOMENTS)
def test_it_gets_them_from_a_successor_too(tmp_path, at_s):
    away = Incident(at_s, Mishap.CRASH, "agent", 0, 70)
    assert_whole(run(tmp_path, away, Incident(at_s + 55, Mishap.CRASH, "shard")))


@pytest.mark.parametrize("at_s", MOMENTS)
def test_so_does_one_that_was_cut_off(tmp_path, monkeypatch, at_s):
    cut_off(monkeypatch, {0}, at_s, 70)
    assert_whole(run(tmp_path))


@pytest.mark.parametrize("at_s", MOMENTS)
def test_the_map_names_one_that_stays_away(tmp_path, at_s):
    result = run(tmp_path, Incident(at_s, Mishap.CRASH, "agent", 0, 1e6))
    assert "v000" in result.run.manifest.missing.vantages or not lost(result)


@pytest.mark.parametrize("at_s", range(20, 60, 6))
def test_what_a_vantage_missed_after_its_uplink_died_is_no_silence(tmp_path, monkeypatch, at_s):
    cut_off(monkeypatch, {0}, at_s, 1e6)
    result = run(tmp_path, watch_every=1, slow=1)
    assert not [prefix for prefix in range(TARGETS) if "*" in result.path(0, prefix)]


def assert_true_ends(out, *incidents):
    """Providers on the first vantage's way drop its probes toward half of the origins."""
    drawing = Drawing(vantages=4, access="gw# up# in#")
    for n in range(6):
        drawing.link(f"in0 t{n} pe{n} border{n}").link(f"in1|in2|in3 u{n} qe{n} border{n}")
    drawing.sites("border# edge#", 6, targets=4).set("pe0 pe1 pe2", filters=Filter.DROPS_PROBES)
    network, conditions = drawing.network(), Conditions(incidents=incidents)
    result = Round(network, network.job(), out, drawing.names, conditions=conditions)
    assert {last_hop for _, last_hop, _ in result.ends()} == {f"edge{n}" for n in range(6)}
    assert [result.path(1, prefix).split()[-1] for prefix in (0, 23)] == ["edge0", "edge5"]


@pytest.mark.parametrize("taken_over_at_s", [None, *range(22, 100, 7)])
def test_ends_that_a_lone_vantage_saw_are_found_again_once_others_join(tmp_path, taken_over_at_s):
    incidents = [Incident(0, Mishap.CRASH, "agent", n, 23) for n in (1, 2, 3)]
    incidents += [Incident(taken_over_at_s, Mishap.CRASH, "shard")] * bool(taken_over_at_s)
    assert_true_ends(tmp_path, *incidents)


def test_so_they_are_once_the_others_hear_replies(tmp_path, monkeypatch):
    cut_off(monkeypatch, {1, 2, 3}, 0, 60)
    assert_true_ends(tmp_path)
