"""An open event ends when the network is as it was, and no sooner."""

import pytest
from msgspec.structs import replace

from hopfleet.lab.emulator import Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.monitor.scenes import FOR_GOOD_S, Scene, next_round


def outages(events):
    return [each.state for each in events if each.subject.startswith("reach ")]


def without_answers(draft, routers):
    """Toward dark targets, silent routers give the same packets as a drop before them."""
    return lambda *probe: None if (it := draft(*probe)) and it.router in routers else it


@pytest.mark.parametrize("way", ["Q", "Q R", "Q R S", "Q R S T U V"])
def test_a_new_way_to_the_router_that_drops_ends_no_outage(way, tmp_path, monkeypatch):
    drawing = Drawing().sites("core P a# b# drop# c# d# e# last#", 2, 4, [Fate.DARK])
    scene = Scene(drawing.reroute("P a1", f"P {way} drop1", FOR_GOOD_S), tmp_path)
    watch, beyond = scene.watch(), drawing.routers("c1 d1 e1 last1")
    monkeypatch.setattr(watch.routers, "draft", without_answers(watch.routers.draft, beyond))
    assert outages(watch.run(180)) == ["unreachable"]
    watch.change(scene.fail("P a1"))
    assert outages(watch.run(150)) == []
    monkeypatch.undo()
    assert outages(watch.run(150)) == [""]


@pytest.mark.parametrize("echoes", [False, True])
def test_an_outage_ends_by_a_way_without_any_mapped_address(echoes, tmp_path, monkeypatch):
    drawing = Drawing().sites("core P a# b# drop# c# d# e# last#", 2, 4, [Fate.DARK])
    drawing.reroute("P a1", "P Q last1", FOR_GOOD_S).set("last1", echoes=echoes)
    watch = (scene := Scene(drawing, tmp_path)).watch()
    beyond = drawing.routers("c1 d1 e1 last1")
    monkeypatch.setattr(watch.routers, "draft", without_answers(watch.routers.draft, beyond))
    assert outages(watch.run(180)) == ["unreachable"]
    watch.change(scene.fail("P a1"))
    monkeypatch.undo()
    assert outages(watch.run(150)) == [""]


def silenced(monkeypatch, watch, router, prefixes):
    """Packets for these are dropped just before that router."""
    draft, networks = watch.routers.draft, {bytes(it[:6]) for it in prefixes}

    def answer(*probe):
        it = draft(*probe)
        return None if it and it.router == router and probe[2][:6] in networks else it

    monkeypatch.setattr(watch.routers, "draft", answer)


@pytest.mark.parametrize("lost", [3, 1])
def test_dark_targets_that_lose_only_their_last_hop_are_an_outage(lost, tmp_path, monkeypatch):
    drawing = Drawing().sites("core e# last#", 2, 3, [Fate.DARK])
    scene = Scene(drawing, tmp_path, watched=((0, 0),))
    watch, cut = scene.watch(), (*drawing.routers("last0"), scene.job.targets.network[:lost])
    silenced(monkeypatch, watch, *cut)
    assert [(it.kind, it.prefixes) for it in watch.run(170)] == [("unreachable", lost)]
    silenced(monkeypatch, successor := scene.watch(events=tuple(watch.events)), *cut)
    assert not successor.run(70)
    assert {each.reached for each in successor.readings} == {False}
    monkeypatch.undo()
    assert outages(successor.run(60)) == [""]


def test_usual_refusals_after_a_mapped_outage_are_no_new_one(tmp_path, monkeypatch):
    drawing = Drawing().sites("core P drop# c# d# e# last#", 1, 4, [Fate.NO_ROUTE])
    drawing.sites("core P f# g# h# last#", 2, 3, [Fate.ANSWERS])
    watch, beyond = Scene(drawing, tmp_path / "first").watch(), drawing.routers("c0 d0 e0 last0")
    monkeypatch.setattr(watch.routers, "draft", without_answers(watch.routers.draft, beyond))
    assert outages(watch.run(180) + next_round(watch, tmp_path) + watch.run(130)) == ["unreachable"]
    monkeypatch.undo()
    assert outages(watch.run(240)) == [""]


def test_a_new_map_leaves_an_outage_total_for_far_vantages(tmp_path, monkeypatch):
    drawing = Drawing(access="gw# up#").link("up0 core").link("up1 A B C core")
    drawing.link("up2 D E F G H I core").sites("core P drop# c# d# e# last#", 3, 4, [Fate.DARK])
    drawing.sites("core P f# g# h# end#", 2, 3, [Fate.ANSWERS])
    watch, beyond = Scene(drawing, tmp_path / "first").watch(), drawing.routers("c# d# e# last#")
    monkeypatch.setattr(watch.routers, "draft", without_answers(watch.routers.draft, beyond))
    assert outages(watch.run(200)) == ["unreachable"] * 3
    assert outages(next_round(watch, tmp_path) + watch.run(300)) == []


def test_a_shared_outage_outlasts_one_origins_return_after_a_round(tmp_path):
    drawing = Drawing().sites("core A B C e# m# last#", 3, 3, [Fate.ANSWERS])
    drawing.sites("core f# g# h# i# j# last#", 2, 3, [Fate.ANSWERS])
    for n in range(3):
        drawing.reroute("core A", f"core Q{n} e{n}", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path / "first")).watch()
    watch.change(scene.fail("B C", Transient.BLACK_HOLE))
    (event,) = (each for each in watch.run(150) if each.subject.startswith("reach past"))
    next_round(watch, tmp_path)
    watch.run(130)
    origin = [*map(scene.network.prefix_text, range(9))].index(event.example.prefix) // 3
    watch.change(scene.mend("B C"))  # or the routers would keep their stale routes
    watch.change(scene.fail(f"C e{origin}"))  # which moves it to its other provider
    watch.change(scene.fail("B C", Transient.BLACK_HOLE))
    assert not outages(watch.run(150))
    for other in {0, 1, 2} - {origin}:
        watch.change(scene.fail(f"C e{other}"))
    assert outages(watch.run(150)) == [""]


def test_an_origin_that_has_had_two_subjects_has_one_event_for_its_next_outage(tmp_path):
    scene = Scene(Drawing().sites("core P e# last#", 2, 4, [Fate.ANSWERS]), tmp_path)
    watch, fates = scene.watch(), scene.network.prefixes["fate"]
    for fate in Fate.NO_ROUTE, Fate.ANSWERS:
        fates[:4] = fate
        watch.run(100)
    own = [replace(each, last_normal=-1.0) for each in watch.events]  # so the map may show them
    shared = [
        replace(it, id=it.id + 2, subject="reach past x", witnesses=it.witnesses[-1:]) for it in own
    ]
    watch = scene.watch(events=(*own, *shared))
    watch.run(200)
    for fate, state in (Fate.NO_ROUTE, "unreachable"), (Fate.ANSWERS, ""):
        fates[:4] = fate
        assert outages(watch.run(100)) == [state]


def test_a_reroute_that_an_earlier_release_saved_ends(tmp_path):
    """Its witnesses do not say who has answered since."""
    drawing = Drawing().sites("core P a# e# last#", 3, 4)
    scene = Scene(drawing.reroute("P a1 e1", "P Q R S e1", FOR_GOOD_S), tmp_path)
    (watch := scene.watch()).change(scene.fail("P a1"))
    (event,) = watch.run(130)
    witnesses = tuple(replace(each, now=None) for each in event.witnesses)
    watch = scene.watch(events=(replace(event, witnesses=witnesses),))
    watch.change(scene.fail("P a1"))
    assert not watch.run(20)
    watch.change(scene.mend("P a1"))
    assert [(it.subject, it.state, it.paths) for it in watch.run(130)] == [(event.subject, "", 12)]


def test_a_latency_event_that_was_timed_at_the_last_router_ends(tmp_path):
    """As an earlier release saved it, for a router that answers 100 ms later than the host."""
    drawing = Drawing().sites("core e# last#", 2, 2, [Fate.ANSWERS]).set("last0", late_s=0.1)
    scene = Scene(drawing, tmp_path, watched=((0, 0),))
    edges = scene.network.edges
    edges["delay_s"][is_slow := edges["link"] == scene.link("e0 last0")] += 0.09
    (event,) = scene.watch().run(130)
    times = {name: getattr(event, name) + 100 for name in ("rtt_before_ms", "rtt_after_ms")}
    watch = scene.watch(events=(replace(event, witnesses=(), **times),))
    assert not watch.run(130)
    edges["delay_s"][is_slow] -= 0.09
    assert [each.state for each in watch.run(260)] == [""]


@pytest.mark.parametrize("edit", ["host", "vantage"])
def test_an_outage_whose_probes_the_job_has_replaced_ends_and_hides_no_other(edit, tmp_path):
    def as_before(it):
        return (
            replace(it, vantage="old") if edit == "vantage" else replace(it, target=it.target + "7")
        )

    drawing = Drawing().sites("core P e# last#", 2, 2, [Fate.ANSWERS])
    scene = Scene(drawing.set("last#", quirks=Quirk.REFUSES_UNUSED), tmp_path)
    (fates := scene.network.prefixes["fate"])[:2] = Fate.DARK
    (event,) = scene.watch().run(130)
    watch = scene.watch(events=(replace(event, witnesses=(*map(as_before, event.witnesses),)),))
    for fate, state in (Fate.ANSWERS, ""), (Fate.DARK, "unreachable"):
        fates[:2] = fate
        assert outages(watch.run(100)) == [state]
