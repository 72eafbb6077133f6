"""A router that passes for many is held to one account once its pieces lose replies together."""

from dataclasses import replace

import pytest
from msgspec import structs

from hopfleet.budget.routers import Routers
from hopfleet.core.findings import SHARED_LIMIT
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Fragments, PortReply
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.limits import read_limits
from tests.budget.test_guesses import all_fast, keeper_of_a_large_network
from tests.budget.test_hubs import scattered
from tests.budget.test_overruns import tally
from tests.budget.test_vicinities import hub
from tests.support.known import known_issue
from tests.support.lab import tiny
from tests.support.weather import flapping_routes


def behind_chains():
    drawing = Drawing(12, seed=1)
    for site in range(80):
        chain = " ".join(["core", *(f"c#x{hop}" for hop in range(1 + site % 5)), "hub"])
        drawing.sites(chain, targets=25, fates=[Fate.DARK, Fate.UNREACHABLE, Fate.LOOP])
    all_fast(drawing).set("hub", inventory=False, rate=100, burst=10, fragments=Fragments.NONE)
    return drawing, (network := scattered(drawing.network())), network.job()


def tight_and_half_listed():
    network = scattered(
        (drawing := hub(rate=20, echoes=False, port_reply=PortReply.NONE)).network()
    )
    inventory = tuple(
        structs.replace(it, addresses=it.addresses[:1]) if it.budget.rate == 20 else it
        for it in network.job().inventory
    )
    return drawing, network, replace(network.job(), inventory=inventory)


def is_cured(tmp_path, draw, seed, within_s=60):
    """Whether its drops end in time, and the next round spares it."""
    drawing, network, job = draw()
    job, out = replace(job, settings=Settings(seed=seed)), tmp_path / str(seed)
    options = {"make_keeper": keeper_of_a_large_network}
    first = simulate(network, job, out / "first", limit_s=within_s + 30, **options)
    overruns_s = first.counters.overrun_times["at_s"] - first.counters.began_s
    if (overruns_s > within_s).sum() >= 0.1 * len(overruns_s):  # pieces that it has yet to find
        return False
    shared = [row[0] for row in read_limits(first.map_dir) if row[1] == SHARED_LIMIT]
    if {network.router_of(each) for each in shared} != set(drawing.routers("hub")):
        return False
    second = simulate(network, job, out / "second", first.map_dir, limit_s=30, **options)
    asked = tally(drawing, second, "hub")
    return asked["requests"] > 100 and asked["drops"] <= 0.01 * asked["requests"]


@pytest.mark.parametrize("draw", [behind_chains, tight_and_half_listed])
def test_its_drops_end_and_the_next_round_spares_it(tmp_path, draw):
    assert is_cured(tmp_path, draw, seed=1, within_s=45)


@known_issue("A tight router that is half listed")
def test_so_they_do_in_every_round_at_a_tight_one_that_is_half_listed(tmp_path):
    """In some, its pieces get limits of their own before a pool is tested."""
    assert all(is_cured(tmp_path, tight_and_half_listed, seed) for seed in range(1, 11))


def test_a_calm_round_tests_no_pool(tmp_path, monkeypatch):
    pooled = []
    monkeypatch.setattr(Routers, "pool", lambda _, pools: pooled.extend(pools))
    network = tiny(3, agents=6, prefixes=100)
    simulate(network, network.job(), tmp_path, limit_s=40)
    assert not pooled


def test_loss_pools_nothing(tmp_path):
    network = Drawing(4, loss=0.15).sites("core agg# edge#", 30, targets=3).network()
    assert not read_limits(simulate(network, network.job(), tmp_path, limit_s=120).map_dir)


def test_nor_do_routes_that_come_and_go(tmp_path):
    network, conditions = flapping_routes(tiny(13, agents=6, prefixes=250, origins=12))
    run = simulate(network, network.job(), tmp_path, conditions=conditions, limit_s=200)
    assert not read_limits(run.map_dir)
