"""The simulator itself, under a planner whose every probe can be accounted for."""

from collections import defaultdict
from functools import partial

import pyarrow as pa
import pytest

from hopfleet.core.job import Settings
from hopfleet.core.probes import MAX_DOUBT_S, SLOT_WIDTH_S
from hopfleet.lab.emulator import SIZES, Routers, generate
from hopfleet.lab.simulator import Conditions, Incident, Mishap, random_conditions, simulate
from hopfleet.lab.simulator.world import World
from tests.support.sweep import HOPS, IdleKeeper, SweepShard

PREFIXES, SHARDS = 120, 2


@pytest.fixture(scope="module")
def network():
    return generate(SIZES["small"].changed(["agents=4", f"prefixes={PREFIXES}"]), 1)


@pytest.fixture
def sweep(network, tmp_path_factory):
    def run(make_shard=SweepShard, **options):
        job, out = network.job(settings=Settings(shards=SHARDS)), tmp_path_factory.mktemp("map")
        options = {"limit_s": 600} | options
        return simulate(network, job, out, make_shard=make_shard, make_keeper=IdleKeeper, **options)

    return run


def hops(run):
    return pa.concat_tables(batch["hops"] for batch in run.batches).to_pylist()


def test_a_quiet_round_sends_each_probe_once(sweep):
    run = sweep()
    assert run.counters.probes == run.manifest.probes == PREFIXES * len(HOPS)
    assert run.round_s == pytest.approx(PREFIXES * len(HOPS) / SHARDS / 40, abs=1.5)
    assert (run.finished, run.failovers) == (True, 0)


def test_a_seed_replays_a_run(sweep):
    conditions = random_conditions(3, agents=4, shards=SHARDS, during_s=15, mean_gap_s=2)
    first, again, other = (sweep(seed=seed, conditions=conditions) for seed in (1, 1, 2))
    assert hops(first) == hops(again) != hops(other)


def test_a_round_past_its_limit_is_cancelled(sweep):
    run = sweep(limit_s=3)
    assert (run.finished, run.manifest.cancelled) == (False, True)


@pytest.mark.parametrize("seed", range(20))
def test_under_faults_nothing_is_lost_and_no_probe_leaves_late(sweep, monkeypatch, seed):
    slots, sends, send = defaultdict(list), [], Routers.probe

    class Watched(SweepShard):
        def booking(self, now, authority_until):
            super().booking(now, authority_until)
            self.until = authority_until

        def receive(self, ask, send, now):
            def note(grant):
                ahead_s = world.now - grant.clock
                for probe in grant.probes:
                    times = probe.slot + ahead_s, self.until + ahead_s
                    slots[probe.target, probe.hop_limit].append(times)
                send(grant)

            super().receive(ask, note, now)

    def probe(routers, vantage, method, target, label, ports, hop_limit, sent_s):
        sends.append((target, hop_limit, sent_s))
        return send(routers, vantage, method, target, label, ports, hop_limit, sent_s)

    conditions = random_conditions(seed, agents=4, shards=SHARDS, during_s=15, mean_gap_s=1.5)
    world = World(seed, conditions)
    monkeypatch.setattr("hopfleet.lab.simulator.run.World", lambda *_: world)
    monkeypatch.setattr(Routers, "probe", probe)
    run = sweep(Watched, conditions=conditions)

    assert (run.finished, run.lost_results) == (True, 0)
    assert len({(hop["target"], hop["hop_limit"]) for hop in hops(run)}) == PREFIXES * len(HOPS)
    assert len(sends) == run.counters.probes
    latest_s = SLOT_WIDTH_S + 2e-3 + 3 * conditions.jitter_s  # jitter alone makes the ways differ
    for target, hop_limit, sent_s in sends:  # each uses up a slot, within its owner's authority
        own = slots[target, hop_limit]
        fits = (s for s in own if -MAX_DOUBT_S / 2 <= sent_s - s[0] <= latest_s and sent_s < s[1])
        own.remove(next(fits))


@pytest.mark.parametrize("mishap", Mishap)
@pytest.mark.parametrize("role", ["shard", "keeper"])
def test_a_lost_holder_is_replaced_after_its_term(sweep, role, mishap):
    run = sweep(conditions=Conditions(incidents=(Incident(3.0, mishap, role, 0, 20.0),)))
    # A deaf holder's renewals still arrive, so it keeps the post, though without authority.
    assert (run.finished, run.failovers) == (True, mishap is not Mishap.DEAF)


def test_results_confirmed_before_they_are_saved_are_found_out(sweep):
    class Hasty(SweepShard):
        def receive(self, ask, send, now):
            super().receive(ask, send, now)
            self.lease_issuer.cut()
            self.lease_issuer.mark_saved()

    crash = Conditions(incidents=(Incident(3.0, Mishap.CRASH, "shard"),))
    assert sweep(partial(Hasty, rate=150), conditions=crash).lost_results > 0
