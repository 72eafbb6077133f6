"""Ends that a short look, or one vantage's view, would get wrong."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.job import Settings
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter, PortReply, Quirk
from tests.support.census import Count
from tests.support.scripted import Round

SEEDS = range(3)


def count_as_one_origin(drawing, seed, **options):
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    return Count(network, seed=seed, **options)


def play(drawing, out, **options):
    network = drawing.network()
    return Round(network, network.job(), out, drawing.names, **options)


def few_go_on(gap, fate, **options):
    silent = " ".join(f"s{n}" for n in range(gap))
    drawing = Drawing(**options).sites("core agg edge", targets=200, fates=[Fate.DARK])
    drawing.sites(f"core agg edge {silent} far", targets=2, fates=[fate])
    return drawing.set("s#", silent=True)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("gap", [2, 8])
@pytest.mark.parametrize("fate", [Fate.DARK, Fate.ANSWERS, Fate.LATE_UNREACHABLE, Fate.LOOP])
def test_a_few_prefixes_go_on_behind_silent_routers(fate, gap, seed):
    count = count_as_one_origin(few_go_on(gap, fate), seed)
    assert not count.wrong() and not count.unfinished()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_lost_reply_does_not_hide_the_few_that_go_on(seed):
    drawing = Drawing(seed=seed, loss=0.03).sites("core edge", targets=100, fates=[Fate.DARK])
    for _ in range(40):
        drawing.sites("core edge s# s#0# far#", targets=1, fates=[Fate.DARK])
    count = count_as_one_origin(drawing.set("s#", silent=True), seed)
    assert not count.wrong() and not count.unfinished()


def test_the_last_maps_end_is_no_reason_to_stop(tmp_path):
    def drawing(chain):
        return Drawing().sites(chain, targets=24, fates=[Fate.DARK]).link("edge s far")

    first = play(drawing("core edge").set("s", silent=True), tmp_path / "1")
    assert first.ends() == {("dark", "edge", 4)}
    grown = drawing("core edge s far").set("s", silent=True)
    second = play(grown, tmp_path / "2", previous_map=first.run.map_dir)
    assert second.ends() == {("dark", "far", 6)}


def test_a_host_behind_silent_routers_is_reached():
    drawing = Drawing().sites("core edge s0 s1 s2 s3 s4", targets=20, fates=[Fate.ANSWERS])
    count = Count(drawing.set("s#", silent=True).network())
    assert {(end.ending, end.hop) for end in count.ends.values()} == {(Ending.REACHED, 4)}


@pytest.mark.parametrize("targets", [8, 300])
def test_a_late_refusal_is_waited_for(targets):
    fates = [Fate.DARK, Fate.LATE_UNREACHABLE]
    count = Count(Drawing().sites("core agg# edge#", 2, targets, fates).network())
    endings = [end.ending for _, end in sorted(count.ends.items())]
    assert endings == [Ending.DARK, Ending.UNREACHABLE] * targets


def one_is_stopped(vantages, filters, sites):
    """Each site's provider on the side of vantage 0 drops all that is sent there."""
    drawing = Drawing(vantages, access="gw# up# core#")
    for site in range(sites):
        for n in range(vantages):
            drawing.link(f"core{n} in{n}x{site} pe{n}x{site} border{n}x{site} edge{site}")
        drawing.sites(f"border0x{site} edge{site}", targets=6, fates=[Fate.DARK])
    return drawing.set("pe0x#", filters=filters)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("vantages", [2, 4])
@pytest.mark.parametrize("filters", [Filter.DROPS_PROBES, Filter.DROPS_PROBES | Filter.REJECTS])
def test_an_end_that_other_vantages_get_past_is_no_end(filters, vantages, seed):
    count = Count(one_is_stopped(vantages, filters, sites=12).network(), seed=seed)
    assert not count.wrong() and not count.unfinished()


def with_withdrawn_prefixes():
    """Vantage n is refused at its router n + 2, which all its paths pass."""
    drawing = Drawing(4, access="gw# r#")
    for n in range(4):
        drawing.link(" ".join([f"r{n}", *(f"r{n}x{k}" for k in range(n)), "core"]))
    return drawing.sites("core a# b# c# d# e# f# edge#", 16, targets=12)


def test_withdrawn_prefixes_cost_no_vantage_its_paths(tmp_path, monkeypatch):
    drawing = with_withdrawn_prefixes()
    network = drawing.network()
    withdrawn = {network.target(prefix, 0)[:6] for prefix in range(0, 16 * 12, 12)}
    draft = Routers.draft

    def refuse(self, vantage, method, target, label, ports, hop_limit, sent_s):
        is_refused = target[:6] in withdrawn and hop_limit > vantage + 2
        reach = vantage + 2 if is_refused else hop_limit
        answer = draft(self, vantage, method, target, label, ports, reach, sent_s)
        if is_refused:
            answer.outcome, answer.quoted_hop_limit = Outcome.UNREACHABLE, hop_limit - reach + 1
        return answer

    monkeypatch.setattr(Routers, "draft", refuse)
    result = play(drawing, tmp_path)
    for vantage in range(4):
        paths = [result.path(vantage, 12 * site + 1) for site in range(16)]
        assert [path.split()[-1] for path in paths] == [f"edge{site}" for site in range(16)]
        assert "?" not in "".join(paths)


def test_a_vantage_that_was_stopped_for_a_while_is_trusted_again():
    count = Count(Drawing().sites("core agg# edge#", 4).network())
    count.census.vantages.bad.add(1)
    count.prober.run(count.census.redeem())
    assert count.census.trusted() == [0, 1, 2]


@pytest.mark.parametrize("fate", [Fate.UNREACHABLE, Fate.LATE_UNREACHABLE, Fate.NO_ROUTE])
def test_a_refusal_that_quotes_a_lowered_hop_limit_is_no_further_hop(tmp_path, fate):
    drawing = Drawing().sites("core agg# edge#", 4, targets=8, fates=[fate])
    result = play(drawing.set("edge0 edge1", quirks=Quirk.LOWERS_FIRST), tmp_path).check_promises()
    assert result.ends() == {("unreachable", f"edge{n}", 5) for n in range(4)}
    assert result.score.paths.accuracy.share == 1
    assert result.run.manifest.estimate.path_accuracy.high == 1


def test_a_host_that_says_time_exceeded_is_no_router(tmp_path):
    drawing = Drawing().sites("core agg# edge#", 2, fates=[Fate.ANSWERS])
    result = play(drawing.set("edge#", quirks=Quirk.HOSTS_EXPIRE), tmp_path).check_promises()
    assert result.ends() == {("reached", "edge0", 5), ("reached", "edge1", 5)}
    assert result.score.paths.accuracy.share == 1
    assert {result.name(row["address"]) for row in result.rows("interfaces")} <= {*drawing.names}


def test_the_addresses_that_a_router_borrows_from_targets_are_no_routers(tmp_path):
    drawing = Drawing().sites("core nat# agg# edge#", 2).set("nat#", answers_from="destination")
    result = play(drawing, tmp_path).check_promises()
    assert {result.name(row["address"]) for row in result.rows("interfaces")} <= {*drawing.names}


@pytest.mark.parametrize("quirks", [0, Quirk.LOWERS_FIRST])
def test_a_firewalls_port_unreachable_is_not_the_targets(tmp_path, quirks):
    drawing = Drawing().sites("core agg edge", fates=[Fate.UNREACHABLE]).set("edge", quirks=quirks)
    network = drawing.network()
    network.prefixes["code"] = PORT_UNREACHABLE
    result = Round(network, network.job(), tmp_path, drawing.names).check_promises()
    assert result.ends() == {("unreachable", "edge", 5)}
    assert result.path() == "gw0 up0 core agg edge"


def test_a_shards_status_names_a_vantage_that_a_filter_blinds(tmp_path):
    drawing = Drawing().sites("core agg# edge#", 15, 4).set("up1", filters=Filter.DROPS_PROBES)
    [shard] = play(drawing, tmp_path).run.shards
    assert shard.status(shard.prober.now).blind == [drawing.network().vantage_name(1)]


@pytest.mark.parametrize("seed", SEEDS)
def test_late_refusals_with_a_limit_of_their_own_are_all_heard(tmp_path, seed):
    drawing = Drawing(seed=seed).sites("core agg# edge#", 2, 12, [Fate.LATE_UNREACHABLE])
    result = play(drawing.set("edge#", unreachable_rate=1), tmp_path, seed=seed)
    assert result.ends() == {("unreachable", f"edge{n}", 5) for n in range(2)}


@pytest.mark.parametrize("seed", SEEDS)
def test_one_budget_identity_is_no_agreement(seed):
    drawing = one_is_stopped(4, Filter.DROPS_PROBES, sites=12)

    def prepare(count):
        for site in range(12):
            routers = drawing.routers(f"pe0x{site} edge{site}")
            addresses = [a for router in routers for a in count.network.addresses_of(router)]
            count.census.identify(dict.fromkeys(addresses, addresses[0]))

    count = Count(drawing.network(), seed=seed, prepare=prepare)
    assert not count.wrong() and not count.unfinished()


def behind_one_last_hop(fate, vantages=4):
    return Drawing(vantages, access="gw# up# edge").sites("edge", 8, targets=2, fates=[fate])


def test_all_origins_lie_behind_a_router_that_each_vantage_enters_by_its_own_link():
    drawing = behind_one_last_hop(Fate.DARK).set("edge", port_reply=PortReply.PROBED)
    count = Count(drawing.network())
    assert not count.wrong() and not count.unfinished()


def test_hosts_that_quote_nothing_vouch_for_such_a_router():
    network = behind_one_last_hop(Fate.ANSWERS).network()
    count = Count(network, network.job(settings=Settings(protocol="icmp")))
    assert not count.wrong() and not count.unfinished()


def test_such_a_router_is_believed_if_the_other_vantage_is_stopped_at_home():
    drawing = behind_one_last_hop(Fate.DARK, vantages=2).set("gw0", filters=Filter.DROPS_PROBES)
    count = Count(drawing.network())
    assert not count.wrong() and not count.unfinished()
