"""Live traces that count each hop's loss, on an emulated network in virtual time."""

import pytest

from hopfleet.api import live, render
from hopfleet.api.counts import Counts
from hopfleet.client import Client
from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.maps.reader import Map
from tests.monitor.scenes import Scene


def counted(scene, count, *changes):
    watch = scene.watch()
    watch.monitor.stop()
    for change in changes:
        watch.change(change)

    def finish(*arguments):
        future = watch.shard.trace("v000", aim.target, *arguments)
        while not future.done:
            watch.world.run_until(watch.world.now + 1)
        return future.value

    watch.world.run_until(10)
    counts = Counts(aim := live.Aim(scene.network.target(0)), finish(aim.look), count)
    while due := counts.due():
        counts.take(finish(0, due))
    return counts.trace("v000"), watch.routers.counters()


def scene_of(directory, fate, **traits):
    drawing = Drawing(vantages=1, drain=0.9).sites("core A B last", targets=1, fates=[fate])
    return Scene(drawing.set("A", **traits), directory)


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK, Fate.UNREACHABLE, Fate.LOOP])
def test_heavy_loss_is_placed_and_moves_no_end(tmp_path, fate):
    scene = scene_of(tmp_path, fate)
    trace, _ = counted(scene, 60, scene.lose("A B", 0.35))
    assert [(it.near, it.far) for it in trace.lossy] == [(4, 5)]
    assert scene.names([trace.last_hop]) == "last"
    assert fate is not Fate.ANSWERS or (len(trace.hops), trace.ending) == (7, "reached")
    assert {hop.sent for hop in trace.hops} == {60}
    assert [hop.forward_loss > 0.3 for hop in trace.hops[:6]] == [False] * 4 + [True] * 2


def test_a_router_that_limits_its_replies_loses_nothing(tmp_path):
    scene = scene_of(tmp_path, Fate.ANSWERS)
    for trait, value in {"rate": 2, "burst": 1, "drained": True}.items():
        scene.network.routers[trait][scene.drawing.routers("A")] = value
    trace, _ = counted(scene, 40)
    assert trace.hops[3].received < 30 and not any(hop.forward_loss for hop in trace.hops)
    lines = [*render.live_trace(trace)]
    assert "no loss continues down the path" in lines
    assert f"hop 4 ({trace.hops[3].address}) limits its replies" in lines


def test_a_tight_router_keeps_its_budget(tmp_path):
    scene = scene_of(tmp_path, Fate.ANSWERS, rate=1, burst=1, inventory=True)
    trace, counters = counted(scene, 20)
    assert {(hop.sent, hop.received) for hop in trace.hops} == {(20, 20)}
    assert not counters.tallies["drops"].any()


def test_a_slower_link_shows_beside_the_mapped_times(tmp_path):
    scene = scene_of(tmp_path, Fate.DARK)
    scene.network.routers["late_s"][scene.drawing.routers("core")] = 0.1  # only slow to answer
    assert not live.beside_map(Map(scene.map), counted(scene, 3)[0], None).slower
    scene.network.edges["delay_s"][scene.network.edges["link"] == scene.link("A B")] += 0.04
    trace = live.beside_map(Map(scene.map), counted(scene, 3)[0], None)
    assert (trace.slower.near, trace.slower.far) == (4, 5) and 60 < trace.slower.ms < 90
    assert f"(mapped {trace.hops[4].mapped_ms:.1f})" in [*render.live_trace(trace)][6]


def test_a_count_has_a_limit(url, credentials):
    with pytest.raises(InputError, match="<= 300"):
        Client(url, credentials).trace("v0", "2001:db8::1", count=301)
