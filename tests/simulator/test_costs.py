"""What a round costs in virtual time, so that no fix doubles it unseen.

Any change redraws the flows, which the slack allows for. `python -m bench.anatomy` shows where a
larger rise comes from. Lower the figures after a gain.
"""

from hopfleet.lab.simulator import simulate
from tests.support.lab import tiny

PINNED = {"probes": 59_500, "hot_load": 1_410, "seconds": 188}
SLACK = {"probes": 1.25, "hot_load": 1.5, "seconds": 1.25}


def test_a_round_costs_no_more_than_it_did(tmp_path):
    network = tiny(agents=6, prefixes=400, routers=150, origins=12, looping=0.1)
    run = simulate(network, network.job(), tmp_path)
    load = run.score.load
    costs = {"probes": load.probes, "hot_load": load.hot_load, "seconds": round(run.round_s)}
    assert run.finished and not load.overruns
    steps = run.manifest.steps.values()
    assert sum(each.probes for each in steps) == run.manifest.probes
    assert load.hot_load / 2 < sum(each.hub_replies for each in steps) <= load.hottest_requests
    assert all(costs[name] <= SLACK[name] * PINNED[name] for name in SLACK), costs
