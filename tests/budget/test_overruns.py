"""Whole simulated rounds on drawn networks, in which no listed router may be overrun."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.job import Budget, Router, Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter, PortReply, Source
from hopfleet.lab.simulator import Conditions, simulate
from tests.support.known import known_issue

WIDE_AREA = Conditions(delay_s=0.1, jitter_s=0.02)


def all_listed(drawing):
    return drawing.set(" ".join(drawing.names), inventory=True)


@pytest.fixture
def play(tmp_path):
    """Runs a round. `change` makes another job of the network's own."""

    def run(drawing, change=lambda job, network: job, out="map", **options):
        network = drawing.network()
        played = simulate(network, change(network.job(), network), tmp_path / out, **options)
        assert played.finished or "limit_s" in options
        return played

    return run


def overrun(drawing, run):
    """Each such router's drops and peak."""
    tallies = np.concatenate([run.counters.tallies, run.counters.echoes])
    return {
        drawing.names[tally["router"]]: (int(tally["drops"]), int(tally["peak"]))
        for tally in tallies[np.isfinite(tallies["first_overrun_s"])]
    }


def tally(drawing, run, name):
    [found] = run.counters.tallies[run.counters.tallies["router"] == drawing.names.index(name)]
    return found


@pytest.mark.parametrize(
    ("vantages", "conditions"), [(24, Conditions()), (300, Conditions()), (600, WIDE_AREA)]
)
def test_many_vantages_meet_at_one_router(play, vantages, conditions):
    drawing = all_listed(Drawing(vantages, "gw# core").sites("core a b edge#", 40, targets=100))
    assert not overrun(drawing, play(drawing, conditions=conditions))


def test_a_last_hop_refuses_after_neighbour_discovery(play):
    drawing = Drawing(6).sites("core a edge", 100, targets=3, fates=[Fate.LATE_UNREACHABLE])
    assert not overrun(drawing, play(drawing.set("edge", inventory=True)))


@pytest.mark.parametrize("protocol", ["udp", "icmp"])
def test_the_targets_are_a_routers_own_addresses(play, protocol):
    drawing = Drawing(4, "gw# core").sites("core a pop customer#", 60, targets=1)
    drawing.set("pop", inventory=True, rate=20, port_reply=PortReply.PROBED, echoes=True)

    def hitlist(job, network):
        own = network.addresses_of(drawing.names.index("pop"))[: len(job.targets)]
        targets = job.targets
        targets.address[:] = targets.network[:] = [list(address) for address in own]
        targets.length[:], targets.free_bits[:], targets.asn[:] = 128, 0, 64500
        return replace(job, settings=Settings(protocol=protocol))

    assert not overrun(drawing, play(drawing, hitlist))


def test_a_border_rejects_alias_probes_to_the_routers_behind_it(play):
    drawing = Drawing(6, "gw# core").sites("core border a# b#|c#|d# edge#", 60, targets=2)
    drawing.set("border", inventory=True, rate=20, filters=Filter.GUARDS | Filter.REJECTS)
    assert not overrun(drawing, play(drawing))


def test_a_router_is_listed_under_a_unique_local_address(play):
    drawing = Drawing(4).sites("core a inner edge#", 16, targets=20)
    drawing.set("inner", answers_from="fd00::1", rate=20)
    listed = (Router("inner", (parse("fd00::1"),), Budget(20, 10)),)
    assert not overrun(drawing, play(drawing, lambda job, _: replace(job, inventory=listed)))


def test_a_routers_replies_are_filtered_on_their_way_back(play):
    drawing = Drawing(6).sites("core firewall hidden edge#", 60, targets=10)
    drawing.set("hidden", inventory=True).set("firewall", filters=Filter.DROPS_TIME_EXCEEDED)
    assert not overrun(drawing, play(drawing))


@pytest.mark.parametrize(
    ("chain", "fate"), [("core a# slow", Fate.UNREACHABLE), ("core slow a# edge#", Fate.DARK)]
)
def test_a_low_rate_with_a_large_burst(play, chain, fate):
    drawing = Drawing(6).sites(chain, 8, targets=10, fates=[fate])
    assert not overrun(drawing, play(drawing.set("slow", inventory=True, rate=2, burst=5)))


def behind_a_crawler():
    """A router of 1 a second has no route for the origins that are traced last."""
    drawing = Drawing(6).sites("core a# b# edge#", 8, targets=30)
    drawing.sites("core crawler", 50, targets=2, fates=[Fate.NO_ROUTE])
    return drawing.set("crawler", inventory=True, rate=1, burst=1)


def test_a_router_of_one_a_second_is_spared_once_it_has_been_met(play):
    drawing = behind_a_crawler()
    crawler = tally(drawing, play(drawing, limit_s=400), "crawler")
    assert crawler["requests"] > 20 and crawler["later_drops"] == 0


def test_a_router_of_one_a_second_is_spared_when_it_is_first_met(play):
    drawing = behind_a_crawler()
    assert not overrun(drawing, play(drawing, limit_s=60))


def with_a_detour(at_s):
    drawing = Drawing(4, "gw# core").sites("core a pop edge#", 32, targets=300)
    return all_listed(drawing.reroute("core a pop", "core p q r pop", at_s))


def test_an_overrun_after_a_route_change_ends_with_the_first_replies(play):
    run = play(with_a_detour(at_s=20), limit_s=40)
    overruns = run.counters.overruns
    assert run.counters.failed_links
    assert (overruns["last_overrun_s"] - overruns["first_overrun_s"] < 1.5).all()


@pytest.mark.parametrize("at_s", [8, 14, 20, 45, 60])
def test_a_route_change_overruns_only_by_the_probes_under_way(play, at_s):
    load = play(with_a_detour(at_s), limit_s=at_s + 10, conditions=WIDE_AREA).score.load
    assert load.overruns == 0 and load.drops_at_changes < 100


@known_issue("Probes under way at a route change")
def test_a_route_change_overruns_nothing(play):
    for at_s in 70, 100, 20, 8, 14, 45, 60:
        drawing = with_a_detour(at_s)
        run = play(drawing, out=str(at_s), limit_s=at_s + 10, conditions=WIDE_AREA)
        assert not overrun(drawing, run)


def test_a_route_change_between_rounds_overruns_nothing(play):
    first, drawing = play(with_a_detour(at_s=1e6), out="first"), with_a_detour(at_s=0)
    assert not overrun(drawing, play(drawing, previous_map=first.map_dir, limit_s=40))


def test_an_unlisted_hub_that_nothing_gives_away(play):
    drawing = Drawing(12).sites("core agg# hub next# edge#", 200, targets=5)
    drawing.set("hub next#", source=Source.TO_DESTINATION)
    run = play(drawing.set("core gw# up#", inventory=True))
    assert not overrun(drawing, run)


def never_heard():
    drawing = Drawing(6).sites("core firewall hidden edge#", 20, targets=10)
    drawing.set("hidden", inventory=True, rate=10, burst=5)
    return drawing.set("firewall", filters=Filter.DROPS_TIME_EXCEEDED)


@known_issue("A very tight listed router")
def test_a_tight_router_that_is_never_heard_is_spared(play):
    drawing = never_heard()
    assert not overrun(drawing, play(drawing))


def test_a_tight_router_that_is_never_heard_is_held_to_the_default_budget(play):
    """Unless the inventory gives its place: see test_places.py."""
    drawing = never_heard()
    assert tally(drawing, play(drawing), "hidden")["peak"] <= Budget().rate * Settings().share


def test_tight_routers_that_nobody_listed_are_spared_in_the_next_round(play):
    drawing = Drawing(seed=2).sites("core agg# edge#", 6, targets=40)
    drawing.set("edge0 edge1 edge2", rate=6, burst=3)
    drawing.set("edge3 edge4 edge5", rate=1, burst=6, per_source=True)
    second = play(drawing, previous_map=play(drawing, out="first").map_dir)
    assert second.score.load.tight_drops.share < 0.02


@pytest.mark.parametrize(("rate", "burst"), [(2, 2), (3, 10), (4, 5)])
def test_an_unlisted_router_of_a_few_a_second_is_spared_in_the_next_round(play, rate, burst):
    drawing = Drawing(4).sites("core a# edge#", 3, targets=60).set("edge#", rate=rate, burst=burst)
    second = play(drawing, previous_map=play(drawing, out="first").map_dir)
    assert second.score.load.tight_drops.share < 0.02


def test_last_hops_that_limit_only_unreachables_are_spared_in_the_next_round(play):
    drawing = Drawing(4).sites("core a# edge#", 3, targets=60, fates=[Fate.UNREACHABLE])
    drawing.set("edge#", unreachable_rate=1)
    second = play(drawing, previous_map=play(drawing, out="first").map_dir)
    assert second.score.load.tight_drops.share < 0.02


def test_an_unlisted_router_of_two_a_second_is_spared_whatever_flows_are_drawn(play):
    for seed in 2, 16, 18:  # the worst of 20
        drawing = Drawing(4, seed=seed).sites("core a# edge#", 3, targets=60)
        drawing.set("edge#", rate=2, burst=2)

        def seeded(job, _, seed=seed):
            return replace(job, settings=Settings(seed=seed))

        first = play(drawing, seeded, out=f"first{seed}", seed=seed)
        second = play(drawing, seeded, out=f"second{seed}", seed=seed, previous_map=first.map_dir)
        assert second.score.load.tight_drops.share < 0.02
