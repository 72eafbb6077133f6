"""What the monitor sends while nothing changes."""

import dataclasses
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from hopfleet.core.arrays import octets
from hopfleet.core.job import Budget, Job, Settings, Targets
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Source
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.maps.reader import Map
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.monitor import Monitor
from tests.monitor.scenes import FOR_GOOD_S, Scene
from tests.support.released import unpack


@pytest.fixture(scope="module")
def hub(tmp_path_factory):
    """So many links lead into it that their sentinels alone would ask it 5 times a second."""
    drawing = Drawing(vantages=6, access="gw# up# hub").sites("hub e# last#", 2, 4)
    for n in range(6):
        drawing.widen(f"up{n} hub", 12)
    drawing.set("hub", inventory=True).set("e0", source=Source.LOOPBACK)
    network = drawing.network()
    return drawing, simulate(network, network.job(), tmp_path_factory.mktemp("map"))


def requests(watch, drawing, name):
    tallies = watch.routers.counters().tallies
    return int(tallies["requests"][tallies["router"] == drawing.routers(name)[0]].sum())


@pytest.mark.parametrize(("has_round", "least", "most"), [(False, 4.4, 12), (True, 3, 4)])
def test_a_hub_gets_a_few_sentinels_a_second(hub, has_round, least, most, monkeypatch):
    drawing, run = hub
    made = Monitor.__init__
    monkeypatch.setattr(Monitor, "__init__", lambda *given: made(*given[:-1], has_round))
    watch = Watch(run.network, run.job, run.map_dir)
    assert not watch.run(60)
    assert least < requests(watch, drawing, "hub") / 60 <= most


def test_a_pause_leaves_no_backlog(hub):
    drawing, run = hub
    watch = Watch(run.network, run.job, run.map_dir)
    for watch.is_paused, seconds in (False, 10), (True, 60):
        watch.run(seconds)
    watch.is_paused, before = False, requests(watch, drawing, "hub")
    watch.run(3)
    assert 12 < requests(watch, drawing, "hub") - before <= 3 * 12


def test_a_small_budget_gets_fewer(hub):
    drawing, run = hub
    job = dataclasses.replace(run.job, inventory=(), settings=Settings(budget=Budget(10, 5)))
    watch = Watch(run.network, job, run.map_dir)
    watch.run(60)
    assert 1 < requests(watch, drawing, "hub") / 60 <= 1.5


def test_sentinels_enter_no_round(hub):
    _, run = hub
    watch = Watch(run.network, run.job, run.map_dir, with_round=True)
    while watch.fleet.unfinished:
        assert not watch.run(1)
    assert watch.fleet.shards[0].holder.shard.prober.counters["sentinel"] > 100
    saved = (batch["hops"]["step"].to_pylist() for batch in watch.fleet.batches if "hops" in batch)
    assert {"sentinel", "rover", "follow_up"}.isdisjoint(step for some in saved for step in some)


def test_a_map_of_another_protocol_gives_no_sentinels(hub):
    _, run = hub
    job = dataclasses.replace(run.job, settings=replace(run.job.settings, protocol="icmp"))
    watch = Watch(run.network, job, run.map_dir)
    assert not watch.run(70)
    assert not watch.monitor.is_watching
    assert not watch.routers.counters().probes


def test_a_map_without_a_router_gives_none_either(tmp_path):
    network = Drawing().sites("core last#").set("gw# up# core last#", silent=True).network()
    run = simulate(network, network.job(), tmp_path, limit_s=20)
    assert not Watch(network, run.job, run.map_dir).run(20)


@pytest.mark.parametrize("release", ["first", "second"])
def test_the_links_of_an_earlier_releases_map_are_watched(tmp_path, release):
    last = Map(unpack(tmp_path, release) / "map")
    table = last.index.prefixes
    keys, bits = octets(table.key), np.full(len(table.key), 16, np.uint8)
    targets = Targets(keys[:, :16], keys[:, 16], octets(table.address), bits, table.asn)
    wires = Chart(Job(targets, last.vantages, settings=last.settings), last.directory).wires
    assert (wires.first["hop"] > 0).mean() > 0.9


def test_a_new_monitor_reads_no_pair_as_mapped_before_it_has_asked_every_hop(tmp_path):
    drawing = Drawing().sites("core A B C D e# last#", 2, 2).reroute("A B C", "A X C", FOR_GOOD_S)
    scene = Scene(drawing, tmp_path, watched=tuple(product(range(3), range(4))))
    (watch := scene.watch()).change(scene.fail("A B"))
    watch.run(70)
    assert len({each.pair for each in watch.readings}) == 12
    assert not any(each.as_mapped for each in watch.readings)
