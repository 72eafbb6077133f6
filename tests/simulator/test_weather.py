"""Rounds end by themselves, with nothing false, under troubles that never end."""

from functools import cache

import numpy as np
import pytest

from hopfleet.lab.emulator.truth import Flows
from tests.support import weather
from tests.support.known import known_issue
from tests.support.lab import tiny
from tests.support.scripted import Round

SEEDS = 11, 12
TIMES, TRACED = 4, 0.99  # a calm round's time; of the targets whose routes held still
# What holds even where those are missed. Of 300 paths, some mix the states of a flapping route.
TODAYS_TIMES, TODAYS_TRACED, TODAYS_MIXED = 20, 0.98, 18
SLOW = known_issue("Slow rounds in bad weather")


def held_still(network):
    """By prefix, whether no change of the plan touches its origin or any vantage's way to it."""
    links = {change.subject for change in network.plan if change.is_of_link}
    origins = [change.subject for change in network.plan if not change.is_of_link]
    classes = [each for origin in set(origins) for each in network.classes_of_origin(origin)]
    flows, link_of = Flows(network), network.edges["link"]

    def is_touched(prefix):
        ways = (flows.layers(vantage, prefix) for vantage in range(len(network.vantages)))
        return any(link_of[step.edge] in links for way in ways for hop in way for step in hop)

    touched = [is_touched(prefix) for prefix in range(len(network.prefixes))]
    return ~np.isin(network.prefixes["route"], classes) & ~np.array(touched)


@pytest.fixture(scope="module")
def play(tmp_path_factory):
    @cache
    def play(trouble, seed, limit_s=1800):
        network, conditions = trouble(tiny(seed, agents=6, prefixes=250, origins=12))
        out = tmp_path_factory.mktemp("map")
        return Round(network, network.job(), out, limit_s=limit_s, conditions=conditions)

    return play


def traced_share(result):
    """Of the targets whose routes held still, in a round that has ended with no false fact."""
    score = result.check_promises().score
    assert score.paths.false_measured == score.paths.false_placed == 0
    assert score.paths.mixed <= TODAYS_MIXED * bool(result.run.network.plan)
    assert score.links.unseen == 0 and score.aliases.precision.share == 1
    is_traced = np.array([row["status"] == "traced" for row in result.rows("destinations")])
    return is_traced[held_still(result.run.network)].mean()


@pytest.mark.longest
@pytest.mark.parametrize(
    "trouble",
    [
        weather.loss,
        weather.flapping_agents,
        pytest.param(weather.killed_shards, marks=SLOW),
        weather.lossy_links,
        pytest.param(weather.flapping_routes, marks=SLOW),
    ],
)
def test_a_round_ends_within_four_times_a_calm_ones_time(play, trouble):
    times, shares, mixed = [], [], 0
    for seed in SEEDS:
        calm_s = play(weather.calm, seed).run.round_s
        result = play(trouble, seed, limit_s=TODAYS_TIMES * calm_s)
        try:
            shares.append(traced_share(result))
            assert shares[-1] >= TODAYS_TRACED
        except AssertionError as error:  # only the last line may fail as expected
            pytest.fail(f"seed {seed}: {error}")
        mixed += result.score.paths.mixed
        times.append(result.run.round_s / calm_s)
    print(f"{trouble.__name__}: {np.round(times, 1)} times as long, {np.round(shares, 3)} traced")
    assert max(times) <= TIMES and min(shares) >= TRACED and not mixed
