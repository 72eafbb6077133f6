"""A map that an outage has left without most of the last one replaces nothing."""

import asyncio
from contextlib import asynccontextmanager
from dataclasses import replace
from types import SimpleNamespace

import pytest
from msgspec import structs

from hopfleet.coordinator.rounds import chores
from hopfleet.coordinator.state import Phase, State
from hopfleet.coordinator.state import Round as Record
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.mapfile.manifest import Estimate, Interval, Missing, read_manifest
from hopfleet.maps.reader import Map
from hopfleet.maps.succession import lacking
from tests.shard.test_absences import cut_off
from tests.support.scripted import Round

NETWORK = Drawing(vantages=4).sites("core edge#", count=4, targets=4).network()


@pytest.fixture(scope="module")
def last(tmp_path_factory):
    return Round(NETWORK, NETWORK.job(), tmp_path_factory.mktemp("whole")).run


def next_round(last, out, monkeypatch, deaf):
    cut_off(monkeypatch, deaf, 0, 1e6)
    return Round(NETWORK, NETWORK.job(), out, previous_map=last.map_dir).run


def published(last, run, out, cancelled=False, only_round=None):
    """The fleet's record once the builder has made a map of that run's findings."""

    class Batches(list):
        def only(self, tables):
            return [each for each in self if each.keys() & {*tables}]

    class Store:
        async def seal(self, _):
            return Batches(run.batches)

        async def load_job(self, _):
            return run.job

        async def send_ahead(self, *_):
            pass

        async def publish(self, _round, _version, directory, _epoch):
            self.made = directory

        @asynccontextmanager
        async def open_map(self, version, _only=None):
            yield last.map_dir if version == 1 else self.made

    store = Store()
    config = SimpleNamespace(store=lambda _: store, data=out, only_round=only_round)
    round = Record(2, Phase.SEALED, 0.0, cancelled=cancelled)
    state = State(manifest=last.manifest, round=round)
    made = asyncio.run(chores.publish(config, "a", 1, state))
    assert made == read_manifest(store.made)
    return state.published(made)


def test_a_round_in_which_most_vantages_hear_nothing(last, tmp_path, monkeypatch):
    run = next_round(last, tmp_path / "map", monkeypatch, {1, 2, 3})
    state = published(last, run, tmp_path)
    assert state.version == 1
    assert "round 2 lacks 3 of map 1's 4 vantages, such as v001, so map 1 stays" in state.outage
    assert published(last, run, tmp_path, cancelled=True).version == 2
    assert published(last, run, tmp_path, only_round=2).version == 2
    assert not lacking(run.manifest, replace(run.job, departed=(2, 3)), Map(last.map_dir))


def test_half_of_them_will_do(last, tmp_path, monkeypatch):
    run = next_round(last, tmp_path / "map", monkeypatch, {2, 3})
    assert run.manifest.partial and published(last, run, tmp_path).version == 2


@pytest.mark.parametrize(
    ("traced", "reason", "is_held"),
    [(3, "no_reply", True), (8, "no_reply", False), (3, "blocked", False)],
)
def test_targets_count_unless_the_operator_took_them_out(last, traced, reason, is_held):
    missing = structs.replace(last.manifest.missing, targets={reason: 16 - traced})
    made = structs.replace(last.manifest, traced=traced, missing=missing)
    assert bool(lacking(made, last.job, Map(last.map_dir))) == is_held


@pytest.mark.parametrize(("accuracy", "is_held"), [(0.4, True), (0.6, False)])
def test_vantages_that_lost_paths_count_if_most_paths_are_gone(last, accuracy, is_held):
    missing = Missing(vantages=dict.fromkeys(["v001", "v002", "v003"], "lost_paths"))
    estimate = Estimate(100, Interval(accuracy, 0, 1), None)
    made = structs.replace(last.manifest, missing=missing, estimate=estimate)
    assert bool(lacking(made, last.job, Map(last.map_dir))) == is_held
