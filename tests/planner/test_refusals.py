"""Refusals that come late, that some vantages cannot hear, or that only one vantage meets."""

from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from hopfleet.core.job import Settings
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.queries.bulk import path_table
from hopfleet.maps.reader import Map
from tests.support.scripted import Round

CHAIN = "core agg# edge#"
CALM_S = 100  # that these networks take without their trouble


def play(drawing, out, job=None, **options):
    network = drawing.network()
    job = replace(network.job(), **job or {})
    result = Round(network, job, out, drawing.names, seed=network.seed, **options)
    assert result.run.finished and not result.run.lost_results
    return result


def endings(result):
    return Counter(row["ending"] for row in result.rows("destinations"))


def troubles(result):
    return result.run.shards[0].status(0.0).troubles


def details(result, vantage):
    map_ = Map(result.run.map_dir)
    name = map_.vantages[vantage].name
    return [detailed_route(map_, name, row["prefix"]) for row in result.rows("destinations")]


@pytest.fixture
def tamper(monkeypatch):
    """Takes what makes of an answer the one that its vantage gets. That also gets the vantage, the
    site and number of the target, and a call that sends the probe with any hop limit, `now`."""
    probe = Routers.probe

    def install(change):
        def tampered(self, vantage, method, target, label, ports, hop_limit, now):
            def send(hop_limit):
                return probe(self, vantage, method, target, label, ports, hop_limit, now)

            place = (target[3] - 1, target[5]) if target[0] == 0x3F else (-1, -1)
            send.now = now
            return change(vantage, *place, hop_limit, send)

        monkeypatch.setattr(Routers, "probe", tampered)

    return install


def refusal(send, hop_limit, at, code):
    """By the router at that hop."""
    if answer := send(at):
        answer.outcome, answer.code = Outcome.UNREACHABLE, code
        answer.quoted_hop_limit = hop_limit - at + 1
    return answer


@pytest.mark.parametrize("seconds", [7, 18, 30])
def test_a_refusal_becomes_the_ending_however_late(tmp_path, seconds):
    fates = Fate.LATE_UNREACHABLE, Fate.DARK
    drawing = Drawing(seed=seconds).sites(CHAIN, 3, 4, fates).set("edge#", discovery_s=seconds)
    result = play(drawing, tmp_path)
    assert endings(result) == {"unreachable": 6, "dark": 6}
    assert result.score.targets.last_hops.share == 1


@pytest.mark.parametrize("at_s", [15, 35])
def test_a_successor_waits_for_late_refusals_too(tmp_path, at_s):
    drawing = Drawing().sites(CHAIN, 2, 3, [Fate.LATE_UNREACHABLE]).set("edge#", discovery_s=18)
    crash = Conditions(incidents=(Incident(at_s, Mishap.CRASH, "shard", 0),))
    assert endings(play(drawing, tmp_path, conditions=crash)) == {"unreachable": 6}


@pytest.mark.parametrize("seconds", [3, 18])
def test_late_refusers_with_tight_limits_end_in_minutes(tmp_path, seconds):
    drawing = Drawing().sites(CHAIN, 3, 6, [Fate.LATE_UNREACHABLE])
    result = play(drawing.set("edge#", discovery_s=seconds, rate=1, burst=10), tmp_path)
    assert endings(result) == {"unreachable": 18}
    assert result.run.round_s < 480


def test_late_refusers_with_a_limit_on_unreachables_end_in_minutes(tmp_path):
    drawing = Drawing().sites(CHAIN, 3, 10, [Fate.LATE_UNREACHABLE])
    result = play(drawing.set("edge#", unreachable_rate=1), tmp_path)
    assert endings(result) == {"unreachable": 30}
    assert result.run.round_s < 400


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("protocol", "is_dropped"),
    [
        ("udp", lambda it: it.outcome is Outcome.UNREACHABLE),
        ("udp", lambda it: it.outcome is Outcome.UNREACHABLE and it.code != PORT_UNREACHABLE),
        ("icmp", lambda it: it.outcome is Outcome.REACHED),
    ],
    ids=["all_unreachables", "routers_unreachables", "echo_replies"],
)
def test_a_deaf_vantage_makes_no_target_dark(tmp_path, tamper, protocol, is_dropped, seed):
    def filtered(vantage, _site, _n, hop_limit, send):
        answer = send(hop_limit)
        return None if answer and vantage < 2 and is_dropped(answer) else answer

    tamper(filtered)
    drawing = Drawing(seed=seed).sites(CHAIN, 2, 6, [Fate.UNREACHABLE, Fate.DARK])
    drawing.sites(CHAIN, 2, 6, [Fate.ANSWERS, Fate.DARK])
    result = play(drawing, tmp_path, {"settings": Settings(protocol=protocol, seed=seed)})
    assert endings(result) == {"unreachable": 6, "reached": 6, "dark": 12}
    assert result.run.round_s < 3 * CALM_S
    named = troubles(result)
    assert named and named.keys() <= {each.name for each in result.run.job.vantages[:2]}
    assert all("does not hear" in why for why in named.values())


@pytest.mark.parametrize("seed", range(2))
def test_one_vantage_that_hears_is_enough(tmp_path, tamper, seed):
    def filtered(vantage, _site, _n, hop_limit, send):
        answer = send(hop_limit)
        return None if answer and vantage and answer.outcome is Outcome.UNREACHABLE else answer

    tamper(filtered)
    drawing = Drawing(10, seed=seed).sites(CHAIN, 3, 6, [Fate.UNREACHABLE, Fate.ANSWERS])
    assert endings(play(drawing, tmp_path, {"settings": Settings(seed=seed)})) == {
        "unreachable": 9,
        "reached": 9,
    }


def test_no_vantage_is_called_deaf_where_nothing_answers(tmp_path):
    result = play(Drawing().sites(CHAIN, 3, 4, [Fate.DARK]), tmp_path)
    assert endings(result) == {"dark": 12} and not troubles(result)


@pytest.mark.parametrize(
    ("at", "code", "path"),
    [(1, 0, "gw0"), (2, 0, "gw0 up0"), (3, 1, "gw0 up0 core"), (4, 6, "gw0 up0 core agg0")],
)
def test_a_vantages_path_ends_at_the_router_that_refuses_it(tmp_path, tamper, at, code, path):
    def unrouted(vantage, site, _n, hop_limit, send):
        is_refused = vantage == 0 and site in (0, 1) and hop_limit >= at + bool(code)
        return refusal(send, hop_limit, at, code) if is_refused else send(hop_limit)

    tamper(unrouted)
    result = play(Drawing(seed=at).sites(CHAIN, 4, 12), tmp_path, {"watched": ((0, 3),)})
    assert {result.path(0, prefix) for prefix in range(12)} == {path}
    assert result.path(1, 0) == "gw1 up1 core agg0 edge0"
    assert result.path(0, 24) == "gw0 up0 core agg2 edge2"
    own = details(result, 0)
    assert {(it.ending, it.code, it.basis) for it in own[:24]} == {("unreachable", code, None)}
    assert not any(it.asn in it.as_path for it in own[12:24])  # the routers are in the first
    assert all(it.basis and it.as_path[-1] == it.asn for it in own[24:] + details(result, 1))
    table = path_table(Map(result.run.map_dir), Pairs(np.zeros(48, int), np.arange(48)))
    assert table["as_path"].to_pylist() == [it.as_path for it in own]
    assert {row["basis"] for row in result.rows("destinations")} == {"quoted", "agreed"}
    assert not result.run.manifest.partial
    assert list(troubles(result)) == [result.run.job.vantages[0].name]


def test_only_the_prefixes_that_a_vantage_lacks_are_cut_short(tmp_path, tamper):
    def unrouted(vantage, site, n, hop_limit, send):
        is_refused = vantage == 0 and site == 0 and n % 3 and hop_limit >= 2
        return refusal(send, hop_limit, 2, 0) if is_refused else send(hop_limit)

    tamper(unrouted)
    result = play(Drawing().sites(CHAIN, 3, 24), tmp_path)
    assert [n for n in range(72) if result.path(0, n) == "gw0 up0"] == [
        n for n in range(24) if n % 3
    ]


@pytest.mark.parametrize(("at", "code", "share"), [(1, 3, 0.03), (2, 0, 0.1), (1, 4, 0.03)])
def test_random_refusals_near_a_vantage_change_nothing(tmp_path, tamper, at, code, share):
    dice = Random(at)

    def fitful(vantage, _site, _n, hop_limit, send):
        is_refused = vantage == 0 and hop_limit > at and dice.random() < share
        return refusal(send, hop_limit, at, code) if is_refused else send(hop_limit)

    tamper(fitful)
    result = play(Drawing(seed=code).sites(CHAIN, 3, 6), tmp_path)
    assert result.run.round_s < 1.5 * CALM_S
    assert result.score.links.recall.share == result.score.paths.accuracy.share == 1
    assert {it.ending for it in details(result, 0)} == {"reached", "dark"}
    [why] = troubles(result).values()
    assert "at random" in why


def test_a_provider_whose_routes_come_and_go_costs_no_target(tmp_path, tamper):
    def flapping(vantage, site, _n, hop_limit, send):
        is_refused = vantage == 0 and site in (0, 1) and hop_limit >= 2 and send.now % 90 < 30
        return refusal(send, hop_limit, 2, 0) if is_refused else send(hop_limit)

    tamper(flapping)
    result = play(Drawing().sites(CHAIN, 3, 6), tmp_path)
    assert result.run.round_s < 4 * CALM_S
    assert result.score.targets.last_hops.share == result.score.paths.accuracy.share == 1
    assert {it.ending for it in details(result, 0)} == {"reached", "dark"}
