"""Outages and reroutes: how much they touch, and that none hides the next."""

import pytest

from hopfleet.lab.emulator import Change, Kind, Routers, Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.monitor import routes
from tests.monitor.scenes import FOR_GOOD_S, Scene, next_round
from tests.support.known import known_issue


def origins(fate, targets=4):
    return Drawing().sites("core P e# m# last#", 2, targets, [fate])


def with_providers():
    drawing = Drawing(4).sites("core P a# e# last#", 3, 4)
    return drawing.reroute("P a1 e1", "P Q R S e1", FOR_GOOD_S)


def extents(events):
    return [(each.state, each.prefixes, each.paths) for each in events]


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (Fate.ANSWERS, Fate.UNREACHABLE),
        (Fate.ANSWERS, Fate.NO_ROUTE),
        (Fate.ANSWERS, Fate.LOOP),
        (Fate.ANSWERS, Fate.DARK),
        (Fate.DARK, Fate.UNREACHABLE),
        (Fate.DARK, Fate.LOOP),
    ],
    ids=lambda fate: fate.name,
)
def test_an_outage_behind_the_last_hop_lasts_through_a_map_and_may_recur(before, after, tmp_path):
    scene = Scene(origins(before), tmp_path / "first", watched=((0, 0),))
    watch, fates = scene.watch(), scene.network.prefixes["fate"]
    for n, (fate, state) in enumerate(
        [(after, "unreachable"), (before, ""), (after, "unreachable")]
    ):
        fates[:4] = fate
        assert extents(watch.run(130)) == [(state, 4, 12)]
        assert watch.readings[-1].reached == (not state)
        if not n:
            watch.readings.clear()
            assert not next_round(watch, tmp_path) + watch.run(130)
            assert {each.reached for each in watch.readings} == {False}


def test_an_outage_that_spreads_and_shrinks_is_counted_each_time(tmp_path):
    scene = Scene(origins(Fate.ANSWERS, 20), tmp_path)
    watch, fates = scene.watch(), scene.network.prefixes["fate"]
    for count in 1, 2, 20, 10:
        fates[:20] = [Fate.ANSWERS] * (20 - count) + [Fate.NO_ROUTE] * count
        state = "unreachable" if count == 20 else "partly unreachable"
        assert extents(watch.run(150)) == [(state, count, 3 * count)]
    assert [each.prefix for each in watch.events[:2]] == [scene.network.prefix_text(19), None]


def test_an_outage_ends_by_a_shorter_way(tmp_path):
    drawing = Drawing().sites("core P a# b# c# e# last#", 2, 4, [Fate.DARK])
    scene = Scene(drawing.reroute("P a1", "P Q e1", FOR_GOOD_S), tmp_path)
    watch = scene.watch()
    watch.change(Change(Kind.UNREACHABLE, 1))
    watch.run(120)
    watch.change(scene.fail("P a1"))
    for kind in Kind.REACHABLE, Kind.UNREACHABLE:
        watch.change(Change(kind, 1))
        watch.run(150)
    kinds = [each.kind for each in watch.events if each.kind != "rerouted"]
    assert kinds == ["unreachable", "reachable", "unreachable"]


def test_each_origin_that_moves_to_one_provider_has_its_event(tmp_path):
    drawing = Drawing().sites("core P a# b# e# last#", 3, 4)
    for n in range(3):
        drawing.reroute(f"P a{n}", f"P Q R S T e{n}", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path)).watch()
    for some in [0, 1], [2]:
        for n in some:
            watch.change(scene.fail(f"P a{n}"))
        told = sorted((each.asn, each.paths) for each in watch.run(200))
        assert told == [(scene.network.routes["asn"][n], 12) for n in some]


@pytest.mark.parametrize("absent", range(4))
def test_a_reroute_ends_whichever_agent_is_away(absent, tmp_path):
    scene, death = (
        Scene(with_providers(), tmp_path),
        Incident(120, Mishap.CRASH, "agent", absent, 1e6),
    )
    watch = scene.watch(conditions=Conditions(incidents=(death,)))
    for change in scene.fail("P a1"), scene.mend("P a1"):
        watch.change(change)
        watch.run(130)
    assert [bool(each.state) for each in watch.events] == [True, False]


def test_a_reroute_hides_no_other_further_along(tmp_path):
    drawing = Drawing().sites("core P a# e# f# g# h# last#", 2, 4)
    drawing.reroute("P a1", "P Q R S e1", FOR_GOOD_S).reroute("f1 g1", "f1 T U V h1", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path)).watch()
    for ends in "P a1", "f1 g1":
        watch.change(scene.fail(ends))
        watch.run(130)
    assert scene.told(watch.events) == ["rerouted P Q", "rerouted f1 T"]


def test_a_move_that_a_round_leaves_no_time_to_confirm_is_reported(tmp_path, monkeypatch):
    watch = (scene := Scene(with_providers(), tmp_path / "first")).watch()
    watch.change(scene.fail("P a1"))
    monkeypatch.setattr(routes, "CONVERGENCE_S", FOR_GOOD_S)
    assert not next_round(watch, tmp_path)
    monkeypatch.undo()
    assert scene.told(watch.run(150)) == ["rerouted P Q"]


def test_a_move_just_before_a_round_is_reported_and_its_end_closes_it(tmp_path):
    watch = (scene := Scene(with_providers(), tmp_path / "first")).watch()
    watch.change(scene.fail("P a1"))
    assert scene.told(next_round(watch, tmp_path) + watch.run(150)) == ["rerouted P Q"]
    assert not next_round(watch, tmp_path) + watch.run(60)
    watch.change(scene.mend("P a1"))
    assert [(it.subject, it.state) for it in watch.run(150)] == [(watch.events[0].subject, "")]


def test_a_new_map_does_not_reach_for_a_vantage_that_is_cut_off(tmp_path):
    scene = Scene(origins(Fate.ANSWERS), tmp_path / "first", watched=((0, 0),))
    (watch := scene.watch()).change(scene.fail("up0 core", Transient.BLACK_HOLE))
    assert not watch.run(70) + next_round(watch, tmp_path)
    watch.readings.clear()
    watch.run(200)
    assert {each.reached for each in watch.readings} == {False}


def test_a_pair_that_goes_on_where_its_round_stopped_has_not_left_its_path(tmp_path, monkeypatch):
    def cut(self, vantage, method, target, label, ports, hop, sent_s, draft=Routers.draft):
        is_cut = vantage == 0 and hop > 2
        return None if is_cut else draft(self, vantage, method, target, label, ports, hop, sent_s)

    monkeypatch.setattr(Routers, "draft", cut)
    scene = Scene(origins(Fate.ANSWERS, 2), tmp_path, watched=((0, 0),))
    monkeypatch.undo()
    assert not (watch := scene.watch()).run(130)
    assert {(it.reached, it.as_mapped, len(it.hops)) for it in watch.readings} == {(True, True, 7)}


def test_refusals_that_are_rate_limited_are_an_outage(tmp_path):
    scene = Scene(origins(Fate.DARK).set("last#", unreachable_rate=2), tmp_path)
    watch = scene.watch()
    scene.network.prefixes["fate"][:4] = Fate.UNREACHABLE
    assert extents(watch.run(200)) == [("unreachable", 4, 12)]


@pytest.fixture
def taken_in(tmp_path):
    """A round has just ended, whose map has a move that nobody has seen."""
    drawing = Drawing().sites("core P e# last#", 3, 2).reroute("P e1", "P Q R S e1", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path / "first")).watch()
    watch.change(scene.fail("P e1"))
    watch.begin_round(tmp_path / "second")
    watch.monitor.stop()
    watch.monitor.take = lambda: ([], [])
    while watch.has_round:
        watch.run(1)
    return watch


@pytest.mark.parametrize(("after_s", "lasts_s"), [(0, 40), (14, 150)])
def test_a_pause_does_not_void_the_last_look(taken_in, after_s, lasts_s):
    for taken_in.is_paused, seconds in (False, after_s), (True, lasts_s), (False, 90):
        taken_in.run(seconds)
    assert [each.kind for each in taken_in.events] == ["rerouted"]
    assert taken_in.run(30) == [] and taken_in._turn == 1, "it has gone on to the new map"


def test_absent_agents_do_not_void_the_last_look(taken_in):
    for agent in range(3):
        taken_in.stage._strike(Incident(0, Mishap.CRASH, "agent", agent, 40))
    assert [each.kind for each in taken_in.run(130)] == ["rerouted"]


@known_issue("A change that a short round took in")
def test_a_late_successor_takes_the_last_look(taken_in):
    taken_in.is_paused = True
    taken_in.run(125)
    taken_in.stage._strike(Incident(0, Mishap.CRASH, "shard"))
    taken_in.is_paused = False
    assert taken_in.run(100)


@pytest.mark.parametrize("seed", [3, 5])
def test_a_policer_at_a_vantage_is_no_outage(seed, tmp_path):
    drawing = Drawing(2).sites("core A B|B2 C D last#", 2, 2, [Fate.UNREACHABLE])
    watched = tuple((vantage, prefix) for vantage in range(2) for prefix in (0, 2))
    scene = Scene(drawing.set(" ".join(drawing.names), echoes=True), tmp_path, watched)
    scene.network.vantages["policer"][0] = 3
    assert not scene.watch(seed=seed).run(330)
