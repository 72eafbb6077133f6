"""Last hops with so many prefixes that most share an inquiry, and few ask the router thrice."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.last_hops import second_opinions
from hopfleet.planner.last_hops.inquiry import Inquiry
from tests.planner.test_census import count_right, requests_at
from tests.planner.test_passing_ends import ENDINGS, KINDS, as_one_origin, check, disturb, sites
from tests.support.census import Count

__all__ = ["disturb"]

USUAL = [Fate.DARK] * 23 + [Fate.ANSWERS] * 3 + [Fate.LATE_UNREACHABLE] * 5 + [Fate.LOOP]


def test_a_last_hop_that_each_vantage_enters_by_its_own_link_answers_about_twice_for_each():
    drawing = Drawing(access="gw# up# in#").link("in0 a0 edge").link("in1 a1 b1 edge")
    drawing.sites("in2 a2 b2 c2 edge", 1, 4_000, USUAL)
    for seed in range(2):
        assert requests_at(count_right(drawing, seed), *drawing.routers("edge")) < 2.4 * 4_000


def test_one_that_would_hold_the_round_up_is_spared_the_second_opinions_on_its_refusals():
    drawing = Drawing(access="gw# up# in#").link("in0 a0 edge").link("in1 a1 b1 edge")
    drawing.sites("in2 a2 b2 c2 edge", 1, 8_000, USUAL)
    assert requests_at(count_right(drawing), *drawing.routers("edge")) < 2.12 * 8_000


def test_nor_more_often_when_its_identity_changes():
    drawing = Drawing().sites("core agg edge", 1, 3_000, [Fate.DARK])

    def prepare(count):
        own = count.network.addresses_of(*drawing.routers("edge"))
        count.prober.at(50, count.census.identify, dict.fromkeys(own, own[0]))

    count = count_right(drawing, prepare=prepare)
    assert requests_at(count, *drawing.routers("edge")) < 2.2 * 3_000


def test_few_prefixes_need_an_inquiry(monkeypatch):
    run, inquiries = Inquiry.run, []
    monkeypatch.setattr(Inquiry, "run", lambda self: inquiries.append(self) or run(self))
    count_right(Drawing().sites("core a|b edge", 1, 1_000, USUAL[:-1]))
    assert len(inquiries) < 30


def test_four_targets_take_little_longer_than_an_outage():
    assert count_right(Drawing().sites("core agg edge", 1, 4, [Fate.DARK])).prober.now < 65


@pytest.mark.parametrize("at_s", [4, 9, 14, 50])
@pytest.mark.parametrize("prefixes", [range(0, 80, 7), range(80)], ids=["some", "a site"])
@pytest.mark.parametrize("kind", KINDS)
def test_each_end_outlasts_an_outage(disturb, kind, prefixes, at_s):
    network = sites(80).network()
    disturb(network, kind, prefixes, 4, at_s)
    check(Count(network))


def test_a_covering_route_leads_some_prefixes_to_a_busy_last_hop(disturb):
    drawing = Drawing().sites("core agg# edge#", 1, 600, [Fate.DARK])
    network = as_one_origin(drawing.sites("core agg# edge#", 1, 60, [Fate.DARK]))
    disturb(network, "detour", range(600, 660), 3, 0)
    check(Count(network))


def stopped_at_a_busy_router(disturb, vantage, kind, count, fates, way):
    """The others do not pass that router, and their paths are no longer."""
    drawing = Drawing().sites(way, 1, 600, list(ENDINGS)[:3])
    network = as_one_origin(drawing.sites(way, 1, count, fates))
    for each, hop in ("detour", 3), (kind, 5):
        disturb(network, each, range(600, 600 + count), hop, 0, 3_600, [vantage])

    def goes_first(count):
        pick = count.census.vantages.pick
        count.census.vantages.pick = lambda others: pick(others) if vantage in others else vantage

    return Count(network, prepare=goes_first)


@pytest.mark.parametrize("way", ["core agg# edge#", "core agg edge#"])
@pytest.mark.parametrize("vantage", range(3))
@pytest.mark.parametrize(
    ("kind", "count", "fates"),
    [
        ("hole", 1, [Fate.ANSWERS]),
        ("hole", 1, [Fate.LOOP]),
        ("no route", 1, [Fate.DARK]),
        ("hole", 1, [Fate.DARK]),
        ("hole", 60, [Fate.DARK]),
        ("hole", 60, USUAL),
    ],
)
def test_a_busy_last_hop_stops_one_vantage_on_its_way_to_another(
    disturb, vantage, kind, count, fates, way
):
    check(stopped_at_a_busy_router(disturb, vantage, kind, count, fates, way))


@pytest.mark.parametrize(
    ("kind", "count", "fates"),
    [
        ("hole", 1, [Fate.ANSWERS]),
        ("hole", 1, [Fate.LOOP]),
        ("hole", 1, [Fate.LATE_UNREACHABLE]),
        ("no route", 1, [Fate.DARK]),
        ("hole", 1, [Fate.DARK]),
        ("hole", 60, [Fate.DARK]),
    ],
)
def test_one_that_is_asked_for_a_sample_does_too(disturb, monkeypatch, kind, count, fates):
    monkeypatch.setattr(second_opinions, "SAMPLE_S", 0.0)
    monkeypatch.setattr(Allowance, "take", lambda *_, **__: False)
    check(stopped_at_a_busy_router(disturb, 0, kind, count, fates, "core agg edge#"))


def test_a_shard_that_is_short_of_cpu_keeps_a_large_blocks_last_hop_busy():
    def wake_late(count):
        sleep = count.prober.sleep
        count.prober.sleep = lambda seconds: sleep(seconds + 6)

    count = count_right(Drawing().sites("core agg edge", 1, 2_000, [Fate.DARK]), prepare=wake_late)
    assert max(count.heard_at.values()) < 300


def test_prefixes_behind_a_per_packet_balancer_share_what_it_costs():
    drawing = Drawing().sites("core fork a b join pop agg edge", 1, 200, [Fate.DARK])
    count = count_right(drawing.link("fork join").set("fork", hashed=Hashed.PACKET))
    assert count.probes < 70 * 200
