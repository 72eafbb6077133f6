"""Rounds that press on budgets or lose processes, run by the real planner in virtual time."""

from dataclasses import replace

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.job import Budget, Prefix, Settings
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.lab import tiny
from tests.support.scripted import Round, Script


def hub_of_forty(vantages):
    """Every path enters the hub by one of 40 interfaces, and it answers from the one entered."""
    ways_in = [f"v{n} hub" for n in range(vantages) for _ in range(40 // vantages)]
    ways_out = [f"hub b{n} c{n}" for n in range(30)]
    names = " ".join(f"v{n}" for n in range(vantages))
    return Script(*ways_in, *ways_out, vantages=names, prefixes={f"c{n}": 5 for n in range(30)})


@pytest.mark.parametrize(("vantages", "shards"), [(40, 1), (40, 3), (4, 1), (4, 3)])
def test_forty_interfaces_that_answer_no_alias_probe_keep_one_budget(tmp_path, vantages, shards):
    result = hub_of_forty(vantages).run(tmp_path, shards).check_promises()
    answering = {row["responder"] for row in result.rows("hops") if row["responder"]}
    assert sum(result.name(address) == "hub" for address in answering) >= 36
    assert result.tally("hub")["requests"] > 100


def test_a_last_hop_with_many_interfaces_keeps_one_budget(tmp_path):
    ways_in = [f"v{n} a{n} last" for n in range(12)]
    names = " ".join(f"v{n}" for n in range(12))
    result = Script(*ways_in, vantages=names, prefixes={"last": 1500}).run(tmp_path)
    assert result.check_promises().ends() == {("dark", "last", 3)}


@pytest.mark.parametrize("seed", range(4))
def test_a_tight_router_in_mid_path_is_not_called_silent(tmp_path, seed):
    ways_out = [f"tight b{n} c{n}" for n in range(40)]
    prefixes = {f"c{n}": 3 for n in range(40)}
    script = Script("v a tight", *ways_out, vantages="v v", prefixes=prefixes)
    result = script.set("tight", rate=5, burst=2).run(
        tmp_path, job={"settings": Settings(seed=seed)}
    )
    assert result.tally("tight")["drops"] > 0
    assert not [link for link in result.links() if "*" in link]
    assert result.score.false_silent_hops == 0
    assert result.score.targets.last_hops.share == 1


def test_a_tenth_of_the_budget_costs_time_and_nothing_else(tmp_path):
    usual, cut = (
        Round(network, network.job(), tmp_path / str(rate), limit_s=7200).check_promises()
        for rate in (100, 10)
        for network in [tiny(3, prefixes=300, rate=rate)]
    )
    assert cut.run.round_s > 2 * usual.run.round_s
    assert cut.score.targets.last_hops.share == 1
    assert cut.score.links.recall.share > usual.score.links.recall.share - 0.03


def test_status_names_the_router_that_holds_a_round_up(tmp_path):
    script = Script("v a b last", "b other", vantages="v", prefixes={"last": 300, "other": 5})
    script.set("last", rate=10)
    job = {"inventory": (script.listed("last", rate=10),)}
    waited_for = []

    def watch(now, statuses):
        waited_for.extend(load.name for load in statuses[0].hottest if load.waiting)

    script.run(tmp_path, job=job, progress=watch, progress_every_s=2).check_promises()
    assert waited_for.count("last") > len(waited_for) / 2


def test_the_share_limits_how_much_of_a_budget_is_used(tmp_path):
    script = Script("v a b last", vantages="v v", prefixes={"last": 400})
    settings = Settings(budget=Budget(100, 10), share=0.1)
    result = script.run(tmp_path, job={"settings": settings}).check_promises()
    assert result.tally("last")["requests"] / result.run.round_s <= 10
    assert result.tally("last")["peak"] <= 20


def test_nothing_is_sent_to_blocked_targets_or_routers(tmp_path):
    network = tiny(4)
    job, lengths = network.job(), network.prefixes["length"].tolist()
    blocked = [Prefix(network.target(n, 0), lengths[n]) for n in range(0, len(lengths), 3)]
    infrastructure = Prefix(parse("2001:db8::"), 32)
    result = Round(network, replace(job, blocklist=(*blocked, infrastructure)), tmp_path)
    result.check_promises()
    unfinished = {r["prefix"]: r["reason"] for r in result.rows("destinations") if r["reason"]}
    assert unfinished == {network.prefix_text(n): "blocked" for n in range(0, len(lengths), 3)}
    sent = [
        bytes(t) for b in result.run.batches if "hops" in b for t in b["hops"]["target"].to_pylist()
    ]
    assert len(sent) == result.run.counters.probes
    probed = {network.forwarder.locate(target)[0] for target in sent}
    assert probed == {n for n in range(len(lengths)) if n % 3}


@pytest.mark.parametrize("dies_at_s", [0, 6])
def test_a_dead_vantage_does_not_hold_the_round_up(tmp_path, dies_at_s):
    network = tiny(5, agents=4)
    whole = Round(network, network.job(), tmp_path / "whole")
    death = Conditions(incidents=(Incident(dies_at_s, Mishap.CRASH, "agent", 1, 1e6),))
    result = Round(network, network.job(), tmp_path / "short", conditions=death).check_promises()
    assert result.run.round_s < 1.3 * whole.run.round_s + 20
    assert result.score.targets.last_hops.share == 1
    assert {row["status"] for row in result.rows("destinations")} == {"traced"}


def test_a_census_whose_vantage_dies_does_not_flood_the_next_ones_path(tmp_path):
    chain = " ".join(f"r{n}" for n in range(12))
    ways_out = [f"r11 last{n}" for n in range(60)]
    script = Script(
        f"v0 {chain}",
        "v1 r0",
        *ways_out,
        vantages="v0 v1",
        prefixes={f"last{n}": 60 for n in range(60)},
    )
    for victim in 0, 1:
        death = Conditions(incidents=(Incident(14, Mishap.CRASH, "agent", victim, 1e6),))
        result = script.run(tmp_path / str(victim), conditions=death).check_promises()
        assert result.score.targets.last_hops.share == 1
        assert max(result.tally(f"r{n}")["requests"] for n in range(11)) < 1_000


def test_without_any_agent_every_target_is_unfinished_with_a_reason(tmp_path):
    script = Script("v a b", vantages="v", prefixes={"b": 5})
    death = Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 0, 1e6),))
    result = script.run(tmp_path, conditions=death).check_promises()
    assert {row["reason"] for row in result.rows("destinations")} == {"no_vantage"}


@pytest.mark.parametrize("seed", [1, 2])
def test_the_hottest_core_router_and_the_largest_last_hop_may_be_silent(tmp_path, seed):
    network = tiny(seed, prefixes=400, largest_last_hop=0.2, silent_hot_spots=True)
    result = Round(network, network.job(inventory=False), tmp_path).check_promises()
    assert result.score.targets.last_hops.share == 1
    assert any(row["gap"] for row in result.rows("links"))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_prefixes_announced_through_one_provider_get_their_own_paths(tmp_path, seed):
    network = tiny(seed, agents=8, prefixes=600, multihomed=1.0, engineered_origins=1.0)
    result = Round(network, network.job(), tmp_path).check_promises()
    assert result.score.paths.engineered.share > 0.93


def test_interfaces_that_lead_only_to_a_silent_router_keep_one_budget(tmp_path):
    vantages = [f"v{n}" for n in range(12)]
    ways_in, tails = (f"{v} hub" for v in vantages), (f"quiet x{n} y{n}" for n in range(80))
    prefixes = {f"y{n}": 1 for n in range(80)}
    script = Script(*ways_in, "hub quiet", *tails, vantages=" ".join(vantages), prefixes=prefixes)
    script.set("quiet", silent=True).run(tmp_path).check_promises()
