"""Blocks go to whichever shard has room, and each is traced by exactly one."""

from collections import defaultdict

import pyarrow.compute as pc
import pytest

from hopfleet.core.job import Settings
from hopfleet.lab.simulator.faults import Conditions, Incident, Mishap, random_conditions
from hopfleet.planner import constants
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.notebook import gather
from hopfleet.planner.survey import Survey
from tests.support.lab import tiny
from tests.support.scripted import Round

SHARDS = 3
TREES_STEPS = ["span", "graft", "member", "search"]


@pytest.fixture
def moved(tmp_path, monkeypatch):
    """Runs a round with two blocks open in a shard. Returns how many prefixes each has lost."""
    network = tiny(4, prefixes=90, origins=24, routers=120, agents=3)
    job = network.job(settings=Settings(shards=SHARDS))
    monkeypatch.setattr(constants, "PAIRS_AT_ONCE", 2 * len(job.vantages))
    monkeypatch.setattr(constants, "LARGEST_SAMPLE", 2)

    def run(conditions):
        result = Round(network, job, tmp_path, conditions=conditions)
        assert result.run.finished
        assert result.run.manifest.traced == len(job.targets)
        found, tracers = gather(result.run.batches), defaultdict(set)
        assert len(found["members"]["prefix"].unique()) == len(job.targets)
        # The census also asks a few of others' prefixes, to learn about its vantages.
        for row in found["hops"].filter(pc.field("step").isin(TREES_STEPS)).to_pylist():
            tracers[row["prefix"]].add(row["id"] >> 34 & 255)
        assert set(map(len, tracers.values())) == {1}
        return [
            sum(
                bool(tracers[prefix] - {shard})
                for block in blocks_of(job, shard)
                for prefix in block
            )
            for shard in range(SHARDS)
        ]

    return run


def test_a_shard_that_falls_behind_hands_its_blocks_over(moved):
    crashes = [Incident(at_s, Mishap.CRASH, "shard", 1) for at_s in range(5, 250, 5)]
    assert moved(Conditions(incidents=tuple(crashes)))[1] >= 4


@pytest.mark.parametrize("seed", range(3))
def test_no_block_is_lost_or_traced_twice_among_faults(moved, seed):
    assert any(moved(random_conditions(seed, 3, SHARDS, during_s=400, mean_gap_s=8)))


def test_a_shard_outdates_and_retraces_only_its_own_prefixes(moved, monkeypatch):
    let_go = Survey._let_go

    def outdate_too(survey, block):
        let_go(survey, block)
        survey._prober.tasks.after(survey._prober.sleep(1), survey._outdate, block, 1 << 62)

    monkeypatch.setattr(Survey, "_let_go", outdate_too)
    assert any(moved(Conditions()))
