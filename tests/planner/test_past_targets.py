"""Prefixes whose probed address is a router's own, as `::1` often is."""

import pyarrow.parquet as pq
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import packed
from hopfleet.core.job import Settings
from hopfleet.core.probes import PORT_UNREACHABLE, Method, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map

SITES, TARGETS = 3, 4


def hold_targets(monkeypatch, network, holders):
    draft, own = Routers.draft, {network.target(n) for n in range(len(network.prefixes))}

    def held(self, vantage, method, target, label, ports, hop_limit, sent_s):
        flow = vantage, method, target, label, ports
        for hop in range(1, hop_limit + 1 if target in own else 0):
            if (answer := draft(self, *flow, hop, sent_s)) and answer.router in holders:
                answer.responder, answer.outcome = target, Outcome.REACHED
                answer.quoted_hop_limit = 0
                if method == Method.UDP:
                    answer.outcome, answer.code = Outcome.UNREACHABLE, PORT_UNREACHABLE
                    answer.quoted_hop_limit = hop_limit - hop + 1
                return answer
        return draft(self, *flow, hop_limit, sent_s)

    monkeypatch.setattr(Routers, "draft", held)


@pytest.mark.parametrize(
    ("chain", "fate", "protocol"),
    [
        ("core a# own#", Fate.DARK, "udp"),
        ("core a# own#", Fate.DARK, "icmp"),
        ("core a# own#", Fate.UNREACHABLE, "tcp"),
        ("core a# own#", Fate.LATE_UNREACHABLE, "udp"),
        ("core a# own#", Fate.LOOP, "udp"),
        ("core a#|b# own#", Fate.DARK, "udp"),
        ("core a# own# c# d# e# f#", Fate.DARK, "udp"),
    ],
)
def test_the_router_gets_its_links_and_the_estimate_holds(
    tmp_path, monkeypatch, chain, fate, protocol, seed=0, targets=TARGETS
):
    drawing = Drawing().sites(chain, SITES, targets, [fate])
    for site in range(SITES * ("fork" in chain)):
        drawing.link(f"fork{site} long{site} a{site}")
    network = drawing.network()
    hold_targets(monkeypatch, network, set(drawing.routers("own#")))
    run = simulate(network, network.job(settings=Settings(protocol=protocol)), tmp_path, seed=seed)
    map_ = Map(run.map_dir)

    addresses, links = packed(map_.index.addresses.address), map_.index.links
    proven = links.take((links.doubt == 0) & (links.gap == 0))
    named = {
        tuple(drawing.names[network.router_of(addresses[end])] for end in ends)
        for ends in zip(proven.near, proven.far, strict=True)
    }
    for site in range(SITES):
        hops = [each.split("|") for each in chain.replace("#", str(site)).split()]
        assert {(a, b) for n in range(1, len(hops)) for a in hops[n - 1] for b in hops[n]} <= named
    assert map_.manifest.estimate.path_accuracy.value == 1
    assert not len(run.counters.overruns)
    for target in range(SITES * targets):
        route = detailed_route(map_, "v001", network.prefix_text(target))
        assert route.ending == "reached"
        assert all(hop.addresses for hop in route.hops)
        shown = {parse(each) for hop in route.hops for each in hop.addresses}
        listed = set(map(network.router_of, shown - {network.target(target)}))
        assert not listed & set(drawing.routers("own#"))
        last = {network.router_of(parse(each)) for each in route.hops[-1].addresses} - {None}
        assert {drawing.names[each][0] for each in last} & {"a", "b"}
    ends = pq.read_table(tmp_path / "destinations.parquet")["last_hop"].to_pylist()
    assert {drawing.names[network.router_of(parse(end))][0] for end in ends} <= {"a", "b"}


@pytest.mark.parametrize(
    ("chain", "targets", "seeds"),
    [
        ("core fork# a# own#", TARGETS, range(12)),
        ("core fork# a# own#", 1, [0, 6]),
        ("core a#|b# own#", TARGETS, [5, 8]),
    ],
)
def test_so_it_does_behind_branches(tmp_path, chain, targets, seeds):
    for seed in seeds:
        with pytest.MonkeyPatch.context() as patch:
            case = tmp_path / str(seed), patch, chain, Fate.DARK, "udp", seed, targets
            test_the_router_gets_its_links_and_the_estimate_holds(*case)
