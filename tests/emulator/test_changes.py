"""A network changes while it runs, and the audit knows each state that it passed through."""

from collections import Counter
from dataclasses import replace
from itertools import takewhile

import numpy as np
import pytest

from hopfleet.core.errors import InputError
from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.audit.history import History
from hopfleet.lab.emulator import SIZES, Change, Counters, Kind, Network, Routers, Transient
from hopfleet.lab.emulator.churn import plan_of
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.support.lab import tiny

NETWORK = tiny(silent=0, per_packet=0, answering=1, unreachable=0, looping=0)
ROUTE = max(NETWORK.movable_classes)  # of a stub, which no vantage reaches as its customer
PREFIX = NETWORK.prefixes["route"].tolist().index(ROUTE)


def paths(network):
    return {
        (vantage, prefix, flow): network.path(vantage, network.target(prefix), flow, flow)
        for vantage in range(len(network.vantages))
        for prefix in range(len(network.prefixes))
        for flow in range(3)
    }


def ask(routers, prefix, at_s, hop_limit=40):
    return routers.probe(0, Method.UDP, routers.network.target(prefix), 1, 1, hop_limit, at_s)


def test_a_link_fails_and_returns(tmp_path):
    routers, [link], before = Routers(NETWORK), NETWORK.busiest_links(1), paths(NETWORK)
    routers.change(Change(Kind.LINK_DOWN, link), 5)
    assert paths(routers.network) == paths(NETWORK.without_link(link)) != before == paths(NETWORK)
    routers.change(Change(Kind.LINK_UP, link), 9)
    assert paths(routers.network) == before
    routers.counters().save(tmp_path / "counters.npz")
    counters = Counters.load(tmp_path / "counters.npz")
    assert counters.changes == (Change(Kind.LINK_DOWN, link, 5), Change(Kind.LINK_UP, link, 9))
    assert counters.failed_links == ()


@pytest.mark.parametrize("quirks", [0, Quirk.CONNECTED])
def test_a_drained_link_is_crossed_only_toward_its_own_subnet(quirks):
    drawing = Drawing(1).link("core A B").sites("B last", 1, 1).reroute("A B", "A X B", 1e6)
    routers = Routers(network := drawing.set("A B", quirks=quirks).network())
    (a, b), edges = drawing.routers("A B"), network.edges
    (edge,) = edges[(edges["near"] == a) & (edges["far"] == b)]

    def way(target):
        return "".join(drawing.names[it.router] for it in routers.network.path(0, target)[3:6])

    routers.change(Change(Kind.METRIC, int(edge["link"]), cost=100), 1)
    assert way(network.target(0)) == "AXB" and not routers.counters().failed_links
    assert way(network.address(edge["ingress"])) == ("AB" if quirks else "AXB")
    routers.change(Change(Kind.LINK_DOWN, int(edge["link"])), 2)
    assert way(network.address(edge["ingress"])) == ("" if quirks else "AXB")


def test_a_class_moves_from_provider_to_provider_and_no_other_does():
    routers, before, domains = Routers(NETWORK), paths(NETWORK), NETWORK.routers["domain"]
    providers = []
    for at_s in 1, 2:
        routers.change(Change(Kind.REROUTED, ROUTE), at_s)
        after = paths(routers.network)
        assert {NETWORK.prefixes["route"][k[1]] for k in after if after[k] != before[k]} == {ROUTE}
        ases = [[*dict.fromkeys(domains[h.router] for h in after[v, PREFIX, 0])] for v in range(3)]
        [provider] = {each[-2] for each in ases}
        before = after
        providers.append(provider)
    assert providers[0] != providers[1]


@pytest.mark.parametrize(
    "network", [NETWORK, Drawing().sites("core a# edge#", 3, fates=[Fate.ANSWERS]).network()]
)
def test_an_origin_is_unreachable_for_a_planned_time(network, tmp_path):
    route, prefixes = int(network.prefixes["route"][0]), range(len(network.prefixes))
    plan = Change(Kind.UNREACHABLE, route, 1000), Change(Kind.REACHABLE, route, 2000)
    replace(network, plan=plan).save(tmp_path)
    routers, asns = Routers(Network.load(tmp_path)), network.job().targets.asn
    dark = [[not ask(routers, k, 7 + at_s + k) for k in prefixes] for at_s in (0, 1000, 2000)]
    assert dark[1] == (asns == asns[0]).tolist() and not any(dark[0] + dark[2])
    assert [change.at_s for change in routers.counters().changes] == [1007, 2007]


@pytest.mark.parametrize("transient", Transient)
def test_a_transient_lasts_until_routing_has_converged(transient):
    drawing = Drawing().sites("core a b edge", fates=[Fate.ANSWERS])
    drawn = drawing.reroute("a b edge", "a p edge", 0).network()
    change = Change(Kind.LINK_DOWN, int(drawn.failures["link"][0]), 10, transient, 20)
    routers = Routers(replace(drawn, failures=drawn.failures[:0], plan=(change,)))

    def trace(at_s):
        answers = [ask(routers, 0, at_s, hop) for hop in (4, 5, 6)]
        return " ".join(
            drawing.names[k.router] + "!" * (k.outcome is Outcome.UNREACHABLE) if k else "*"
            for k in answers
        )

    during = {"loop": "a core a", "no_route": "a a! a!", "black_hole": "a * *"}[transient]
    assert [trace(at_s) for at_s in (0, 11, 29, 31)] == ["a b edge", during, during, "a p edge"]
    assert routers.counters().changed_at_s == (10, 30)


@pytest.mark.parametrize("transient", Transient)
def test_a_link_that_returns_before_routing_has_converged_works_from_then_on(transient):
    drawing = Drawing().sites("core a b edge", fates=[Fate.ANSWERS])
    drawn = drawing.reroute("a b edge", "a p edge", 0).network()
    link = int(drawn.failures["link"][0])
    plan = Change(Kind.LINK_DOWN, link, 10, transient, 20), Change(Kind.LINK_UP, link, 15)
    routers = Routers(replace(drawn, failures=drawn.failures[:0], plan=plan))
    answers = [ask(routers, 0, at_s, 5) for at_s in (0, 16, 31)]
    assert [each and drawing.names[each.router] for each in answers] == ["b"] * 3


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (Change(Kind.REACHABLE, ROUTE), "is reachable"),
        (Change(Kind.REROUTED, 0), "no other provider"),
        (Change(Kind.UNREACHABLE, 10**6), "no class"),
    ],
)
def test_an_impossible_change_is_refused_and_not_logged(change, message):
    routers = Routers(NETWORK)
    with pytest.raises(InputError, match=message):
        routers.change(change, 0)
    assert not routers.counters().changes


def test_churn_has_its_rates_on_the_network_of_plain():
    churn, plain = (Profile.named(name, SIZES["small"]).network(1) for name in ("churn", "plain"))
    assert np.array_equal(churn.edges, plain.edges) and not list(plan_of(plain))
    hours = 1000
    changes = list(takewhile(lambda change: change.at_s < 3600 * hours, plan_of(churn)))
    counts = Counter(change.is_of_link for change in changes)
    classes = len(set(churn.prefixes["route"]))
    assert counts[False] / hours == pytest.approx(0.02 * classes, rel=0.1)
    assert counts[True] / hours == pytest.approx(0.002 * churn.edges["link"].max(), rel=0.1)
    assert np.mean([0 < each.transient_s <= 30 for each in changes]) == pytest.approx(0.2, rel=0.1)


def test_the_audit_knows_every_path_that_a_pair_had_and_for_how_long():
    network = tiny(churn_routes=10, churn_links=1, transients=0, per_packet=0)
    routers, pairs = Routers(network), [(prefix % 3, prefix) for prefix in range(0, 120, 5)]
    seen = {pair: Counter() for pair in pairs}

    def path(network, vantage, prefix):
        return tuple(network.path(vantage, network.target(prefix)))

    for at_s in range(600):
        ask(routers, 0, at_s)
        for pair in pairs:
            seen[pair][path(routers.network, *pair)] += 1
    history = History(network, routers.counters())
    assert sum(len(each) > 1 for each in seen.values()) > len(pairs) / 2
    for pair in pairs:
        known = Counter()
        for state, lasted_s in history.spells(*pair):
            known[path(state.network, *pair)] += lasted_s
        assert all(abs(known[each] - seen[pair][each]) < 5 for each in {*known, *seen[pair]})
