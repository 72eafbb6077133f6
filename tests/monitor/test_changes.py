"""Drawn networks that change after their round, and the events that follow."""

import dataclasses

import numpy as np
import pytest

from hopfleet.core.job import Prefix
from hopfleet.events.render import headline
from hopfleet.lab.emulator import Change, Kind, Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Source
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.lab.simulator.watch import Watch
from tests.monitor.scenes import FOR_GOOD_S, Scene, backbone, with_spare
from tests.support.known import known_issue


def diamond():
    return backbone("core A p|q B C").set("A p q B", echoes=True)


@pytest.fixture(scope="module")
def spare(tmp_path_factory):
    return Scene(with_spare(), tmp_path_factory.mktemp("map"), watched=((0, 0),))


FAILURES = {
    "a way round": (with_spare, "A B"),
    "a silent way round": (lambda: with_spare().set("X", silent=1).set("B", echoes=True), "A B"),
    "loopbacks": (lambda: with_spare(A=Source.LOOPBACK, B=Source.LOOPBACK), "A B"),
    "egress before": (lambda: with_spare(A=Source.TO_DESTINATION), "A B"),
    "egress after": (lambda: with_spare(B=Source.TO_DESTINATION), "A B"),
    "one of an egress router's parallel links": (
        lambda: backbone().widen("core A B", 4).set("A", source=Source.TO_DESTINATION),
        "A B",
    ),
    "a parallel link": (lambda: backbone().widen("A B", 4), "A B"),
    "a standby beside it": (lambda: backbone().reroute("A B C", "A X C", FOR_GOOD_S), "A B"),
    "into a diamond": (diamond, "A p"),
    "out of a diamond": (diamond, "p B"),
    "into a diamond that ends in a loopback": (
        lambda: diamond().set("B", source=Source.LOOPBACK),
        "A p",
    ),
    "out of a diamond into a loopback": pytest.param(
        lambda: diamond().set("B", source=Source.LOOPBACK),
        "p B",
        marks=known_issue("A failed link out of a diamond"),
    ),
    "out of a diamond of listed routers into a loopback": (
        lambda: diamond().set("B", source=Source.LOOPBACK).set("p q", inventory=True),
        "p B",
    ),
    "toward one origin": (lambda: backbone().widen("C e0", 2), "C e0"),
    "to one of two last hops": (
        lambda: (
            Drawing()
            .sites("core e# a#|b# lan#", 2, 2)
            .set("lan#", silent=1)
            .set("a# b#", inventory=True)
        ),
        "e0 b0",
    ),
    "amid loss": (lambda: backbone(loss=0.05).widen("A B", 2), "A B"),
}


@pytest.mark.parametrize(("draw", "ends"), FAILURES.values(), ids=FAILURES)
def test_a_failed_link_is_one_event_and_its_return_another(draw, ends, tmp_path):
    scene = Scene(draw(), tmp_path)
    watch = scene.watch()
    watch.change(scene.fail(ends))
    assert scene.told(watch.run(80)) == [f"link_down {ends}"]
    watch.change(scene.mend(ends))
    assert scene.told(watch.run(70)) == [f"link_up {ends}"]
    assert not watch.routers.counters().tallies["drops"].any()


def test_an_event_says_when_and_whom_and_shows_a_path(spare):
    watch = spare.watch()
    watch.run(20)
    watch.change(spare.fail("A B"))
    (event,) = watch.run(30)
    assert 0 < event.last_normal < 20 < event.first_seen < event.confirmed
    assert (event.paths, event.vantages, event.prefixes) == (36, 3, 12)
    assert "A B" in spare.names(event.example.before)
    assert "core A X B C" in spare.names(event.example.after)


@pytest.mark.parametrize("transient", Transient)
def test_a_link_without_a_way_round_cuts_its_origins_off_in_one_event(spare, transient):
    watch = spare.watch()
    watch.change(spare.fail("B C", transient))
    assert spare.told(watch.run(120)) == ["link_down B C", "unreachable B C"]
    assert not watch.routers.counters().tallies["drops"].any()


def test_one_of_parallel_links_that_swallows_packets_is_named(tmp_path):
    scene = Scene(backbone().widen("C e0", 2), tmp_path)
    watch = scene.watch()
    watch.change(scene.fail("C e0", Transient.BLACK_HOLE))
    assert scene.told(watch.run(150)) == ["link_down C e0"]


def test_an_origin_goes_and_returns(spare):
    watch = spare.watch()
    for kind in Kind.UNREACHABLE, Kind.REACHABLE:
        watch.change(Change(kind, 1))
        (event,) = watch.run(100)
        assert (event.kind, event.asn, event.prefixes) == (kind, spare.job.targets.asn[4], 4)


def test_a_change_of_provider_is_one_reroute_through_a_failover_and_so_is_its_end(tmp_path):
    drawing = Drawing().sites("core P e# last#", 3, 4).reroute("P e1", "P Q R S e1", FOR_GOOD_S)
    scene = Scene(drawing, tmp_path)
    watch = scene.watch(conditions=Conditions(incidents=(Incident(90, Mishap.CRASH, "shard"),)))
    watch.change(scene.fail("P e1"))
    (event,) = watch.run(280)
    assert scene.told([event]) == ["rerouted P Q"]
    assert (event.asn, event.prefixes, event.vantages) == (scene.job.targets.asn[4], 4, 3)
    watch.change(scene.mend("P e1"))
    (event,) = watch.run(150)
    assert (scene.told([event]), event.state) == (["rerouted P e1"], "")


def test_a_change_of_provider_that_drops_packets_at_first_is_no_failed_link(tmp_path):
    drawing = Drawing().sites("core P e# last#", 3, 4).reroute("P e1", "P Q R S e1", FOR_GOOD_S)
    scene = Scene(drawing, tmp_path)
    watch = scene.watch()
    watch.change(Change(Kind.LINK_DOWN, scene.link("P e1"), 0, Transient.BLACK_HOLE, 30))
    assert scene.told(watch.run(150)) == ["rerouted P Q"]


def test_a_much_shorter_way_to_a_dark_prefix_is_no_outage(tmp_path):
    drawing = Drawing().sites("core P a# b# c# d# e# last#", 2, 4, [Fate.DARK])
    scene = Scene(drawing.reroute("P a1", "P Q last1", FOR_GOOD_S), tmp_path)
    watch = scene.watch()
    watch.change(scene.fail("P a1"))
    assert scene.told(watch.run(100)) == ["rerouted P Q"]


def test_a_flapping_link_is_damped(spare):
    watch = spare.watch()
    for _ in range(5):
        for change in spare.fail("A B"), spare.mend("A B"):
            watch.change(change)
            watch.run(25)
    watch.run(60)
    assert spare.told(watch.events) == ["link_down A B", "link_up A B"] * 2
    assert [each.flapping for each in watch.events] == [False, False, True, True]


def test_a_successor_neither_repeats_a_failure_nor_misses_its_end(spare):
    crashes = tuple(Incident(at_s, Mishap.CRASH, "shard") for at_s in (30, 89))
    watch = spare.watch(conditions=Conditions(incidents=crashes))
    watch.change(spare.fail("A B"))
    watch.run(90)
    watch.change(spare.mend("A B"))
    watch.run(30)
    assert spare.told(watch.events) == ["link_down A B", "link_up A B"]


@pytest.mark.parametrize("source", [Source.INGRESS, Source.LOOPBACK])
def test_a_link_returns_after_a_map_that_lacks_it(source, tmp_path):
    scene, later = (
        Scene(with_spare(B=source), tmp_path / str(it), down=it) for it in (None, "A B")
    )
    first = scene.watch()
    first.change(scene.fail("A B"))
    watch = later.watch(events=tuple(first.run(30)))
    watch.change(scene.fail("A B"))
    assert not watch.run(60)
    watch.change(scene.mend("A B"))
    assert scene.told(watch.run(70)) == ["link_up A B"]


@known_issue("A link that a better route has emptied")
def test_a_new_link_is_no_failure_of_those_that_it_relieves(tmp_path):
    scene = Scene(with_spare().set("X B", echoes=True), tmp_path, down="A B")
    assert not [each for each in scene.told(scene.watch().run(90)) if "link_down" in each]


def test_a_link_that_a_new_one_may_have_emptied_is_not_said_to_have_failed(tmp_path):
    """No probe can tell the two apart, since none is routed across the link."""
    scene = Scene(with_spare().set("X B", echoes=True), tmp_path, down="A B")
    (failed := scene.watch()).change(scene.fail("X B"))
    for (event,) in scene.watch().run(90), failed.run(90):
        assert scene.told([event]) == ["link_down X B"] and event.may_be_idle
        assert headline(event).endswith("is down, or has lost its flows to a better route")


@pytest.mark.parametrize(("ends", "transient"), [("A B", None), ("B C", Transient.BLACK_HOLE)])
def test_a_link_is_surely_down_if_its_own_address_is_turned_aside_or_lost(spare, ends, transient):
    (watch := spare.watch()).change(spare.fail(ends, transient))
    assert headline(watch.run(60)[0]).endswith("is down")


def test_a_branch_that_may_be_a_parallel_link_is_not_said_to_have_failed(tmp_path):
    """Nothing tells p and q apart, so a failed link of a bundle would give the same packets."""
    scene = Scene(diamond().set("B", source=Source.LOOPBACK), tmp_path)
    (watch := scene.watch()).change(scene.fail("p B"))
    (event,) = watch.run(80)
    assert event.may_be_idle
    assert "p B" in [scene.names([it.near, it.far]) for it in (event, *event.alternatives)]


def test_a_link_that_a_new_one_has_emptied_is_named_once_until_flows_cross_it(tmp_path):
    scene = Scene(with_spare().set("X B", echoes=True), tmp_path, down="A B")
    (watch := scene.watch()).run(150)
    watch.change(scene.fail("A B"))
    watch.run(60)
    assert scene.told(watch.events) == ["link_down X B", "link_up X B"]


@pytest.mark.parametrize("ends", ["gw0 up0", "up0 core"])
def test_a_vantages_own_outage_is_no_event(spare, ends):
    watch = spare.watch()
    watch.change(spare.fail(ends, Transient.BLACK_HOLE))
    assert not watch.run(130)
    assert not watch.readings[-1].reached


def test_dead_agents_are_no_event_and_the_others_take_over(spare):
    deaths = tuple(Incident(1, Mishap.CRASH, "agent", n, FOR_GOOD_S) for n in (0, 1))
    watch = spare.watch(conditions=Conditions(incidents=deaths))
    assert not watch.run(70)
    watch.change(spare.fail("A B"))
    assert spare.told(watch.run(60)) == ["link_down A B"]


def test_a_blackout_is_no_event(spare):
    shape = spare.network.shape.changed(["blackout_at_s=5", "blackout_s=70"])
    assert not Watch(dataclasses.replace(spare.network, shape=shape), spare.job, spare.map).run(140)


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK, Fate.UNREACHABLE, Fate.LOOP])
def test_a_rate_limit_is_no_event(fate, tmp_path):
    drawing = Drawing().link("core A B C").sites("C e# last#", 2, 3, [fate])
    scene = Scene(drawing, tmp_path)
    scene.network.routers[["rate", "burst"]][drawing.routers("B last0")] = 0.02, 1
    assert not scene.watch().run(130)


def test_a_per_packet_balancer_is_no_event(tmp_path):
    drawing = backbone("core A p|q B C").link("A r s B").set("A", hashed=Hashed.PACKET)
    assert not Scene(drawing, tmp_path, watched=((0, 0),)).watch().run(300)


def test_a_watched_pair_is_read_each_minute(spare):
    watch = spare.watch()
    watch.run(125)
    assert [(it.reached, it.as_mapped) for it in watch.readings] == [(True, True)] * 2
    watch.change(spare.fail("A B"))
    assert len(watch.run(70)) == 1
    assert spare.names(watch.readings[-1].hops) == "gw0 up0 core A X B C e0 last0"
    assert (watch.readings[-1].reached, watch.readings[-1].as_mapped) == (True, False)


def test_a_watched_pair_that_slows_down_is_an_event(spare):
    edges = spare.network.edges.copy()
    edges["delay_s"][is_slow := edges["link"] == spare.link("e0 last0")] += 0.03
    watch = Watch(dataclasses.replace(spare.network, edges=edges), spare.job, spare.map)
    (event,) = watch.run(130)
    assert (event.kind, event.vantage) == ("latency", "v000")
    assert 45 < event.rtt_after_ms - event.rtt_before_ms < 70
    edges["delay_s"][is_slow] -= 0.03
    assert [(it.kind, it.state) for it in watch.run(130)] == [("latency", "")]


def test_what_the_job_no_longer_allows_is_not_probed(spare):
    targets = spare.job.targets
    address = targets.address.copy()
    address[4:8, 8] = 1
    blocked = (Prefix(bytes(targets.network[0]), 32),)
    moved = dataclasses.replace(targets, address=address)
    watch = spare.watch(dataclasses.replace(spare.job, blocklist=blocked, targets=moved))
    assert not watch.run(70)
    asked = np.isin(spare.drawing.routers("last#"), watch.routers.counters().tallies["router"])
    assert asked.tolist() == [False, False, True]
