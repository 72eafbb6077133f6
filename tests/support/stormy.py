"""The real planner's round on a tiny network, with an incident every few seconds."""

from hopfleet.core.job import Settings
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.simulator import random_conditions, simulate

TINY = SIZES["small"].changed(
    ["agents=4", "prefixes=100", "routers=100", "core_routers=9", "transits=4", "origins=10"]
)


def stormy_round(seed, out_dir):
    network, shards = generate(TINY, seed), 1 + seed % 3
    job = network.job(inventory=seed % 2 == 0, settings=Settings(shards=shards, seed=seed))
    conditions = random_conditions(seed, TINY.agents, shards, during_s=40, mean_gap_s=3)
    return simulate(network, job, out_dir, seed=seed, conditions=conditions, limit_s=1800)


def broken_promises(run):
    score = audit(run.network, run.map_dir, run.counters, pairs=200)
    kept = {
        "the round did not end": run.finished,
        "saved results were lost": run.lost_results == 0,
        f"overruns: {score.examples.get('overruns')}": score.load.overruns == 0,
        "targets are missing": score.targets.accounted.share == 1,
        "targets are unfinished": run.manifest.traced == run.manifest.targets,
        "false links": score.links.false == 0,
        "false silent hops": score.false_silent_hops == 0,
    }
    return [promise for promise, held in kept.items() if not held]
