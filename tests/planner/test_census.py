from collections import Counter, defaultdict
from dataclasses import replace
from random import Random

import pyarrow as pa
import pytest

from hopfleet.core.findings import SCHEMAS, Ending
from hopfleet.core.job import Prefix
from hopfleet.core.probes import Method
from hopfleet.evidence.loops import readings
from hopfleet.evidence.trace import WayBack
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter, Hashed, Quirk, Source
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.probing import Flow
from tests.support.census import Count
from tests.support.graphs import address

SEEDS = range(5)
SITE = "core agg# edge#"


def count_right(drawing, seed=0, **options):
    """Every prefix must be traced to its true last hop."""
    count = Count(drawing.network(), seed=seed, **options)
    assert count.census.ended == len(count.ends) == len(count.network.prefixes)
    assert not count.unfinished()
    assert not count.wrong()
    noted = {
        prefix: (ending, last_hop)
        for prefix, ending, _, _, _, last_hop, *_ in count.prober.rows["ends"]
    }
    assert noted == {prefix: end[:2] for prefix, end in count.ends.items()}
    return count


def findings(count, rows=None):
    rows = count.prober.rows["ends"][:rows]
    return {"ends": pa.table(list(map(list, zip(*rows, strict=True))), schema=SCHEMAS["ends"])}


def requests_at(count, router):
    tallies = count.prober.routers.counters().tallies
    return tallies["requests"][tallies["router"] == router].sum()


def test_every_last_hop_of_a_generated_network_is_found():
    count = Count(generate(SIZES["small"], 1))
    assert count.census.ended == len(count.ends) == len(count.network.prefixes)
    assert len(count.wrong()) + len(count.unfinished()) <= len(count.ends) / 1000


def test_a_large_last_hop_answers_about_twice_for_each_prefix_and_its_upstream_hardly():
    fates = [Fate.DARK] * 14 + [Fate.ANSWERS] * 2 + [Fate.UNREACHABLE] * 2 + [Fate.LATE_UNREACHABLE]
    drawing = Drawing().sites(SITE, targets=2_000, fates=fates)
    count = count_right(drawing)
    second_looks = 2_000 * 3 // len(fates)  # at each refusal
    last, upstream = (requests_at(count, each) for each in drawing.routers("edge0 agg0"))
    assert last < 2 * 2_000 + second_looks + 150  # samples
    assert upstream < 100
    assert count.probes < 16.5 * 2_000


def test_without_dark_prefixes_its_upstream_hardly_answers_at_all():
    fates = [Fate.ANSWERS] * 2 + [Fate.UNREACHABLE] * 2 + [Fate.LATE_UNREACHABLE]
    drawing = Drawing().sites(SITE, targets=2_000, fates=fates)
    assert requests_at(count_right(drawing), *drawing.routers("agg0")) < 10


def test_each_kind_of_ending_is_told_apart():
    endings = {
        Fate.DARK: Ending.DARK,
        Fate.ANSWERS: Ending.REACHED,
        Fate.ANSWERS_AS_SIBLING: Ending.REACHED,
        Fate.ANSWERS_AS_STRANGER: Ending.REACHED,
        Fate.UNREACHABLE: Ending.UNREACHABLE,
        Fate.NO_ROUTE: Ending.UNREACHABLE,
        Fate.PACKET_TOO_BIG: Ending.PACKET_TOO_BIG,
        Fate.LOOP: Ending.LOOP,
    }
    count = count_right(Drawing().sites(SITE, targets=len(endings), fates=list(endings)))
    assert [end.ending for _, end in sorted(count.ends.items())] == list(endings.values())
    assert {end.hop for end in count.ends.values()} == {5}


ODD_ROUTERS = {
    "silent": {"silent": True},
    "as_destination": {"answers_from": "destination"},
    "link_local": {"answers_from": "fe80::1"},
    "unique_local": {"answers_from": "fd00::1"},
    "loopback": {"source": Source.LOOPBACK},
    "forwards_expired": {"quirks": Quirk.FORWARDS_EXPIRED},
    "late": {"late_s": 1.5},
}


@pytest.mark.parametrize("where", ["agg#", "edge#", "mid# edge#", "agg# edge#"])
@pytest.mark.parametrize("odd", ODD_ROUTERS)
def test_odd_routers_near_the_end(odd, where):
    drawing = Drawing().sites("core mid# agg# edge#", 4, targets=6).set(where, **ODD_ROUTERS[odd])
    count_right(drawing)


@pytest.mark.parametrize("where", ["agg#", "edge#"])
@pytest.mark.parametrize("odd", sorted(ODD_ROUTERS.keys() - {"forwards_expired"}))
def test_loops_through_odd_routers(odd, where):
    drawing = Drawing().sites(SITE, 4, targets=8, fates=[Fate.LOOP, Fate.DARK])
    count_right(drawing.set(where, **ODD_ROUTERS[odd]))


@pytest.mark.parametrize("source", [Source.LOOPBACK, Source.TO_DESTINATION])
def test_a_last_hop_that_only_loops_is_not_taken_for_the_way_back(source):
    drawing = Drawing().sites("core mid# agg# edge#", 4, targets=3, fates=[Fate.LOOP])
    count_right(drawing.set("agg#", source=source))


@pytest.mark.parametrize("seed", SEEDS)
def test_branches_of_two_lengths_are_not_taken_for_a_known_loop(seed):
    fates = [Fate.LOOP, Fate.DARK, Fate.DARK, Fate.ANSWERS]
    drawing = Drawing(seed=seed).sites("core fork# a# b# agg# edge#", 6, targets=60, fates=fates)
    for site in range(6):
        drawing.link(f"fork{site} b{site}").link(f"fork{site} agg{site}")
    count = Count(drawing.set("fork#", hashed=Hashed.PACKET).network(), seed=seed)
    looping = {prefix for prefix, end in count.ends.items() if end.ending is Ending.LOOP}
    assert all(count.network.prefixes["fate"][prefix] == Fate.LOOP for prefix in looping)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("gap", [1, 5, 8])
def test_a_path_is_followed_past_a_long_silence(gap, seed):
    silent = " ".join(f"s{n}" for n in range(gap))
    count_right(Drawing().sites(f"core agg# {silent} edge#", 3).set("s#", silent=True), seed)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("routers", "limit", "fates"),
    [
        ("edge#", {"rate": 1, "burst": 6, "per_source": True}, [Fate.ANSWERS, Fate.DARK]),
        ("edge#", {"rate": 10, "burst": 5}, [Fate.ANSWERS, Fate.DARK]),
        ("core agg# edge#", {"rate": 10, "burst": 1}, [Fate.ANSWERS, Fate.DARK]),
        ("edge#", {"unreachable_rate": 1}, [Fate.UNREACHABLE, Fate.NO_ROUTE]),
        ("edge#", {"unreachable_rate": 1}, [Fate.NO_ROUTE]),
    ],
)
def test_a_tight_limit_is_not_taken_for_the_end(routers, limit, fates, seed):
    count_right(Drawing(seed=seed).sites(SITE, 6, 40, fates).set(routers, **limit), seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_lost_replies_are_not_taken_for_the_end(seed):
    count_right(Drawing(seed=seed, loss=0.05).sites(SITE, 20, targets=20), seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_one_flow_with_paths_of_two_lengths(seed):
    drawing = Drawing(seed=seed).sites("core fork# a# b# edge#", 6, targets=30)
    for site in range(6):
        drawing.link(f"fork{site} edge{site}")
    count_right(drawing.set("fork#", hashed=Hashed.PACKET), seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_vantage_whose_flows_have_two_lengths_leaves_its_block_to_another(seed):
    drawing = Drawing(seed=seed).sites("core mid# agg# edge#", 9, targets=40, fates=[Fate.DARK])
    count = count_right(drawing.link("up0 x y core").set("up0", hashed=Hashed.PACKET), seed)
    assert sum(end.vantage == 0 for end in count.ends.values()) <= 40


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("chains", [("a#", "p# q# r# s#"), ("p# q# r#", "a#")])
def test_routes_change(chains, seed):
    old, new = (f"core {chain} edge#" for chain in chains)
    drawing, random = Drawing(seed=seed).sites(old, 16, targets=4), Random(seed)
    for site in map(str, range(16)):
        drawing.reroute(old.replace("#", site), new.replace("#", site), random.uniform(0.1, 12))
    count_right(drawing, seed)


@pytest.mark.parametrize("seed", range(10))
def test_a_blackout_is_waited_out(seed):
    drawing = Drawing(seed=seed, blackout_at_s=Random(seed).uniform(0, 10), blackout_s=25)
    count_right(drawing.sites(SITE, 16, targets=8), seed)


def test_without_any_reply_nothing_is_traced():
    count = Count(Drawing(blackout_at_s=0, blackout_s=3600).sites(SITE, 5).network())
    assert set(count.unfinished().values()) <= {Ending.NO_REPLY}
    assert len(count.unfinished()) == 50
    assert count.prober.now < 120


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("router", ["gw1", "up1", "far1"])
@pytest.mark.parametrize(
    "filters",
    [
        Filter.DROPS_PROBES,
        Filter.DROPS_PROBES | Filter.REJECTS,
        Filter.DROPS_TIME_EXCEEDED,
        Filter.RESETS_HOP_LIMIT,
    ],
)
def test_a_bad_vantage_is_named_and_others_do_its_work(router, filters, seed):
    drawing = Drawing(access="gw# up# mid# far# core").sites(SITE, 15, targets=4)
    count = count_right(drawing.set(router, filters=filters), seed)
    assert count.census.trusted() == [0, 2]


@pytest.mark.parametrize(("sites", "targets"), [(1, 500), (500, 1)])
def test_dead_space_is_quickly_left_unfinished(sites, targets):
    drawing = Drawing().sites("core edge", sites, targets).set("up#", filters=Filter.DROPS_PROBES)
    count = Count(drawing.network())
    assert len(count.unfinished()) == 500
    assert count.prober.now < 170
    assert count.census.trusted() == [0, 1, 2]


def test_work_leaves_a_vantage_whose_agent_is_lost():
    def prepare(count):
        count.prober.at(3, count.prober.alive.remove, 0)
        count.prober.at(8, count.prober.alive.remove, 1)

    count_right(Drawing().sites(SITE, 9, targets=100), prepare=prepare)


def test_without_agents_every_prefix_is_unfinished():
    count = Count(Drawing().sites(SITE).network(), prepare=lambda count: count.prober.alive.clear())
    assert list(count.unfinished().values()) == [Ending.NO_VANTAGE] * 10


def test_a_blocked_target_is_unfinished():
    network = Drawing().sites(SITE).network()
    blocked = Prefix(network.job().targets.address[3].tobytes(), 128)
    count = Count(network, replace(network.job(), blocklist=(blocked,)))
    assert count.unfinished() == {3: Ending.BLOCKED}


def test_a_busy_last_hops_addresses_are_tied_together():
    drawing = Drawing().sites("core a#|b# edge#", targets=200)
    count = count_right(drawing)
    addresses = {end.last_hop for end in count.ends.values()}
    assert len(addresses) == 2
    assert {frozenset(row[:2]) for row in count.prober.rows["siblings"]} == {frozenset(addresses)}


def test_a_successor_probes_only_what_was_not_saved():
    drawing = Drawing().sites(SITE, targets=300)
    first = count_right(drawing)
    second = Count(drawing.network(), saved=findings(first, 280))
    assert second.census.ended == len(second.ends) == 300
    assert len(second.prober.rows["ends"]) == 20
    assert second.probes < first.probes / 4


@pytest.mark.parametrize(("ends_at_c", "last"), [([5], 5), ([8], 4), ([8] * 16, 5), ([], 4)])
def test_a_few_ends_make_a_loops_router_new_only_at_the_same_hop(ends_at_c, last):
    """Those at another have come to the way back through the last hop."""
    trace = Trace(Flow(0, Method.UDP, address("target"), 0))
    trace.routers = dict(enumerate(map(address, "abcbc"), 3))
    trace.turn = range(4, 6)
    ends = defaultdict(Counter, {address("c"): Counter(ends_at_c)})
    assert readings(trace, ends.__getitem__)[0] == last


def test_many_ends_as_far_away_as_the_router_before_a_loop_bear_out_the_way_back():
    trace = Trace(Flow(0, Method.UDP, address("target"), 0))
    trace.routers = {3: address("a"), 5: address("c"), 7: address("c")}
    trace.turn, trace.way_back = range(4, 6), WayBack.LIKELY
    ends = defaultdict(Counter, {address("c"): Counter([3] * 30)})
    assert readings(trace, ends.__getitem__)[0] == 3
