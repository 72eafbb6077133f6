"""Shards and the keeper in the simulator, under a plan of full traces."""

from collections import Counter
from functools import partial

import pytest

from hopfleet.core.findings import LimitKind
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Fragments
from hopfleet.lab.simulator import Conditions, random_conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.mapfile.limits import read_limits
from hopfleet.shard.shard import STEPS_AT_ONCE, Shard
from tests.support import traces
from tests.support.known import known_issue
from tests.support.scripted import Round


def play(drawing, out, shards=1, plan=traces.Survey, **options):
    network = drawing.network()
    job = network.job(settings=Settings(shards=shards))
    return Round(
        network, job, out, drawing.names, make_shard=partial(Shard, make_plan=plan), **options
    )


def hub(sites, width, targets, **traits):
    drawing = Drawing().sites("core agg# hub edge#", sites, targets=targets)
    for site in range(sites):
        drawing.widen(f"agg{site} hub", width)
    return drawing.set("hub", **traits)


def check(result):
    assert result.run.finished and result.run.lost_results == 0
    assert result.score.load.overruns == result.score.load.echo_overruns == 0
    assert result.score.targets.accounted.share == 1
    return result


@pytest.mark.parametrize(("seed", "shards"), list(enumerate([1, 2, 3, 8, 32])))
def test_no_router_is_overrun_while_processes_fail(tmp_path, seed, shards):
    drawing = hub(5, 4, 100).set("edge0", inventory=True, rate=20)
    conditions = random_conditions(seed, 3, shards, during_s=30, mean_gap_s=3)
    check(play(drawing, tmp_path, shards, seed=seed, conditions=conditions))


@pytest.mark.parametrize(("sites", "width"), [(40, 1), (5, 8)])
@pytest.mark.parametrize("traits", [{}, {"echoes": True, "fragments": Fragments.SHARED_COUNTER}])
def test_an_unlisted_hub_of_forty_interfaces_keeps_one_budget(tmp_path, sites, width, traits):
    result = check(play(hub(sites, width, 600 // sites, **traits), tmp_path, shards=2))
    rows = [row for row in result.rows("interfaces") if result.name(row["address"]) == "hub"]
    confirmed = max(Counter(row["router"] for row in rows).values())
    assert confirmed == len(rows) >= 30 if traits else confirmed == 1


def test_late_unreachables_are_charged_before_they_come(tmp_path):
    drawing = Drawing().sites("core edge#", 1, targets=600, fates=[Fate.LATE_UNREACHABLE])
    check(play(drawing, tmp_path))


@pytest.mark.parametrize(
    ("listed", "targets", "from_s", "least"),
    [
        pytest.param("edge#", 300, 16, 7, marks=known_issue("a slow start at a tight last hop")),
        ("edge#", 300, 32, 7),
        ("gw# up# core edge#", 600, 50, 8),
    ],
)
def test_a_bottleneck_gets_its_share_and_is_named_in_the_status(
    tmp_path, listed, targets, from_s, least
):
    drawing = Drawing().sites("core edge#", 1, targets=targets).set("edge#", rate=20)
    drawing.set(listed, inventory=True)
    loads = []

    def watch(now, statuses):
        loads.extend(load for load in statuses[0].hottest[:1] if from_s < now < from_s + 10)

    check(play(drawing, tmp_path, 3, progress=watch, progress_every_s=2))
    assert loads and all(load.name and load.waiting for load in loads)
    assert min(load.replies_per_s for load in loads) >= least


def test_a_tight_router_is_reported_and_spared_in_the_next_round(tmp_path):
    drawing = Drawing().sites("core edge#", 1, targets=150).set("edge#", rate=10, burst=5)
    cold = play(drawing, tmp_path / "1")
    [(address, kind, rate, _)] = read_limits(cold.run.map_dir)
    assert kind == LimitKind.TOTAL and rate * Settings().share <= 10
    assert cold.run.network.router_of(address) == drawing.names.index("edge0")
    assert [load.rate for load in cold.run.keeper.identities(0) if load.backed_off] == [rate]
    warm = play(drawing, tmp_path / "2", previous_map=cold.run.map_dir)
    assert warm.score.load.tight_drops.share < 0.02 < cold.score.load.tight_drops.share
    assert len(read_limits(warm.run.map_dir)) == 1


class Follower(traces.Survey):
    """Stays until the others are done, and keeps what it was told."""

    def __init__(self, prober, job, index, random, saved, previous):
        super().__init__(prober, job, index, random, saved, previous)
        self.prober, self.identities = prober, {}
        self.rows = {tuple(row.values()) for row in saved["links"].to_pylist()}

    async def run(self):
        self.rows_at_start = len(self.rows)
        await super().run()
        await self.prober.sleep(30)

    def follow(self, table, rows):
        self.rows.update(rows if table == "links" else ())

    def identify(self, identities):
        self.identities |= identities


@pytest.mark.parametrize("victims", [["shard"], ["keeper"], ["shard", "keeper"]])
def test_every_shard_gets_all_the_others_news_through_takeovers(tmp_path, victims):
    incidents = tuple(Incident(14, Mishap.CRASH, role, 1) for role in victims)
    conditions = Conditions(delay_s=0.01, incidents=incidents)
    run = check(play(hub(5, 8, 60), tmp_path, 3, Follower, conditions=conditions)).run
    saved = {tuple(r.values()) for b in run.batches if "links" in b for r in b["links"].to_pylist()}
    plans = [shard.plan for shard in run.shards]
    assert all(plan.rows | plan._links >= saved for plan in plans)
    assert plans[1].rows_at_start > 0 or victims == ["keeper"]
    moved = [{a: to for a, to in plan.identities.items() if a != to} for plan in plans]
    assert moved[0] and moved[0] == moved[1] == moved[2]


def test_from_eight_shards_on_the_last_only_resolves_aliases(tmp_path):
    shards = check(play(hub(2, 2, 40), tmp_path, 8)).run.shards
    steps = [{name for name in each.status(0).counters if "probes_" in name} for each in shards]
    assert [each - {"probes_gateway"} for each in steps[:7]] == [{"probes_trace"}] * 7
    assert steps[7:] == [{"probes_alias"}]


def test_a_tick_ends_when_its_time_is_up():
    shard, steps = Shard(hub(2, 1, 2).network().job(), 1, 0, 1, 0.0), []

    async def step():
        steps.append(1)

    for _ in range(100):
        shard.prober.tasks.spawn(step())
    shard.tick(0.0, lambda: len(steps) < 10)
    assert 10 <= len(steps) < 10 + STEPS_AT_ONCE and shard.busy
    shard.tick(0.0)
    assert len(steps) == 100 and not shard.busy
