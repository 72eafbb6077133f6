"""A network whose routers are all listed with a burst of 3."""

from dataclasses import replace

from hopfleet.core.job import Budget, Router, Settings
from hopfleet.lab.simulator import simulate
from tests.support.lab import tiny


def test_the_whole_fleet_is_not_held_to_the_slots_of_a_few(tmp_path):
    network = tiny(1, burst=3, agents=8)
    owners = filter(None, map(network.addresses_of, range(len(network.routers))))
    inventory = tuple(Router(f"r{n}", tuple(it), Budget(100, 3)) for n, it in enumerate(owners))
    job = replace(network.job(), inventory=inventory, settings=Settings())
    tallies = simulate(network, job, tmp_path, limit_s=60).counters.tallies
    assert tallies["requests"].sum() > 60 * 50
    assert not tallies["drops"].any()
