"""A loop is read in waves, and once for all the prefixes that enter it."""

from collections import Counter

import pytest

from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate, Filter, Source
from hopfleet.planner.last_hops.stops import Stops
from hopfleet.planner.last_hops.waves import doubling
from hopfleet.planner.last_hops.ways_in import WaysIn
from tests.support.census import Count


def loop(prefixes):
    return Drawing(12).sites("core mid agg edge", targets=prefixes, fates=[Fate.LOOP])


def may_have_turned(prefixes):
    """Its way in shows an address twice, and differs from flow to flow."""
    drawing = loop(prefixes).set("agg", echoes=True).set("core mid", answers_from="fe80::1")
    drawing.widen("mid agg", 4)
    return drawing


def reads_in_two_ways(prefixes):
    return loop(prefixes).set("edge", source=Source.LOOPBACK).set("up#", filters=Filter.GUARDS)


def test_waves_double_up_to_their_total():
    assert [len(wave) for wave in doubling(96, 8)] == [8, 8, 16, 32, 32]


def test_flows_that_look_for_an_earlier_turn_go_together():
    count = Count(may_have_turned(1).network())
    assert not count.wrong() and not count.misplaced()
    assert count.prober.kinds["turn"] > 200
    assert count.heard_at[0] < 25


@pytest.mark.parametrize("draw", [loop, may_have_turned, reads_in_two_ways])
def test_further_prefixes_share_a_loops_reading(draw):
    """Over several seeds, since the flows decide how many ways in are read."""
    further = []
    for seed in range(8):
        few, many = (Count(draw(prefixes).network(), seed=seed) for prefixes in (20, 60))
        assert not many.wrong() and not many.misplaced()
        further.append((many.probes - few.probes) / 40)
    assert sum(further) / len(further) < 50


def test_a_router_that_answers_from_its_egress_starts_few_searches_for_an_earlier_turn():
    """It shows both ends of a link, as a turn does."""
    drawing = Drawing().sites("core far# near# mid# agg# edge#", 40, 1, [Fate.LOOP])
    count = Count(
        drawing.set("agg#", echoes=True).set("far#", source=Source.TO_DESTINATION).network()
    )
    assert not count.wrong() and not count.misplaced()
    assert count.prober.kinds["turn"] < 5 * 40


def test_other_ways_into_a_loop_are_not_all_read_if_the_first_ones_tell(monkeypatch):
    enter, tries = WaysIn._enter, []
    monkeypatch.setattr(WaysIn, "_enter", lambda *args: tries.append(args) or enter(*args))
    drawing = loop(1).set("edge", source=Source.LOOPBACK).set("agg edge", echoes=True)

    def guarded_goes_first(count):
        pick = count.census.vantages.pick
        count.census.vantages.pick = lambda others: pick(others) if 0 in others else 0

    network = drawing.set("up0", filters=Filter.GUARDS).network()
    count = Count(network, prepare=guarded_goes_first)
    assert not count.wrong() and not count.unfinished()
    assert 0 < len(tries) <= 3


@pytest.mark.parametrize("seed", range(3))
def test_a_witness_that_takes_a_loops_silent_router_for_the_end_is_heard_once(monkeypatch, seed):
    find, heard = Stops.find, Counter()

    async def counted(stops, case):
        found = await find(stops, case)
        heard.update((prefix, end) for prefix, end in found.items() if end)
        return found

    monkeypatch.setattr(Stops, "find", counted)
    shape = ["looping=0.5", "prefixes=120", "silent=0.15", "link_failures=0"]
    count = Count(Profile.named("plain", SIZES["small"], shape).network(seed), seed=seed)
    assert not count.wrong() and not count.misplaced()
    assert max(heard.values(), default=0) <= 2
