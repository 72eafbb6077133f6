"""Links and routers that lose their flows: those that work, and those that do not."""

import pytest

from hopfleet.events.render import headline
from hopfleet.lab.emulator import Change, Kind, Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Quirk, Source
from hopfleet.lab.simulator import Incident, Mishap
from tests.monitor.scenes import FOR_GOOD_S, Scene, backbone, next_round, with_spare

ROUTING = pytest.mark.parametrize("quirks", [0, Quirk.CONNECTED], ids=["by router", "by subnet"])


def answering(drawing, quirks=Quirk.CONNECTED, **traits):
    return drawing.set(" ".join(drawing.names), **{"echoes": True, "quirks": quirks} | traits)


def mesh():
    drawing = Drawing().link("core pe p1|p2 p3|p4 br1|br2")
    drawing.link("br2 t").sites("br1 y c# last#", 2, 4).sites("br2 t c# last#", 1, 4)
    return drawing.set("pe p1 p2 p3 p4 br1 br2", inventory=True)


def after(scene, watch, *changes, seconds=60):
    for change in changes:
        watch.change(change)
    return sorted(scene.told(watch.run(seconds)))


@pytest.fixture(scope="module")
def spare(tmp_path_factory):
    return Scene(answering(with_spare()), tmp_path_factory.mktemp("map"))


def test_a_drained_link_is_unused_until_it_fails_and_once_it_is_mended(spare):
    watch = spare.watch()
    assert after(spare, watch, spare.drain("A B")) == ["link_unused A B"]
    assert headline(watch.events[0]).endswith("works, but its flows have left it")
    assert after(spare, watch, spare.fail("A B")) == ["link_down A B"]
    assert not watch.events[-1].may_be_idle
    assert after(spare, watch, spare.mend("A B")) == ["link_unused A B"]
    assert after(spare, watch, spare.drain("A B", 2)) == ["link_up A B"]
    assert len({each.subject for each in watch.events}) == 1


def test_an_unused_link_is_watched_by_successors_and_later_maps(spare, tmp_path):
    after(spare, watch := spare.watch(), spare.drain("A B"))
    watch.stage._strike(Incident(0, Mishap.CRASH, "shard"))
    assert not watch.run(60) + next_round(watch, tmp_path) + watch.run(130)
    assert after(spare, watch, spare.fail("A B"), seconds=90) == ["link_down A B"]


@pytest.mark.parametrize("answers", ["A", "B"])
def test_either_ends_address_shows_that_a_link_works(answers, tmp_path):
    drawing = answering(with_spare(), echoes=False).set(answers, echoes=True)
    scene = Scene(drawing.set("A B", inventory=True), tmp_path)
    (watch := scene.watch()).change(scene.drain("A B"))
    (event,) = watch.run(60)
    # Nothing is routed to A across the link, since A is the nearer end.
    assert (event.kind, event.may_be_idle) == (
        ("link_unused", False) if answers == "B" else ("link_down", True)
    )


def test_a_loopback_that_is_routed_round_a_link_proves_no_failure(tmp_path):
    drawing = backbone("core A B M C").reroute("A B M C", "A X C", FOR_GOOD_S)
    scene = Scene(answering(drawing).set("B M", source=Source.LOOPBACK), tmp_path)
    (watch := scene.watch()).change(scene.drain("A B"))
    assert [each.may_be_idle for each in watch.run(90) if each.is_outage] == [True]


def test_a_drained_bundle_is_unused(tmp_path):
    scene = Scene(answering(with_spare().widen("A B", 2)), tmp_path)
    changes = (Change(Kind.METRIC, scene.link("A B") + n, cost=100) for n in range(2))
    watch = scene.watch()
    assert after(scene, watch, *changes) == ["link_unused A B"]
    assert len(watch.events[0].links) == 2


@pytest.mark.parametrize("member", [0, 1])
def test_a_member_of_a_drained_bundle_is_seen_to_fail(member, tmp_path):
    scene = Scene(answering(with_spare().widen("A B", 2)).set("A B", inventory=True), tmp_path)
    changes = (Change(Kind.METRIC, scene.link("A B") + n, cost=100) for n in range(2))
    watch = scene.watch()
    assert after(scene, watch, *changes, seconds=30) == ["link_unused A B"]
    failure = Change(Kind.LINK_DOWN, scene.link("A B") + member)
    assert after(scene, watch, failure) == ["link_down A B"]
    assert not watch.run(60)


def test_a_link_that_a_new_one_has_emptied_is_unused(tmp_path):
    drawing = answering(with_spare())
    scene = Scene(drawing, tmp_path, down="A B")
    assert [each.kind for each in scene.watch().run(90)] == ["link_unused"]


@ROUTING
def test_a_failure_that_nothing_places_names_the_other_link_too(quirks, tmp_path):
    drawing = answering(backbone().reroute("A B C", "A X C", FOR_GOOD_S), quirks, echoes=False)
    scene = Scene(drawing, tmp_path)
    (watch := scene.watch()).change(scene.drain("B C"))
    (event,) = watch.run(60)
    links = [scene.names([it.near, it.far]) for it in (event, *event.alternatives)]
    assert event.may_be_idle and sorted(links) == ["A B", "B C"] and "or else" in headline(event)


@pytest.mark.parametrize("later_s", [0, 60])
def test_a_link_that_is_idle_behind_a_drained_one_is_seen_to_fail(later_s, tmp_path):
    drawing = answering(backbone("core A B M N C").reroute("A B M N", "A X N", FOR_GOOD_S))
    scene = Scene(drawing, tmp_path)
    (watch := scene.watch()).change(scene.drain("A B"))
    watch.run(later_s)
    after(scene, watch, scene.fail("M N"), seconds=90)
    assert [it for it in scene.told(watch.events) if "down" in it] == ["link_down M N"]


@ROUTING
@pytest.mark.parametrize("echoes", [False, True])
def test_a_dead_router_is_one_event_with_its_name_and_links(quirks, echoes, tmp_path):
    scene = Scene(answering(mesh(), quirks, echoes=echoes), tmp_path)
    (watch := scene.watch()).run(10)
    after(scene, watch, *scene.at("p3", Kind.LINK_DOWN), seconds=90)
    (event,), name = watch.events, f"core-{scene.drawing.routers('p3')[0]}"
    assert (event.kind, headline(event)) == ("router_down", f"router {name} is down")
    links = sorted(scene.names([each.near, each.far]) for each in event.links)
    assert links == ["p1 p3", "p2 p3", "p3 br1", "p3 br2"] and event.paths == 36
    watch.stage._strike(Incident(0, Mishap.CRASH, "shard"))
    assert not watch.run(60)
    after(scene, watch, *scene.at("p3", Kind.LINK_UP), seconds=90)
    assert [(it.kind, it.subject) for it in watch.events[1:]] == [("router_up", event.subject)]


def test_a_dead_router_that_still_draws_its_flows_is_one_event(tmp_path):
    scene = Scene(mesh(), tmp_path)
    changes = scene.at("p3", Kind.LINK_DOWN, transient=Transient.BLACK_HOLE, transient_s=1e6)
    after(scene, watch := scene.watch(), *changes, seconds=120)
    assert [each.kind for each in watch.events] == ["router_down"]


@ROUTING
def test_a_drained_router_pages_nobody_until_it_dies(quirks, tmp_path):
    scene = Scene(answering(mesh(), quirks), tmp_path)
    after(scene, watch := scene.watch(), *scene.at("p3", Kind.METRIC, cost=100), seconds=90)
    assert {each.kind for each in watch.events} == {"link_unused"}
    told = after(scene, watch, *scene.at("p3", Kind.LINK_DOWN), seconds=120)
    assert [each.split()[0] for each in told] == ["router_down"]


def test_a_drained_router_hides_no_move_to_another_provider(tmp_path):
    drawing = answering(mesh().link("t c1"), 0)
    scene = Scene(drawing, tmp_path, down="t c1")
    (watch := scene.watch()).change(scene.fail("t c1"))
    after(scene, watch, *scene.at("p3", Kind.METRIC, cost=100), seconds=90)
    for change in scene.mend("t c1"), scene.fail("y c1"):
        watch.change(change)
    assert [(it.kind, it.asn) for it in watch.run(150)] == [("rerouted", scene.job.targets.asn[4])]


def test_a_way_round_hides_no_move_at_the_same_router(tmp_path):
    drawing = Drawing().sites("core A B e# last#", 3, 4).reroute("A B", "A X B", FOR_GOOD_S)
    scene = Scene(drawing.reroute("B e1", "B Q R S e1", FOR_GOOD_S), tmp_path)
    watch = scene.watch()
    assert after(scene, watch, scene.fail("A B"), seconds=90) == ["link_down A B"]
    watch.change(scene.fail("B e1"))
    assert [(it.kind, it.asn) for it in watch.run(150)] == [("rerouted", scene.job.targets.asn[4])]
