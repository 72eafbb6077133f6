"""A change is named rightly while another is open, or has just shifted its flows."""

import pytest
from msgspec.structs import replace

from hopfleet.core.addresses import parse, text
from hopfleet.lab.emulator import Change, Kind, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.monitor.baseline import Baseline, End
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.courses import Course
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.links import Links
from hopfleet.monitor.locating import is_merely_mute
from tests.monitor.scenes import FOR_GOOD_S, Scene, backbone, next_round
from tests.support.known import known_issue


def two_spares(fates=(Fate.ANSWERS, Fate.DARK)):
    drawing = Drawing().link("core A B M N C").sites("C e# last#", 3, 4, fates)
    return drawing.reroute("A B", "A X B", FOR_GOOD_S).reroute("N C", "N Y C", FOR_GOOD_S)


@pytest.fixture(scope="module")
def spares(tmp_path_factory):
    return Scene(two_spares(), tmp_path_factory.mktemp("map"))


def after(scene, watch, *changes, seconds=70):
    """The events that follow, but for those of outages."""
    for change in changes:
        watch.change(change)
    return sorted(it for it in scene.told(watch.run(seconds)) if "reachable" not in it)


def test_a_relapse_is_seen_on_paths_that_have_become_shorter(tmp_path):
    spares = Scene(two_spares([Fate.DARK]), tmp_path / "first")
    after(spares, watch := spares.watch(), spares.fail("A B"), spares.fail("N C"))
    assert not next_round(watch, tmp_path) + watch.run(60)
    assert len(after(spares, watch, spares.mend("A B"), spares.mend("N C"))) == 2
    assert after(spares, watch, spares.fail("A B")) == ["link_down A B"]


def test_a_link_is_watched_if_a_map_from_after_its_return_lacks_it(tmp_path):
    scene, later = (
        Scene(backbone().widen("A B", 2), tmp_path / str(it), down=it) for it in (None, "A B")
    )
    after(scene, watch := scene.watch(), scene.fail("A B"), seconds=30)
    after(scene, watch, scene.mend("A B"), seconds=20)
    old = tuple(replace(each, confirmed=each.confirmed - 3600) for each in watch.events)
    watch = later.watch(events=old)
    assert not after(scene, watch)
    assert after(scene, watch, scene.fail("A B")) == ["link_down A B"]


def test_a_far_end_is_not_merely_mute_if_another_router_answers_there(spares):
    """Not even one that the round heard there too, because the routes changed during it."""
    wires = Chart(spares.job, spares.map).wires
    baseline, flow_hop = wires.baseline, wires.flow_hops(0)[0]
    hops = {flow_hop.hop: baseline.address(wires.near[0])}
    for heard, is_mute in ({}, True), (hops, False):
        ways = hops, baseline.listed(flow_hop), heard
        assert (
            is_merely_mute(Course(wires, flow_hop, *ways, End.REACHED, False, 1, 0), 0) == is_mute
        )


@pytest.mark.parametrize("origin", range(3))
def test_a_link_is_named_although_its_sentinels_origin_has_gone(spares, origin):
    after(spares, watch := spares.watch(), spares.fail("A B"))
    told = after(spares, watch, Change(Kind.UNREACHABLE, origin), spares.fail("N C"))
    assert told == ["link_down N C"]


def test_an_origins_outage_explains_no_link_of_a_bundle(tmp_path):
    scene = Scene(backbone().widen("A B", 4), tmp_path)
    for origin in range(3):
        (watch := scene.watch()).change(Change(Kind.UNREACHABLE, origin))
        for n in range(3):
            change = Change(Kind.LINK_DOWN, scene.link("A B") + n)
            assert after(scene, watch, change, seconds=35) == ["link_down A B"]


def slow_down(monkeypatch, scene, far, seconds):
    """The checks of the links into a router, as if it had a queue."""

    async def examine(self, wire, seen_at, examine=Links._examine):
        if scene.names([text(self._wires.baseline.address(self._wires.far[wire]))]) == far:
            await self._prober.sleep(seconds)
        return await examine(self, wire, seen_at)

    monkeypatch.setattr(Links, "_examine", examine)


def test_a_link_that_fails_while_routing_converges_is_no_reroute(spares, monkeypatch):
    for seed in range(3):
        after(spares, watch := spares.watch(seed=seed), spares.fail("A B"), seconds=30)
        slow_down(monkeypatch, spares, "C", 30)
        assert after(spares, watch, spares.fail("N C")) == ["link_down N C"]
        monkeypatch.undo()


def test_an_outage_just_before_a_failure_does_not_move_the_blame(tmp_path, monkeypatch):
    scene = Scene(backbone().reroute("A B C", "A X C", FOR_GOOD_S), tmp_path)
    slow_down(monkeypatch, scene, "last0", 40)
    after(scene, watch := scene.watch(), Change(Kind.UNREACHABLE, 0), seconds=35)
    slow_down(monkeypatch, scene, "B", 50)
    assert after(scene, watch, scene.fail("A B"), seconds=90) == ["link_down A B"]


def test_a_link_that_failed_in_the_round_leaves_no_blame_on_the_next(tmp_path, monkeypatch):
    """Such a map has both links of the old way, though its paths may list neither."""

    def listed(self, flow_hop, listed=Baseline.listed):
        path = listed(self, flow_hop)
        return {id: path[id] for id in path if scene.names([text(self.address(id))]) != "B"}

    scene = Scene(backbone().reroute("A B C", "A X C", FOR_GOOD_S), tmp_path)
    watch = scene.watch()
    assert after(scene, watch, scene.fail("A B")) == ["link_down A B"]
    monkeypatch.setattr(Baseline, "listed", listed)
    monkeypatch.setattr(Impact, "pairs_across", lambda *_: [])
    assert not after(scene, scene.watch(events=tuple(watch.events)), scene.fail("A B"), seconds=30)


def test_a_link_that_its_map_has_toward_one_origin_only_is_named_again(tmp_path, monkeypatch):
    """As if it had returned in the round, after the other origin was traced."""
    drawing = Drawing().sites("core X m b e# last#", 2, 2).reroute("X m b", "X p q b", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path / "first")).watch()
    after(scene, watch, scene.fail("X m"), seconds=40)
    assert after(scene, watch, scene.mend("X m"), seconds=20) == ["link_up X m"]
    down, draft = Routers(scene.network.without_link(scene.link("X m")), 0), Routers.draft
    monkeypatch.setattr(Routers, "draft", lambda up, *it: draft(down if it[2][3] == 2 else up, *it))
    later = Scene(drawing, tmp_path / "second")
    monkeypatch.undo()
    watch = later.watch(events=tuple(watch.events))
    assert not after(scene, watch)
    assert after(scene, watch, scene.fail("X m"), seconds=90) == ["link_down X m"]
    origins = {each.prefix[:6] for each in watch.events[-1].witnesses}
    assert len(origins) == 2, "its next failure needs both"


def test_a_member_of_an_exchange_that_the_map_lacks_hides_no_other(tmp_path):
    drawing = Drawing()
    for n in range(2):
        drawing.sites(f"core X m{n} b{n} last#", 2, 2)
        drawing.reroute(f"X m{n} b{n}", f"X p{n} q{n} b{n}", FOR_GOOD_S)
        drawing.set(f"m{n}", answers_from=f"2001:db8:ee:1:0:a506:450{n}:1")
    watch = (scene := Scene(drawing, tmp_path / "first")).watch()
    after(scene, watch, scene.fail("X m0"))
    assert not next_round(watch, tmp_path) + watch.run(60)
    assert after(scene, watch, scene.fail("X m1")) == ["link_down X *"]


def test_a_member_of_an_exchange_is_not_the_way_back_of_one_without_a_link(tmp_path, monkeypatch):
    """A map can have the address of a member that is down."""
    drawing = Drawing()
    for n in range(2):
        drawing.sites(f"core X m{n} last#", 1, 2)
        drawing.set(f"m{n}", answers_from=f"2001:db8:ee:1:0:a506:450{n}:1")
    scene = Scene(drawing, tmp_path)
    wires = Chart(scene.job, scene.map).wires
    far, into = wires.baseline.id(parse("2001:db8:ee:1:0:a506:4501:1")), wires.into
    near = wires.near[into(far)[0]]
    monkeypatch.setattr(wires, "into", lambda id: range(0) if id == far else into(id))
    assert not wires.back(near, far)


def test_a_link_that_returns_to_its_bundle_relieves_no_other(tmp_path):
    scene = Scene(backbone().widen("A B", 2), tmp_path / "first")
    after(scene, watch := scene.watch(), scene.fail("A B"), seconds=30)
    assert not next_round(watch, tmp_path) + watch.run(60)
    told = after(scene, watch, scene.mend("A B"), Change(Kind.LINK_DOWN, scene.link("A B") + 1))
    assert told == ["link_down A B", "link_up A B"]


@pytest.mark.parametrize("unknown", ["up#", "D", "last#"])
def test_hops_that_the_map_lacks_make_no_reroute_of_a_failed_link(unknown, tmp_path):
    drawing = Drawing().link("core S A B C D E").sites("E e# last#", 3, 2, [Fate.ANSWERS])
    drawing.reroute("A B", "A X B", FOR_GOOD_S).set(unknown, silent=1)
    scene = Scene(drawing, tmp_path)
    scene.network.routers["silent"] = 0
    (watch := scene.watch()).change(scene.fail("A B"))
    assert scene.told(watch.run(150)) == ["link_down A B"]


@known_issue("Two links that change within a minute")
def test_a_parallel_link_fails_as_one_returns_that_no_map_has_had_beside_it(tmp_path):
    scene = Scene(backbone().widen("A B", 3), tmp_path / "first", down="A B")
    first, second = scene.link("A B"), scene.link("A B") + 1
    (watch := scene.watch()).change(Change(Kind.LINK_DOWN, first))
    watch.change(Change(Kind.LINK_DOWN, second))
    watch.run(60)
    watch.change(Change(Kind.LINK_UP, first))
    next_round(watch, tmp_path)
    watch.run(130)
    watch.change(Change(Kind.LINK_DOWN, second + 1))
    watch.run(60)
    watch.change(Change(Kind.LINK_DOWN, first))
    watch.change(Change(Kind.LINK_UP, second))
    assert sorted(each.kind for each in watch.run(130)) == ["link_down", "link_up"]
