"""Routers that stop any share of the vantages, toward some targets."""

from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.job import Prefix
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.planner.last_hops.second_looks import SecondLooks
from hopfleet.planner.last_hops.stops import Stops
from tests.planner.test_census import count_right, findings
from tests.support.census import Count
from tests.support.known import known_issue
from tests.support.scripted import Round


def stopped(vantages, groups, targets, fate):
    """An origin for each group of vantages, whose probes toward it a provider drops."""
    drawing = Drawing(vantages, "gw# up# in#")
    for n, group in enumerate(groups := list(groups)):
        for v in range(vantages):
            way = f"t{n} pe{n}" if v in group else f"u{n} qe{n}"
            drawing.link(f"in{v} {way} border{n}")
    drawing.sites("border# edge#", len(groups), targets, [fate])
    return drawing.set("pe#", filters=Filter.DROPS_PROBES)


def false_last_hops(drawing, out, *incidents):
    network, conditions = drawing.network(), Conditions(incidents=incidents)
    return Round(network, network.job(), out, conditions=conditions).score.targets.false_last_hops


def test_two_of_five_are_stopped_toward_dark_targets(tmp_path):
    assert not false_last_hops(stopped(5, combinations(range(5), 2), 3, Fate.DARK), tmp_path)


def test_nine_of_twelve_are_stopped_toward_targets_that_answer(tmp_path):
    groups = [{v for v in range(12) if v % 4 != n} for n in range(4)]
    assert not false_last_hops(stopped(12, groups, 4, Fate.ANSWERS), tmp_path)


@pytest.mark.parametrize("crashes", [0, 1])
def test_half_are_stopped_toward_targets_that_answer(tmp_path, crashes):
    drawing = stopped(4, combinations(range(4), 2), 20, Fate.ANSWERS)
    assert not false_last_hops(drawing, tmp_path, *[Incident(30, Mishap.CRASH, "shard")] * crashes)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fate", [Fate.DARK, Fate.ANSWERS, Fate.UNREACHABLE, Fate.LOOP])
@pytest.mark.parametrize(
    "filters",
    [Filter.DROPS_PROBES, Filter.DROPS_PROBES | Filter.REJECTS, Filter.DROPS_TIME_EXCEEDED],
)
def test_all_but_one_of_sixty_are_stopped(seed, fate, filters):
    count_right(stopped(60, [range(1, 60)], 2, fate).set("pe#", filters=filters), seed)


@pytest.mark.parametrize("fate", [Fate.DARK, Fate.ANSWERS])
def test_half_are_stopped_toward_one_of_an_origins_two_sites(fate):
    drawing = Drawing(6, "gw# up# in#")
    for n in range(1, 24, 2):
        drawing.sites("in0|in1|in2|in3|in4|in5 m# near#", 1, 2)
        for v in range(6):
            way = f"t{n} pe{n}" if (v + n // 2) % 6 < 3 else f"u{n} qe{n}"
            drawing.link(f"in{v} {way} border{n}")
        drawing.sites("border# edge#", 1, 4, [fate])
    network = drawing.set("pe#", filters=Filter.DROPS_PROBES).network()
    network.routes["asn"] = np.repeat(network.routes["asn"][::2], 2)
    count = Count(network)
    assert not count.wrong()
    assert not count.unfinished()


@pytest.mark.parametrize("seed", range(6))
def test_the_way_to_two_stops_leads_through_the_true_last_hop_and_is_shorter(seed):
    drawing = Drawing(9, "gw# up# in#", seed).link("in0 edge")
    drawing.link("in1|in2|in3|in4 t0 t1 pe0 border").link("in5|in6|in7|in8 t2 t3 pe1 border")
    drawing.sites("border edge", 1, 3, [Fate.DARK])
    count_right(drawing.set("pe#", filters=Filter.DROPS_PROBES), seed)


@known_issue("vantages that are stopped at one router")
def test_most_are_stopped_toward_dark_targets_where_routers_cannot_be_probed():
    count_right(
        stopped(4, combinations(range(4), 3), 3, Fate.DARK).set("up#", filters=Filter.GUARDS)
    )


@pytest.mark.parametrize("own_networks", [False, True])
def test_such_a_stop_is_ambiguous_and_both_ends_are_named(tmp_path, own_networks):
    drawing = stopped(4, combinations(range(4), 3), 3, Fate.DARK).set("up#", filters=Filter.GUARDS)
    for n in range(4 * own_networks):
        drawing.set(f"edge{n}", answers_from=f"2001:db8:ed{n}0::1")
    network = drawing.network()
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.score.targets.false_last_hops == 0
    for n, row in enumerate(result.rows("destinations")):
        edge = f"2001:db8:ed{n // 3}0::1" if own_networks else f"edge{n // 3}"
        named = row["candidates"] if own_networks else map(result.name, row["candidates"])
        assert (row["reason"], edge in named) == ("ambiguous", True)


def test_a_guarded_last_hop_with_two_ways_in_stands_if_a_target_answers_behind_it(tmp_path):
    drawing = Drawing(4, "gw# up# in#").link("in0|in1 a0 a1 edge").link("in2|in3 b0 b1 edge")
    drawing.sites("a1 edge", 1, 3, [Fate.ANSWERS]).sites("a1 edge", 1, 3, [Fate.DARK])
    network = drawing.set("up#", filters=Filter.GUARDS).network()
    assert Round(network, network.job(), tmp_path).score.targets.last_hops.share == 1


def test_so_it_does_if_one_vantage_meets_both_at_one_distance(tmp_path):
    drawing = Drawing(4).link("core a0 a1 edge").link("core b0 b1 edge")
    network = (
        drawing.sites("a1 edge", 1, 6, [Fate.DARK]).set("up#", filters=Filter.GUARDS).network()
    )
    assert Round(network, network.job(), tmp_path).score.targets.last_hops.share == 1


def test_an_end_that_has_lasted_and_is_found_again_waits_out_no_second_outage(monkeypatch):
    look, looks = SecondLooks._look, []

    async def look_and_trace_again(self, prefix, *args):
        await look(self, prefix, *args)
        looks.append(prefix)
        if len(looks) == 1:
            await self._block.trace(prefix)

    monkeypatch.setattr(SecondLooks, "_look", look_and_trace_again)
    count_right(Drawing(4).sites("core agg edge", 1, 1, [Fate.DARK]))
    assert looks == [0]


def ends_at_a_stop(drawing):
    """As a shard saves them before any witness is heard."""

    def only_the_stopped(count):
        count.prober.alive = [0, 1]

    first = Count(drawing.network(), prepare=only_the_stopped)
    assert len(first.wrong()) == len(first.ends)
    return findings(first)


@pytest.mark.parametrize("filters", [Filter.DROPS_PROBES, Filter.DROPS_PROBES | Filter.REJECTS])
@pytest.mark.parametrize("blocked", [0, 19, 20])
def test_a_successor_takes_no_stop_for_settled_whatever_was_blocked_since(filters, blocked):
    drawing = stopped(4, [(0, 1), (0, 1)], 20, Fate.DARK).set("pe#", filters=filters)
    network = drawing.network()
    job = network.job()
    space = [Prefix(network.target(n), 128) for n in range(blocked)]
    count = Count(network, replace(job, blocklist=tuple(space)), saved=ends_at_a_stop(drawing))
    assert not count.wrong()
    assert count.unfinished() == dict.fromkeys(range(blocked), Ending.BLOCKED)


def test_a_witness_that_drops_out_is_replaced_and_no_other_is_owed(monkeypatch):
    hear, heard = Stops._hear, set()

    async def first_leaves(self, view, *args):
        if not heard:
            self._context.prober.alive.remove(view.vantage)
        heard.add(view.vantage)
        return await hear(self, view, *args)

    monkeypatch.setattr(Stops, "_hear", first_leaves)
    count = count_right(Drawing(100).sites("core agg edge", 1, 4))
    assert len(heard) == 1 + 2  # one for each dark prefix
    assert not count.census.appeals.awaited


def test_a_last_hop_with_two_ways_in_that_only_ignores_probes_stands(tmp_path):
    drawing = Drawing(4, "gw# up# in#").link("in0|in1 a0 a1 edge").link("in2|in3 b0 b1 edge")
    network = drawing.sites("a1 edge", 1, 3, [Fate.DARK]).network()
    assert Round(network, network.job(), tmp_path).score.targets.last_hops.share == 1
