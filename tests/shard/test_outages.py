"""Rounds that most agents leave for a while, in virtual time."""

import math
from dataclasses import replace

import pytest

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.coordinator.rounds.status import awaiting
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.shard.shard import Shard
from tests.support.lab import tiny
from tests.support.scripted import Round

AGENTS = 4


@pytest.fixture(scope="module")
def network():
    return tiny(3, agents=AGENTS, prefixes=120)


@pytest.fixture(scope="module")
def whole(network, tmp_path_factory):
    return Round(network, network.job(), tmp_path_factory.mktemp("whole"))


@pytest.mark.parametrize(
    ("away", "share", "lasts_s", "is_taken_over"),
    [(4, 0.1, 300, False), (4, 0.5, 25, False), (3, 0.5, 300, False), (4, 0.5, 700, True)],
)
def test_every_step_waits_while_most_agents_are_away(
    tmp_path, network, whole, away, share, lasts_s, is_taken_over
):
    at_s = share * whole.run.round_s
    incidents = [Incident(at_s, Mishap.CRASH, "agent", n, lasts_s + n) for n in range(away)]
    incidents += [Incident(at_s + 20, Mishap.CRASH, "shard")] * is_taken_over
    conditions = Conditions(incidents=tuple(incidents))
    result = Round(network, network.job(), tmp_path, conditions=conditions).check_promises()
    assert result.run.round_s > at_s + lasts_s
    assert not result.run.manifest.partial
    assert result.score.targets.last_hops.share == 1
    assert result.score.links.recall.share > whole.score.links.recall.share - 0.02
    assert result.score.paths.accuracy.share > whole.score.paths.accuracy.share - 0.05


def test_an_agent_that_returns_after_one_shard_has_finished_gets_all_its_paths(tmp_path):
    drawing = Drawing().sites("core agg# edge#", 1, targets=40, fates=[Fate.ANSWERS])
    network = drawing.sites("core agg# edge#", 1, targets=3_000, fates=[Fate.DARK]).network()
    job, done_at = network.job(settings=Settings(shards=2)), []
    away = Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 2, 150),))

    def watch(now, statuses):
        done_at.extend([now] * any(each.progress == 1 for each in statuses))

    result = Round(network, job, tmp_path, drawing.names, conditions=away, progress=watch)
    assert done_at[0] < 150 < result.run.round_s - 20
    assert [result.path(2, 40 * n) for n in (0, 1)] == [
        f"gw2 up2 core agg{n} edge{n}" for n in (0, 1)
    ]


@pytest.mark.parametrize("at_s", range(2, 42, 4))
@pytest.mark.parametrize("vantages", [{0}, {0, 1, 2}])
def test_an_outage_beyond_the_vantages_own_routers_is_waited_out(
    tmp_path, monkeypatch, vantages, at_s
):
    drawing, draft = Drawing().sites("core a#|b# agg# edge#", 8, targets=6), Routers.draft

    def cut(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        is_cut = vantage in vantages and 0 <= sent_s - self._began_s - at_s < 15
        return None if is_cut and hop_limit > 3 else answer

    monkeypatch.setattr(Routers, "draft", cut)
    network = drawing.network()
    score = Round(network, network.job(), tmp_path, drawing.names).check_promises().score
    assert score.targets.last_hops.share == score.paths.accuracy.share == 1
    assert score.links.recall.share == 1


def test_a_pause_does_not_count_as_waiting_for_agents():
    job = Drawing().sites("core edge").network().job()
    shard, keeper = Shard(job, 1, 0, 1, 0.0), Keeper(job, 1, 0.0, [], None)

    def run(start, stop, authority_until):
        for now in range(start, stop):
            keeper.tick(now)
            shard.tick(now)
            if booking := shard.booking(now, authority_until):
                shard.lease(keeper.book(booking, now, authority_until), now, authority_until)
            shard.follow(keeper.exchange(shard.report(now), now), now)
        return shard.status(stop).targets_done

    assert run(0, 1_000, authority_until=0) == 0
    assert run(1_000, 1_200, math.inf) == 0
    assert run(1_200, 1_600, math.inf) == len(job.targets)


@pytest.mark.parametrize("at_s", [0, 0.1, 1.5])
def test_a_round_waits_for_most_of_the_last_maps_agents(tmp_path, network, whole, at_s):
    incidents = tuple(Incident(at_s, Mishap.CRASH, "agent", n, 200) for n in (1, 2, 3))
    told = {}
    result = Round(
        network,
        network.job(),
        tmp_path,
        previous_map=whole.run.map_dir,
        conditions=Conditions(incidents=incidents),
        progress=lambda now, statuses: told.update({round(now): awaiting(statuses)}),
    )
    assert not result.check_promises().run.manifest.partial
    assert "v001 and 2 more" in told[100] and not told[max(told)]


@pytest.mark.parametrize(("away", "departed"), [((2, 3), ()), ((1, 2, 3), (2, 3))])
def test_not_for_half_of_them_or_for_removed_ones(tmp_path, network, whole, away, departed):
    conditions = Conditions(
        incidents=tuple(Incident(0, Mishap.CRASH, "agent", n, 1e6) for n in away)
    )
    job = replace(network.job(), departed=departed)
    result = Round(network, job, tmp_path, previous_map=whole.run.map_dir, conditions=conditions)
    assert result.run.finished
