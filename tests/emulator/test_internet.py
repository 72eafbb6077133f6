"""The profile `internet`: its figures, and what its routers and vantages do to packets."""

from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from hopfleet.core.probes import Method, Outcome
from hopfleet.inputs import read_targets
from hopfleet.lab.emulator import SIZES, Network, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.emulator.truth import Flows, link_keys, visible_links
from hopfleet.lab.emulator.uplinks import Uplinks


@pytest.fixture(scope="module")
def medium():
    return Profile.named("internet", SIZES["medium"]).network(1)


def drawn(*fates):
    return Drawing().sites("core agg# edge#", count=8, targets=2, fates=fates or [Fate.DARK])


def ask(routers, hop, at_s, vantage=0, prefix=0):
    return routers.probe(vantage, Method.UDP, routers.network.target(prefix), 1, 0, hop, at_s)


def test_limits_are_dealt_as_vendors_ship_them(medium):
    outside = ~medium.core & ~medium.routers["inventory"]
    routers, behind = medium.routers[outside], medium.prefixes_behind[outside]
    tight = routers[routers["rate"] == 10]
    assert len(tight) / len(routers) == pytest.approx(0.27, abs=0.005)
    assert np.mean(tight["window_s"] == 10) == pytest.approx(1 / 3, abs=0.005)
    slow = (routers["rate"] == 1) & ~routers["per_source"]
    assert slow.mean() == pytest.approx(0.04, abs=0.002)
    assert routers["per_source"][behind > 0].mean() == pytest.approx(0.2, abs=0.005)
    assert not slow[behind > 300].any()
    assert (medium.routers["rate"][medium.core] == 100).all()


def test_the_largest_last_hops_have_the_whole_budget():
    settings = ["prefixes=40000", "largest_last_hop=0.1", "unlisted_tight=0.9"]
    network = Profile.named("internet", SIZES["small"], settings).network(2)
    large = network.routers[network.prefixes_behind > 3000]
    assert len(large) and (large["rate"] == 100).all() and not large["unreachable_rate"].any()


def test_fates_come_in_whole_origins(medium):
    fates, origins = medium.prefixes["fate"], medium.routes["domain"][medium.prefixes["route"]]
    sizes = np.bincount(origins)

    def wholly(fate):
        return (np.bincount(origins, fates == fate) == sizes)[sizes > 20].mean()

    assert (sizes == 1).sum() / (sizes > 0).sum() == pytest.approx(1 / 3, abs=0.01)
    assert wholly(Fate.DARK) == pytest.approx(1 / 3, abs=0.05)
    assert 0 < wholly(Fate.LOOP) < 0.03
    assert np.mean(fates == Fate.ANSWERS) == pytest.approx(0.05, abs=0.002)
    refusers = medium.routers[medium.prefixes["router"][fates == Fate.LATE_UNREACHABLE]]
    assert np.mean(refusers["discovery_s"] == 18) == pytest.approx(0.09, abs=0.002)


def test_a_third_of_the_prefixes_are_nested_and_the_longest_matches(medium, tmp_path):
    starts = medium.starts.astype(object)
    ends = starts + 2 ** (64 - medium.prefixes["length"].astype(object))
    assert np.mean(starts[1:] < np.maximum.accumulate(ends)[:-1]) == pytest.approx(1 / 3, abs=0.01)
    medium.write_inputs(tmp_path, ["127.0.0.1:1"])
    chosen = read_targets(tmp_path / "targets.csv").address
    assert [medium.forwarder.locate(bytes(a))[0] for a in chosen] == [*range(len(starts))]
    inner = np.flatnonzero(medium.prefixes["covered"][:-1])
    before_gap = next(
        p for p in inner if ends[p] < starts[p + 1] and ends[p] % (ends[p] - starts[p] << 4)
    )
    cover = before_gap - medium.prefixes["covered"][before_gap]
    assert medium.forwarder.locate((ends[before_gap] << 64).to_bytes(16))[0] == cover


def test_three_vantages_in_a_hundred_are_down_and_two_are_faulty():
    shape = SIZES["small"].changed(["agents=300"])
    vantages = Profile.named("internet", shape).network(1).vantages
    flaps = vantages["period_s"] < 60
    assert [(vantages[f] > 0).sum() for f in ("lacking", "policer")] + [flaps.sum()] == [2, 2, 2]
    uplinks, steady = Uplinks(vantages, 0), np.flatnonzero(~flaps).tolist()
    down = [{v for v in steady if uplinks.is_down(v, at_s)} for at_s in range(0, 4000, 400)]
    assert all(7 <= len(each) <= 10 for each in down)
    assert all(before.isdisjoint(after) for before, after in pairwise(down))


def test_a_window_gives_its_whole_allowance_at_once_and_then_nothing():
    routers = Routers(drawn().set("core", rate=10, window_s=10).network())
    answered = [bool(ask(routers, 3, n / 50)) for n in range(1500)]
    opened = [n for n in range(1, 1500) if answered[n] and not answered[n - 1]]
    assert opened[1] - opened[0] == pytest.approx(500, abs=1)
    assert answered[opened[0] : opened[1]] == [True] * 100 + [False] * (opened[1] - opened[0] - 100)


def test_a_refusal_takes_as_long_as_its_routers_discovery():
    routers = Routers(drawn(Fate.LATE_UNREACHABLE).set("edge0", discovery_s=18).network())
    assert [int(ask(routers, 20, 0, prefix=prefix).rtt_s) for prefix in (0, 2)] == [18, 3]


def test_a_policer_loses_replies_that_routers_sent():
    routers = Routers(drawn().set_vantage(0, policer=3).network())
    heard = Counter(n % 2 for n in range(400) if ask(routers, 3, n / 40, vantage=n % 2))
    assert heard[1] == 200 and 38 <= heard[0] <= 41
    assert not routers.counters().tallies["drops"].any()


def test_a_dead_uplink_carries_nothing():
    routers = Routers(drawn().set_vantage(0, down_s=10, period_s=40, phase_s=5).network())
    assert [n for n in range(60) if not ask(routers, 3, 100.0 + n)] == [
        *range(5, 15),
        *range(45, 55),
    ]
    assert routers.counters().tallies["requests"].sum() == 40


def test_a_provider_refuses_what_it_has_no_route_for():
    network = drawn().set_vantage(0, lacking=0.5).network()
    routers, flows, lengths = Routers(network), Flows(network), Counter()
    for prefix in range(16):
        lengths[hops := len(flows.layers(0, prefix))] += 1
        answer, path = (
            ask(routers, 5, prefix, prefix=prefix),
            network.path(0, network.target(prefix)),
        )
        assert (answer.outcome is Outcome.UNREACHABLE) == (hops == 2)
        assert (len(path), path[-1].address) == (hops, answer.responder)
        assert len(flows.layers(1, prefix)) == 5
    assert lengths.keys() == {2, 5}


@pytest.mark.parametrize("absent", [(), (1,)])
def test_visible_links_are_those_that_present_vantages_have_routes_over(absent):
    settings = ["prefixes=200", "agents=3", "looping=0", "looping_origins=0", "odd_replies=0"]
    network = Profile.named("internet", SIZES["small"], [*settings, "odd_sources=0"]).network(3)
    network.vantages["lacking"] = 0.6
    flows, links = Flows(network), set()
    for vantage in {0, 1, 2} - set(absent):
        for prefix in range(200):
            for step in (s for layer in flows.layers(vantage, prefix)[1:] for s in layer):
                near = network.edges["near"][step.edge]
                if step.interface is not None and not network.mute[near]:
                    links.add(int(link_keys(near, step.interface)))
    assert set(visible_links(network, absent).tolist()) == links


def test_the_floor_knows_tight_routers():
    def floor_s(**traits):
        drawing = Drawing().sites("core edge#", targets=60, fates=[Fate.UNREACHABLE, Fate.DARK])
        return drawing.set("edge0", **traits).network().floor_s

    assert floor_s(rate=10, window_s=10) == 6
    assert floor_s(rate=1, per_source=True) == 20
    assert floor_s(unreachable_rate=1) == 30
    assert floor_s(rate=1, silent=True) == pytest.approx(0.6)


def test_it_is_saved_whole(medium, tmp_path):
    medium.save(tmp_path)
    loaded = Network.load(tmp_path)
    assert loaded.shape == medium.shape
    for table in ("routers", "prefixes", "vantages"):
        assert (getattr(loaded, table) == getattr(medium, table)).all()
