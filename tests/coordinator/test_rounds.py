"""The parts of a round's life that need no process."""

import asyncio
import time
from dataclasses import replace

import msgspec
import pytest

from hopfleet.control.role_lease import ERA_KEY
from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.inputs.forecast import PROBES_PER_TARGET, forecast
from hopfleet.coordinator.inputs.loading import revised
from hopfleet.coordinator.rounds import render
from hopfleet.coordinator.rounds.status import round_status
from hopfleet.coordinator.state import STATE_KEY, Phase, Round, State, Tally, read_state
from hopfleet.coordinator.tallies import Tallies
from hopfleet.coordinator.view import View
from hopfleet.core.job import Budget, Schedule, Settings
from hopfleet.core.reports import RouterLoad, ShardStatus
from hopfleet.core.status import FleetStatus
from hopfleet.net import Unavailable
from hopfleet.net.authority import make_credentials
from tests.coordinator.test_config import EXAMPLE
from tests.support.maps import Sketch

PROBING = State(round=Round(3, Phase.PROBING, started=1000.0, shards=2))


def load(identity, replies_per_s, waiting=0, rate=100.0):
    return RouterLoad(identity, None, 1, rate, 10, replies_per_s, waiting, False, 5.0)


def shard(progress, *hottest, number=0, probes=500):
    figures = 100, 10, progress, probes, 50.0, 0, [], {"late": 1}, list(hottest)
    return ShardStatus(number, False, *figures)


def status_from(shards, now, state=PROBING, tallies=None):
    (tallies := tallies or Tallies()).note(state.round.number, shards)
    return round_status(tallies.entered(state), shards, tallies, now, Schedule(300, 2))


def test_a_state_from_an_earlier_era_is_not_believed():
    class Store(dict):
        async def get_all(self, _prefix):
            return self

    store = Store({STATE_KEY: msgspec.json.encode(PROBING)})
    assert asyncio.run(read_state(store)) == PROBING
    store[ERA_KEY] = b"after a restart"
    with pytest.raises(Unavailable):
        asyncio.run(read_state(store))


def test_an_empty_map_takes_a_number_but_not_the_place_of_a_good_one(tmp_path):
    empty = Sketch().build(tmp_path, version=3).manifest
    good = msgspec.structs.replace(empty, version=2, traced=1)
    state = State().published(good).published(empty)
    assert (state.version, state.last_published) == (2, 3)
    assert state.outage == "round 3 traced nothing, so map 2 stays the latest"
    state = state.published(msgspec.structs.replace(good, version=4))
    assert (state.version, state.outage) == (4, None)


def test_workers_of_one_phase_never_serve_another(tmp_path):
    manifest = Sketch().build(tmp_path, version=3).manifest
    published = PROBING.sealed().published(manifest)
    assert PROBING.duty.roles == ["keeper", "shard-0", "shard-1"]
    assert PROBING.sealed().duty.standby and PROBING.sealed().duty != published.duty
    assert published.duty.standby and published.duty.round not in (3, 4)
    assert published.version == 3


def test_status_says_how_late_a_round_is_and_why():
    shards = [shard(0.5, load("a", 20), load("b", 4, 70, rate=10.0))]
    status = status_from([*shards, shard(0.7, load("a", 15), number=1)], now=1216.0)
    assert (status.expected_end, status.late_s) == pytest.approx((1400.0, 100.0))
    assert [(each.identity, each.replies_per_s) for each in status.hottest] == [("b", 4), ("a", 35)]
    assert status.counters == {"late": 2}
    assert "by 0:01:40, held up by b" in "".join(render.status(FleetStatus(time=1, round=status)))


def test_totals_never_fall_within_a_round_and_start_afresh_with_the_next():
    tallies, both = Tallies(), [shard(0.2), shard(0.2, number=1)]
    successor = shard(0.1, number=1, probes=450)
    for answers in both, both[:1], [successor], []:
        status = status_from(answers, 1100.0, tallies=tallies)
        assert (status.targets, status.probes, status.counters) == (200, 1000, {"late": 2})
    recorded = msgspec.json.decode(msgspec.json.encode(tallies.entered(PROBING)), type=State)
    assert status_from([], 1100.0, recorded.sealed()).probes == 1000  # in another process
    later = State(round=Round(4, Phase.PROBING, started=1300.0, shards=2))
    assert status_from([shard(0.0, probes=7)], 1400.0, later, tallies).probes == 7


def test_counters_are_those_recorded_so_that_no_restart_lowers_them():
    (tallies := Tallies()).note(3, [shard(0.2)])
    recorded, further = (
        tallies.entered(PROBING),
        msgspec.structs.replace(shard(0.3), probes=900, counters={"late": 5}),
    )
    tallies.note(3, [further])
    before = round_status(recorded, [further], tallies, 1100.0, Schedule(300, 2))
    restarted = round_status(recorded, [], Tallies(), 1101.0, Schedule(300, 2))
    for status in before, restarted:
        assert (status.probes, status.counters) == (500, {"late": 1})


def test_a_round_that_sends_nothing_is_named_until_it_moves_or_is_paused(monkeypatch):
    def stuck_at(now, probes, state=PROBING):
        monkeypatch.setattr(time, "monotonic", lambda: now)
        tallies.keep(3, dict.fromkeys(range(state.round.shards), Tally(probes=probes)))
        return tallies.entered(state).stuck

    tallies, paused = Tallies(), msgspec.structs.replace(PROBING, paused=True)
    assert stuck_at(0, 5) is stuck_at(299, 5) is None
    assert stuck_at(301, 5) == "round 3 has sent no probe for 5 minutes"
    assert stuck_at(302, 6) is stuck_at(900, 6, paused) is stuck_at(901, 6) is None


def test_so_is_one_shard_that_stands_still_among_others(monkeypatch):
    tallies, state = Tallies(), PROBING.with_round(shards=3)
    for now in 0, 301:
        monkeypatch.setattr(time, "monotonic", lambda now=now: now)
        tallies.keep(3, {0: Tally(probes=now), 1: Tally(progress=1.0)})
        stuck = tallies.entered(state).stuck
    assert stuck == "round 3 has sent no probe for 5 minutes from shard 2"


def test_a_start_in_the_future_does_not_hold_up_the_schedule():
    assert PROBING.as_of(100.0).next_start(Schedule(30, 2)) == 130
    assert PROBING.as_of(999.0) == PROBING.as_of(5000.0) == PROBING


def test_a_long_queue_puts_a_router_before_a_busier_one():
    status = status_from([shard(0.2, load("a", 30), load("b", 28, 900))], now=1100.0)
    assert [each.identity for each in status.hottest] == ["b", "a"]


def test_a_round_that_has_got_nowhere_is_late_once_the_next_is_due():
    status = status_from([], now=1350.0)
    assert (status.expected_end, status.late_s) == (None, 50.0)


def test_a_revision_keeps_the_ids_that_findings_use():
    running = replace(Sketch(prefixes=4, vantages=2).job, settings=Settings(shards=2, started=7))
    wanted = Sketch(prefixes=9, vantages=3, inventory={"core": [1]}).job
    settings = Settings(budget=Budget(10, 2), share=0.1, protocol="tcp", shards=5)
    job = revised(running, replace(wanted, vantages=wanted.vantages[:0:-1], settings=settings))
    assert job.targets is running.targets
    assert [vantage.name for vantage in job.vantages] == ["v0", "v1", "v2"]
    assert job.inventory == wanted.inventory
    assert job.settings == Settings(budget=Budget(10, 2), share=0.1, shards=2, started=7)


def test_a_dry_run_follows_targets_and_budgets(tmp_path):
    sketch = Sketch(prefixes=4, inventory={"core": [2, 3]})
    for prefix in range(4):
        sketch.route(0, prefix, [10 + prefix, 2, 3, 20 + prefix])
    last = sketch.build(tmp_path)
    assert forecast(last, sketch.job).round_s == pytest.approx(60)

    (core,) = sketch.job.inventory
    slow = msgspec.structs.replace(core, budget=Budget(rate=1))
    answer = forecast(last, replace(Sketch(prefixes=8).job, inventory=(slow,)))
    hottest = answer.hottest[0]
    assert (hottest.router, hottest.replies) == ("core", 16)
    assert hottest.needed_s == 16 / Settings().share
    assert answer.round_s == pytest.approx(60 + hottest.needed_s, abs=1)


def test_a_dry_run_does_not_charge_each_new_target_with_a_pilots_links(tmp_path):
    sketch = Sketch(prefixes=1)
    sketch.route(0, 0, [1, 2, 3])
    for flow in range(199):
        sketch.probe(0, 0, [1, 2, 3], flow=flow)
    answer = forecast(sketch.build(tmp_path), Sketch(prefixes=1001).job)
    assert answer.probes == 600 + 1000 * PROBES_PER_TARGET
    assert "1001 times its targets" in list(render.forecast(answer))[1]


def test_a_view_that_has_gone_stale_does_not_end_a_round_or_its_leader(tmp_path):
    make_credentials(tmp_path)
    config = msgspec.structs.replace(read_config(EXAMPLE), credentials=tmp_path)

    async def is_done():
        return await View(config, "a").all_done()

    assert asyncio.run(is_done()) is False


@pytest.mark.parametrize(("started", "due"), [(0, 0.5), (0.5, 6.5), (6.4, 6.5), (20, 24.5)])
def test_rounds_can_be_pinned_to_hours_of_the_day(started, due):
    midnight = 20_000 * 86400
    assert (
        Schedule(6 * 3600, 2, at="06:30").after(midnight + 3600 * started) == midnight + 3600 * due
    )
