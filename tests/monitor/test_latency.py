"""Round trips of watched pairs."""

import pytest

from hopfleet.events.touching import touched_pairs
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from hopfleet.maps.reader import Map
from hopfleet.monitor.baseline import Baseline
from tests.monitor.scenes import Scene, next_round


def test_routers_that_answer_late_at_random_are_no_event(tmp_path):
    drawing = Drawing().sites("core e# last#", 4, 2).set("last#", quirks=Quirk.SLOW)
    pairs = tuple((vantage, prefix) for vantage in range(3) for prefix in range(8))
    assert not Scene(drawing, tmp_path, watched=pairs).watch().run(600)


def test_one_late_reply_of_a_round_is_no_fall(tmp_path, monkeypatch):
    """An earlier release's map has timed each pair once."""
    monkeypatch.setattr(Baseline, "times_ms", lambda *_: [200.0])
    drawing = Drawing().sites("core e# last#", 2, 2, [Fate.DARK])
    assert not Scene(drawing, tmp_path, watched=((0, 0),)).watch().run(130)


def test_a_pair_is_timed_at_its_target_and_through_a_new_map(tmp_path):
    drawing = Drawing().sites("core e# last#", 2, 2, [Fate.ANSWERS])
    scene = Scene(drawing, tmp_path / "first", watched=((0, 0), (0, 2)))
    scene.network.routers["late_s"][drawing.routers("last0")] = 0.1
    edges = scene.network.edges
    edges["delay_s"][is_slow := edges["link"] == scene.link("e1 last1")] += 0.03
    (event,) = (watch := scene.watch()).run(130)
    assert event.prefix == scene.network.prefix_text(2)
    assert not next_round(watch, tmp_path) + watch.run(130)
    edges["delay_s"][is_slow] -= 0.03
    assert [(it.subject, it.state) for it in watch.run(130)] == [(event.subject, "")]


def test_a_slow_link_is_one_event_for_all_its_pairs_also_past_a_new_map(tmp_path):
    drawing = Drawing().sites("core A B last#", 2, 1)
    pairs = tuple((vantage, prefix) for vantage in range(3) for prefix in range(2))
    scene = Scene(drawing, tmp_path / "first", watched=pairs)
    edges = scene.network.edges
    edges["delay_s"][is_slow := edges["link"] == scene.link("A B")] += 0.04
    events = (watch := scene.watch()).run(150)
    assert scene.told(events) == ["latency A B"] and events[0].paths == 6
    assert len(touched_pairs(Map(scene.map), events[0], 20)) == 6
    assert not next_round(watch, tmp_path)
    edges["delay_s"][is_slow] -= 0.04
    assert [(it.subject, it.state) for it in watch.run(200)] == [(events[0].subject, "")]


@pytest.mark.parametrize("fate", [Fate.DARK, Fate.ANSWERS])
def test_a_fall_before_the_monitors_first_timing_is_an_event(fate, tmp_path):
    drawing = Drawing().sites("core e# last#", 2, 2, [fate])
    (network := drawing.network()).edges["delay_s"] += 0.01
    drawing.network = lambda: network
    watch = Scene(drawing, tmp_path, watched=((0, 0),)).watch()
    for step_s, is_open in (-0.01, True), (0.01, False):
        network.edges["delay_s"] += step_s
        assert [(it.kind, bool(it.state)) for it in watch.run(130)] == [("latency", is_open)]


def test_a_last_hop_that_has_become_prompt_since_the_round_is_an_event(tmp_path):
    drawing = Drawing().sites("core e# last#", 2, 2, [Fate.DARK]).set("last0", late_s=0.1)
    scene = Scene(drawing, tmp_path, watched=((0, 0),))
    scene.network.routers["late_s"] = 0
    assert [each.kind for each in scene.watch().run(130)] == ["latency"]
