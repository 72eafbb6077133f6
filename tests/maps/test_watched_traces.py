"""A watched pair's path and ending are those of its own trace, by the emulator's truth."""

from dataclasses import replace
from itertools import count, product
from random import Random

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.agents import _flow_fields
from hopfleet.mapfile import index as ix
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.questions import watched
from hopfleet.maps.reader import Map
from hopfleet.planner.probing import Flows
from tests.support.maps import Sketch, path_of, prefix

ENDINGS = {
    Fate.ANSWERS: ("reached", None),
    Fate.DARK: ("dark", None),
    Fate.UNREACHABLE: ("unreachable", 3),
    Fate.LATE_UNREACHABLE: ("unreachable", 3),
    Fate.NO_ROUTE: ("unreachable", 0),
    Fate.PACKET_TOO_BIG: ("packet_too_big", None),
    Fate.LOOP: ("loop", None),
}
PROMPT = [fate for fate in ENDINGS if fate != Fate.LATE_UNREACHABLE]


def drawn(chain, fates, *detours, seed=1, sites=3):
    drawing = Drawing(4, seed=seed, rate=2000, burst=200).sites(chain, sites, len(fates), fates)
    for detour, n in product(detours, range(sites)):
        drawing.link(detour.replace("#", str(n)))
    return drawing


def watch_all(network, out):
    job = network.job()
    job = replace(job, watched=tuple(product(range(4), range(len(job.targets)))))
    return Map(simulate(network, job, out).map_dir)


def answers(network, map_):
    """Each pair's ids, its line of `watched`, and its `path`."""
    lines = {(each.vantage, each.prefix): each for each in watched(map_, 1000).paths}
    for vantage, target in map_.watched:
        names = map_.vantages[vantage].name, network.prefix_text(target)
        yield vantage, target, lines[names], detailed_route(map_, *names)


def true_way(network, vantage, target):
    """Who answers the watched flow at each hop, up to the last hop."""
    flow, routers = Flows(network.job(), Random(0)).steady(vantage, target, 0), Routers(network)
    _, label, ports = _flow_fields(Method.UDP, flow.number)
    for hop in count(1):
        answer = routers.draft(vantage, Method.UDP, flow.target, label, ports, hop, 0.0)
        yield [answer.responder] if answer else []
        if answer and answer.router == network.prefixes["router"][target]:
            return


def assert_true(drawing, out):
    network = drawing.network()
    for vantage, target, line, route in answers(network, watch_all(network, out)):
        way = list(true_way(network, vantage, target))
        assert [list(map(parse, hop.addresses)) for hop in route.hops] == way
        assert {hop.evidence for hop in route.hops} <= {"measured", "silent"}
        assert (route.ending, route.code) == ENDINGS[network.prefixes["fate"][target]]
        assert (line.ending, line.hops, line.unmeasured) == (route.ending, len(way), [])
        assert [parse(line.last_hop.address)] == way[-1]
        assert line.rtt_ms >= route.hops[-1].rtt_ms
        assert not route.borrowed


@pytest.mark.parametrize("seed", [1, 2])
def test_a_longer_flow_that_broke_off_does_not_replace_the_trace(tmp_path, seed):
    drawing = drawn("core a# J# edge#", [Fate.ANSWERS] * 2, "core x# y# z# J#", seed=seed, sites=4)
    assert_true(drawing.set("J#", silent=True), tmp_path)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_last_hop_with_two_ways_in_ends_branches_of_two_lengths(tmp_path, seed):
    chain, fates = "core X# J# p#|q# edge#", [Fate.ANSWERS] * 3
    assert_true(drawn(chain, fates, "X# x# y# J#", seed=seed, sites=6), tmp_path)


@pytest.mark.parametrize("seed", [3, 4])
def test_a_flow_by_the_longer_branch_ends_at_the_last_hop(tmp_path, seed):
    chain, fates = "core X#|Y# a# edge#", [Fate.ANSWERS, Fate.DARK, Fate.UNREACHABLE]
    assert_true(drawn(chain, fates, "X# x# y# z# edge#", seed=seed), tmp_path)


@pytest.mark.parametrize("seed", [1, 2])
def test_each_ending_is_the_pairs_own_at_either_interface_of_the_last_hop(tmp_path, seed):
    assert_true(drawn("core c# a#|b# edge#", PROMPT, seed=seed), tmp_path)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_last_hop_that_has_no_route_is_on_the_path(tmp_path, seed):
    drawing = drawn("core a#|b# c# edge#", [Fate.ANSWERS, Fate.NO_ROUTE] * 2, seed=seed)
    assert_true(drawing.set("a#", silent=True), tmp_path)


def by_source(monkeypatch, fates):
    """The first two vantages meet one fate of each target, and the others another."""
    first, second = (
        drawn("core a# edge#", each, sites=1).network() for each in zip(*fates, strict=True)
    )
    others, draft = Routers(second), Routers.draft
    monkeypatch.setattr(
        Routers, "draft", lambda self, v, *rest: draft(others if v > 1 else self, v, *rest)
    )
    return first


def test_vantages_that_fare_differently_at_one_last_hop_are_told_so(tmp_path, monkeypatch):
    fates = list(product(PROMPT, PROMPT))
    network = by_source(monkeypatch, fates)
    for vantage, target, line, route in answers(network, watch_all(network, tmp_path)):
        own, other = fates[target][vantage > 1], fates[target][vantage <= 1]
        if route.borrowed:  # the silence may be a rate limit's
            assert (own, line.ending) == (Fate.DARK, "inconclusive")
            assert ENDINGS[other][0] in ("unreachable", "packet_too_big")
        elif route.status == "traced":
            assert (route.ending, route.code) == ENDINGS[own]
            assert line.ending == route.ending


def test_each_pair_waits_for_its_own_late_refusal(tmp_path):
    assert_true(drawn("core a# edge#", [Fate.LATE_UNREACHABLE] * 2), tmp_path)


def test_a_vantage_that_alone_is_refused_late_is_not_dark(tmp_path, monkeypatch):
    fates = [(Fate.DARK, Fate.LATE_UNREACHABLE), (Fate.LATE_UNREACHABLE, Fate.DARK)] * 4
    network = by_source(monkeypatch, fates)
    for vantage, target, line, _ in answers(network, watch_all(network, tmp_path)):
        assert line.ending != "dark" or fates[target][vantage > 1] == Fate.DARK


@pytest.mark.parametrize("seed", range(71, 77))
def test_a_loop_ends_at_its_last_hop_by_any_way_in(tmp_path, seed):
    detours = "h0x# e0a# e0b# edge#", "core e1a# e1b# edge#"
    assert_true(drawn("core h0x#|h0y# edge#", [Fate.LOOP], *detours, seed=seed), tmp_path)


@pytest.mark.parametrize(
    ("reply", "told"),
    [
        ({"outcome": Outcome.UNREACHABLE, "code": 1}, ("unreachable", 1, False)),
        ({"outcome": Outcome.PACKET_TOO_BIG}, ("packet_too_big", None, False)),
        ({"outcome": Outcome.TIME_EXCEEDED}, ("reached", None, True)),
        # No host has that other address.
        (
            {"outcome": Outcome.UNREACHABLE, "code": 3, "target": "2001:db8:1::77"},
            ("reached", None, True),
        ),
    ],
)
def test_an_unwatched_pair_has_its_own_ending_or_is_told_whose(tmp_path, reply, told):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.join(0, 1, [7, 2])
    sketch.hop(1, 0, 3, 3, **reply)
    route = detailed_route(sketch.build(tmp_path), "v1", prefix(0))
    assert (route.ending, route.code, route.borrowed) == told


def test_a_refusal_that_was_outdated_is_no_pairs_ending(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.hop(1, 0, 3, 2, outcome=Outcome.UNREACHABLE)
    sketch.add("outdated", 0, next(sketch.ids))
    sketch.route(0, 0, [1, 2, 3])
    sketch.join(0, 1, [7, 2])
    assert detailed_route(sketch.build(tmp_path), "v1", prefix(0)).ending == "dark"


def test_a_map_without_the_tables_of_endings_answers(tmp_path):
    network = drawn("core a# edge#", PROMPT, sites=1).network()
    map_ = watch_all(network, tmp_path)
    bare = {"refusals": ix.Refusals(), "watched_ends": ix.WatchedEnds(), "arrivals": ix.Arrivals()}
    map_.index = replace(map_.index, **bare)
    for _, target, line, route in answers(network, map_):
        assert line.ending == route.ending == ENDINGS[PROMPT[target]][0]
        assert (line.hops, line.borrowed) == (5, route.borrowed)


@pytest.mark.parametrize(
    ("recovers", "path", "line"),
    [(False, "1! 2! ?", ("unreachable", 3, [3])), (True, "1! 2! 3! 4!", ("reached", 4, []))],
)
def test_a_refusal_in_mid_path_stands_unless_the_flow_later_got_through(
    tmp_path, recovers, path, line
):
    sketch = Sketch(1, vantages=2)
    sketch.job = replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3, 4], Ending.REACHED)
    sketch.join(0, 1, [1, 2])
    sketch.probe(1, 0, [1, 2, 3, 4] if recovers else [1, 2])
    sketch.hop(1, 0, 3, 2, outcome=Outcome.UNREACHABLE, quoted_hop_limit=2)
    if recovers:
        sketch.hop(1, 0, 5, "2001:db8:1::1", outcome=Outcome.REACHED)
    map_ = sketch.build(tmp_path)
    (own,) = watched(map_).paths
    assert (path_of(map_, 1, 0), (own.ending, own.hops, own.unmeasured)) == (path, line)


def test_a_trace_from_before_a_route_change_measures_nothing(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.job = replace(sketch.job, watched=((1, 0),))
    sketch.probe(1, 0, [7, 2, 5, 4])
    sketch.add("outdated", 0, next(sketch.ids))
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.join(0, 1, [7, 2])
    assert watched(sketch.build(tmp_path)).paths[0].unmeasured == [1, 2, 3, 4]


def test_a_pair_is_traced_again_when_its_results_are_outdated(tmp_path, monkeypatch):
    """The planner takes some of these outages for a change of route."""
    network, draft = (
        drawn("core a#|b# edge#", [Fate.UNREACHABLE] * 4, sites=2).network(),
        Routers.draft,
    )
    for at_s in 7, 6, 6.5, 7.5, 8, 5:

        def cut(self, *probe, at_s=at_s):
            answer, (hop_limit, sent_s) = draft(self, *probe), probe[-2:]
            return None if hop_limit > 2 and 0 < sent_s - self._began_s - at_s < 60 else answer

        monkeypatch.setattr(Routers, "draft", cut)
        assert watched(watch_all(network, tmp_path / str(at_s))).in_doubt == 0
