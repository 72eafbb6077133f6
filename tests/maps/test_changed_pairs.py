"""How `diff` says that each pair has changed, and what it blames."""

import json
from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.inputs import parse_pairs, parse_prefix
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.changes import render
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.diff import diff, pair_changes
from hopfleet.maps.reader import Map
from tests.support.known import known_issue
from tests.support.maps import Sketch, prefix, short


def built(directory, *sketches):
    return [each.build(directory / str(n), n) for n, each in enumerate(sketches, 1)]


def traced(*paths, **probe):
    sketch = Sketch(len(paths), vantages=1)
    for number, path in enumerate(paths):
        sketch.route(0, number, path, **probe)
    return sketch


def changes(maps, *pairs):
    asked = parse_pairs((f"v{vantage}", prefix(number)) for vantage, number in pairs)
    return [each.changes for each in pair_changes(*maps, asked)]


def ends(links):
    return [(short(link.near.address), short(link.far.address)) for link in links]


def test_prefixes_that_become_unreachable_are_reported(tmp_path):
    rounds = [traced(*[[1, 2, 9]] * 3, ending=e) for e in (Ending.REACHED, Ending.UNREACHABLE)]
    answer = diff(*(maps := built(tmp_path, *rounds)), limit=2)
    (change,) = answer.endings
    assert (answer.ending_count, change.count, change.prefixes) == (3, 3, [prefix(0), prefix(1)])
    lines = list(render.diff(answer))
    assert lines[0] == "map 1 to map 2: 3 of 3 paths changed"
    assert "3 prefixes went from reached to unreachable (no route)" in lines
    assert changes(maps, (0, 2)) == [["ending"]]


def test_an_ending_that_differs_only_by_its_vantage_is_no_change(tmp_path):
    old, new = Sketch(1), Sketch(1)
    old.route(0, 0, [1, 2, 9], Ending.REACHED)
    new.route(1, 0, [3, 2, 9], Ending.DARK)
    new.hop(0, 0, 4, "2001:db8:1::1", outcome=Outcome.REACHED)
    assert diff(*built(tmp_path, old, new)).ending_count == 0


def test_what_a_map_lacks_is_unconfirmed_and_never_the_same(tmp_path):
    old, new = Sketch(3, vantages=3), Sketch(2, vantages=2)
    for sketch in old, new:
        sketch.route(0, 0, [1, 2, 9])
    old.route(0, 1, [1, 2, 8])
    maps = built(tmp_path, old, new)
    assert changes(maps, (0, 0), (1, 0), (0, 1), (2, 0), (0, 2)) == [[], *[["unconfirmed"]] * 4]
    assert "1 vantage removed: v2" in render.diff(diff(*maps))
    assert diff(*maps[::-1]).vantages_added == ["v2"]
    for pair in (3, 0), (0, 3):
        with pytest.raises(InputError):
            changes(maps, pair)


@pytest.mark.parametrize(
    ("flow", "has_link", "expected"),
    [(0, True, []), (2, True, ["unconfirmed"]), (0, False, ["unconfirmed"])],
)
def test_a_branch_was_only_missed_if_its_link_is_there_and_a_flow_held(
    tmp_path, flow, has_link, expected
):
    old, new = traced([1, 2, 3, 8, 9]), traced([1, 2, 3, 8, 9], flow=flow)
    old.probe(0, 0, [1, 2, 4, 7, 9], flow=1)
    old.link([2, 4, 7, 9])
    new.link([2, 4] * has_link)
    assert changes(built(tmp_path, old, new), (0, 0)) == [expected]


@pytest.mark.parametrize(("flows", "expected"), [(2, ["unconfirmed"]), (20, [])])
def test_a_branch_is_not_new_if_it_drew_none_of_many_repeated_flows(tmp_path, flows, expected):
    old, new = traced([1, 2, 3, 8, 9]), traced([1, 2, 3, 8, 9])
    for flow in range(flows):
        for sketch in old, new, old, new:  # a probe that was sent again is no further flow
            sketch.probe(0, 0, [1, 2, 3], flow=flow)
    new.probe(0, 0, [1, 2, 4, 7, 9], flow=99)
    new.link([2, 4, 7, 9])
    assert changes(built(tmp_path, old, new), (0, 0)) == [expected]


@pytest.mark.parametrize(("flow", "expected"), [(0, ["latency"]), (1, ["unconfirmed"])])
def test_the_same_flow_has_become_slower(tmp_path, flow, expected):
    old, new = traced([1, 2, 9], rtt_ms=130), traced([1, 2, 9], rtt_ms=255, flow=flow)
    maps = built(tmp_path, old, new)
    history = path_history(maps, "v0", prefix(0))
    assert changes(maps, (0, 0)) == [expected] == [history.versions[0].changes]
    text = "\n".join(render.path_history(history, every_path=False))
    assert ("round trip 130.0 ms, now 255.0 ms" in text) == (flow == 0)
    (text,) = render.pair_changes(*pair_changes(*maps, parse_pairs([("v0", prefix(0))])))
    assert ("round trip 130.0 ms, now 255.0 ms" in text) == (flow == 0)


def test_one_slow_reply_confirms_no_change(tmp_path):
    old, new = traced([1, 2, 9]), traced([1, 2, 9], flow=1)
    new.hop(0, 0, 3, 9, rtt_ms=80)
    assert changes(built(tmp_path, old, new), (0, 0)) == [["unconfirmed"]]


def test_a_link_is_blamed_for_paths_that_now_stop_before_it(tmp_path):
    maps = built(tmp_path, traced([1, 2, 3, 8], [1, 2, 3, 9]), traced([1, 2], [1, 2]))
    answer = diff(*maps)
    assert (ends(answer.gone.links), ends(answer.bypassed.links)) == ([(2, 3)], [(3, 8), (3, 9)])
    assert changes(maps, (0, 0), (0, 1)) == [["path"]] * 2


def test_links_on_just_the_same_paths_are_named_as_alternatives(tmp_path):
    maps = built(tmp_path, traced([10, 20, 30, 90]), traced([10, 40, 50, 90]))
    (cause,) = diff(*maps).causes
    assert (ends(cause.links), ends(cause.alternatives)) == ([(10, 20)], [(20, 30)])


def test_a_router_is_blamed_where_no_one_link_will_do(tmp_path):
    rounds = (
        traced([1, 10, via, out, 80], [1, 20, via, out + 10, 90])
        for via, out in ((30, 40), (35, 60))
    )
    (cause,) = diff(*built(tmp_path, *rounds)).causes
    assert (cause.kind, cause.moved.pairs) == ("router_down", 2)


def test_the_command_gives_a_line_for_each_pair(tmp_path):
    built(tmp_path, traced([1, 2, 9], [1, 3, 8]), traced([1, 2, 9], [1, 4, 8]))
    (pairs := tmp_path / "pairs.csv").write_text(
        f"vantage,prefix\nv0,{prefix(1)}\nv0,{prefix(0)}\n"
    )
    arguments = "diff", tmp_path / "1", tmp_path / "2", "--pairs", pairs, "--json"
    assert list(
        map(json.loads, CliRunner().invoke(app, list(map(str, arguments))).output.splitlines())
    ) == [
        {"vantage": "v0", "prefix": prefix(1), "changes": ["path"]},
        {"vantage": "v0", "prefix": prefix(0), "changes": []},
    ]


def test_a_failed_link_is_told_from_those_that_only_lost_their_traffic(tmp_path):
    """Two sites have one branch each across x > y, and a third has none."""
    drawing = Drawing(2, rate=2000, burst=200)
    for site in range(2):
        drawing.sites("core in# x y out# edge#", targets=3)
        drawing.link(f"core p{site} q{site} r{site} s{site} edge{site}")
    drawing.sites("core z edge#", targets=3).reroute("x y", "x spare y", at_s=1e6)
    before = drawing.network()
    after = before.without_link(int(np.unique(before.failures["link"])[0]))
    old = Map(simulate(before, before.job(), tmp_path / "1").map_dir)
    new = Map(simulate(after, after.job(), tmp_path / "2", old.directory).map_dir)

    def routers(link):
        found = (parse_prefix(end.address).network for end in (link.near, link.far))
        return [drawing.names[before.router_of(address)] for address in found]

    answer = diff(old, new)
    assert [(each.kind, each.moved.pairs) for each in answer.causes] == [("link_down", 12)]
    assert list(map(routers, answer.gone.links)) == [["x", "y"]]
    assert answer.bypassed.count == 8
    assert [each.kind for each in diff(new, old).causes] == ["link_up"]
    targets = [before.prefix_text(number) for number in range(9)]
    pairs = list(product(["v000", "v001"], targets))
    found = [each.changes for each in pair_changes(old, new, parse_pairs(pairs))]
    assert found == ([["branch"]] * 6 + [[]] * 3) * 2
    assert found == [path_history([old, new], *pair).versions[0].changes for pair in pairs]


def test_no_vantage_that_is_asked_for_is_dropped(tmp_path):
    (map_,) = built(tmp_path, Sketch())
    at, both = str(map_.directory), ["--vantage=v0", "--vantage=v1", "--json"]
    lines = CliRunner().invoke(app, ["path", "--map", at, prefix(0), *both]).output.splitlines()
    assert [json.loads(line)["vantage"] for line in lines] == ["v0", "v1"]
    for command in ["diff", at, at], ["history", "--map", at, prefix(0)]:
        assert "only once" in str(CliRunner().invoke(app, command + both).exception)


@pytest.mark.parametrize(("is_measured", "expected"), [(False, []), (True, ["unconfirmed"])])
def test_another_guess_between_two_ways_that_both_held_is_no_change(
    tmp_path, is_measured, expected
):
    old, new = Sketch(3, vantages=1), Sketch(3, vantages=1)
    for sketch, side in (old, [30, 35]), (new, [40, 45]):
        sketch.route(0, 0, [10, 30, 35, 70])
        sketch.route(0, 1, [10, 40, 45, 80])
        sketch.join(2, 0, [10, *side, 60])
        sketch.onward(2, [60, 90])
        for table, *row in ("trees", None), ("members", 2), ("ends", Ending.DARK, 0, 0, 5, 90):
            sketch.add(table, 2, *row)
        sketch.hop(0, 2, 5, 90)
        sketch.probe(0, 2, [10, *side] * is_measured, flow=side[0])
    assert changes(built(tmp_path, old, new), (0, 2)) == [expected]


def test_a_router_that_only_fell_silent_is_not_blamed(tmp_path):
    maps = built(tmp_path, *(traced(*[[10, hop, 30, 90]] * 10) for hop in (20, None)))
    for order in maps, maps[::-1]:
        assert (diff(*order).causes, changes(order, (0, 0))) == ([], [["unconfirmed"]])


def test_a_withdrawn_specific_prefix_is_not_the_same_as_its_cover(tmp_path):
    cover, specific = "3fff:1::/32", "3fff:1:5::/48"
    old, new = Sketch([cover, specific], vantages=1), Sketch([cover], vantages=1)
    for sketch in old, new:
        sketch.route(0, 0, [1, 2, 3])
    old.route(0, 1, [1, 7, 8])
    maps, asked = built(tmp_path, old, new), parse_pairs([("v0", "3fff:1:5::1"), ("v0", cover)])
    for order in maps, maps[::-1]:
        found = [(each.prefix, each.changes) for each in pair_changes(*order, asked)]
        assert found == [(specific, ["unconfirmed"]), (cover, [])]
    now, was = path_history(maps, "v0", specific).versions
    assert (was.route.prefix, now.route.prefix, now.change) == (specific, cover, "unconfirmed")
    assert (now.changes, now.lost) == (["unconfirmed"], [])
    assert list(map(short, now.only_before)) == [7, 8]


def test_ways_part_where_one_of_them_ends(tmp_path):
    maps = built(tmp_path, traced([1, 2, 3, 4, 5]), traced([1, 2, 3]))
    (cut,), (grown,) = diff(*maps).reroutes, diff(*maps[::-1]).reroutes
    assert (short(cut.at.address), short(cut.before.address), cut.ends) == (3, 4, "after")
    assert (short(grown.at.address), grown.ends, short(grown.after.address)) == (3, "before", 4)
    assert (cut.after, grown.before) == (cut.at, grown.at)
    assert f"      was {cut.before.address}, now the end" in render.diff(diff(*maps))


@pytest.mark.parametrize(("replies", "expected"), [(1, "unconfirmed"), (2, "latency")])
def test_a_slower_last_link_is_never_the_same(tmp_path, replies, expected):
    old, new = traced([1, 2, 9], rtt_ms=9), traced([1, 2, 9], rtt_ms=109)
    new.rows["hops"][:2] = old.rows["hops"][:2]
    for _ in range(replies - 1):
        new.hop(0, 0, 3, 9, rtt_ms=110)
    assert changes(built(tmp_path, old, new), (0, 0)) == [[expected]]


def test_an_ending_has_not_changed_just_because_its_only_witness_was_away(tmp_path):
    old, new = Sketch(1), Sketch(1)
    old.route(0, 0, [1, 2, 9], Ending.REACHED)
    new.route(1, 0, [1, 2, 9], Ending.DARK)
    maps = built(tmp_path, old, new)
    assert (diff(*maps).ending_count, changes(maps, (1, 0))) == (0, [["unconfirmed"]])


@pytest.mark.parametrize(("silent", "expected"), [(10, "ending"), (1, "unconfirmed")])
def test_a_watched_pair_that_lost_its_answer_borrows_none(tmp_path, silent, expected):
    rounds = Sketch(1), Sketch(1)
    for sketch in rounds:
        sketch.job = replace(sketch.job, watched=((1, 0),))
        sketch.route(0, 0, [1, 2, 9], Ending.REACHED)
        sketch.probe(1, 0, [1, 2, 9])
        sketch.approach(1, [1, 2])
        sketch.add("crossings", 0, 1, 2, 2)
    rounds[0].hop(1, 0, 4, "2001:db8:1::1", outcome=Outcome.REACHED)
    rounds[1].probe(1, 0, [1, 2, 9, *[None] * silent])
    assert changes(built(tmp_path, *rounds), (0, 0), (1, 0)) == [[], [expected]]


def test_an_outage_shows_though_the_old_tracer_is_away(tmp_path):
    old, new = Sketch(1), Sketch(1)
    old.route(0, 0, [1, 2, 9], Ending.REACHED)
    old.approach(1, [3, 2])
    old.add("crossings", 0, 1, 2, 2)
    new.route(1, 0, [3, 2, 9], Ending.UNREACHABLE)
    assert diff(*built(tmp_path, old, new)).ending_count == 1


def test_a_pair_that_lost_a_branch_which_only_its_neighbour_showed_is_not_the_same(tmp_path):
    old, new = (traced([1, 2, 3, 8, 9], [1, 2, 3, 8, 19]) for _ in range(2))
    old.probe(0, 0, [1, 2, 4, 5, 7, 9], flow=1)  # both prefixes had this branch
    old.link([2, 4, 5, 7, 9])
    new.probe(0, 0, [1, 2, 3, 8, 9], flow=1)
    assert all(changes(built(tmp_path, old, new), (0, 0), (0, 1)))


def test_a_pair_beside_a_diamonds_lost_side_is_not_the_same(tmp_path):
    old, new = (traced([1, 2, 3, 8, 9], [1, 2, 3, 8, 19], [1, 2, 3, 8, 29]) for _ in range(2))
    old.link([2, 4, 8])
    for flow in range(1, 4):  # so many pass for a tree without the other side
        old.probe(0, 1, [1, 2, 3, 8, 19], flow=flow)
    for prefix_, last in (0, 9), (2, 29):
        old.probe(0, prefix_, [1, 2, 4, 8, last], flow=1)
        new.probe(0, prefix_, [1, 2, 3, 8, last], flow=1)
    assert changes(built(tmp_path, old, new), (0, 0), (0, 1)) == [["branch"], ["unconfirmed"]]


def test_a_pair_on_a_bundle_that_lost_a_link_is_not_the_same(tmp_path):
    old, new = (traced([1, 2, 50, 9], [1, 2, 50, 19]) for _ in range(2))
    for sketch, link in (old, 51), (new, 50):
        sketch.add("aliases", 51, 1, 50)
        sketch.probe(0, 0, [1, 2, link, 9], flow=1)
        sketch.link([2, link, 9])
        for flow in range(1, 8):  # so many pass for a tree without the other link
            sketch.probe(0, 1, [1, 2, 50, 19], flow=flow)
    assert changes(built(tmp_path, old, new), (0, 0), (0, 1)) == [["branch"], ["unconfirmed"]]


def test_a_pair_that_lost_a_link_inside_an_unknown_branch_is_not_the_same(tmp_path):
    old, new = (traced([1, 2, 3, 8, 9], [1, 2, 3, 8, 19]) for _ in range(2))
    for sketch, inner in (old, 5), (new, 6):  # both prefixes have this branch
        sketch.probe(0, 0, [1, 2, 4, inner, 7, 9], flow=1)
        sketch.link([2, 4, inner, 7, 9])
    assert all(changes(built(tmp_path, old, new), (0, 0), (0, 1)))


def test_the_links_into_a_diamonds_end_may_have_failed_as_well_as_the_one_behind_it(tmp_path):
    old, new = traced([10, 20, 30, 50, 60]), traced([10, 20, 30])
    for sketch, way in (old, [10, 20, 40, 51, 60]), (new, [10, 20, 40]):
        sketch.probe(0, 0, way, flow=1)
        sketch.link(way)
        sketch.add("aliases", 51, 1, 50)
    new.probe(0, 0, [10, 20, 30, None, None])
    (cause,) = diff(*built(tmp_path, old, new)).causes
    assert (ends(cause.links), ends(cause.alternatives)) == ([(50, 60)], [(30, 50), (40, 51)])


@pytest.mark.parametrize(("replies", "expected"), [(8, ["unconfirmed"]), (1, [])])
def test_a_pair_behind_a_per_packet_balancer_that_lost_a_link_is_not_the_same(
    tmp_path, replies, expected
):
    old, new = (traced([1, 2, 3, 8, 9], [1, 7, 19]) for _ in range(2))
    for _ in range(replies):
        old.hop(0, 0, 3, 4, flow=1)
    old.link([2, 4, 8], per_packet=True)
    assert changes(built(tmp_path, old, new), (0, 0), (0, 1)) == [expected, []]


@known_issue("A lost branch that the old map never knew")
def test_nor_is_one_that_lost_a_link_two_routers_into_such_a_branch(tmp_path):
    old, new = (traced([1, 2, 3, 8, 9], [1, 2, 3, 8, 19]) for _ in range(2))
    for sketch, inner in (old, 5), (new, 6):  # both prefixes have this branch
        sketch.probe(0, 0, [1, 2, 4, 40, inner, 7, 9], flow=1)
        sketch.link([2, 4, 40, inner, 7, 9])
    assert all(changes(built(tmp_path, old, new), (0, 0), (0, 1)))
