"""Changes that another prefix's balancer, or a silence, could hide from `diff` and `history`."""

from dataclasses import replace
from itertools import permutations, product

import pytest

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Source
from hopfleet.lab.simulator import simulate
from hopfleet.maps.changes import render
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.diff import diff
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, prefix, short

VANTAGES, TARGETS = 3, 3  # the first site's targets are watched


def drawing():
    return Drawing(VANTAGES, rate=2000, burst=200)


def rounds(directory, *drawings):
    maps = []
    for number, network in enumerate(each.network() for each in drawings):
        job = replace(network.job(), watched=tuple(product(range(VANTAGES), range(TARGETS))))
        previous = maps[-1].directory if maps else None
        maps.append(Map(simulate(network, job, directory / str(number), previous).map_dir))
    return maps


def changes(maps, targets):
    pairs = product(maps[0].vantages, targets)
    found = (path_history(maps, vantage.name, target) for vantage, target in pairs)
    return {history.versions[0].change for history in found}


def targets_of(site):
    return [f"3fff:{site + 1}:{n}::/48" for n in range(TARGETS)]


def sketched(directory, *sketches):
    return [each.build(directory / str(n), n) for n, each in enumerate(sketches, 1)]


def traced(path, **probe):
    sketch = Sketch()
    sketch.route(0, 0, path, **probe)
    return sketch


def gaps(found):
    return [(short(link.near.address), short(link.far.address), link.gap) for link in found.links]


def test_a_change_of_provider_counts_though_another_prefix_is_balanced_over_both(tmp_path):
    def through(provider):
        drawn = drawing().widen("core a|b join", 1)  # so that both drawings number alike
        drawn.sites(f"core {provider} join edge0", 1, TARGETS)
        return drawn.sites("core a|b join edge1", 1, TARGETS)

    maps = rounds(tmp_path, through("a"), through("b"))
    assert (changes(maps, targets_of(0)), changes(maps, targets_of(1))) == ({"rerouted"}, {"same"})
    answer = diff(*maps)
    assert (answer.pairs_rerouted, answer.pairs_unconfirmed) == (VANTAGES * TARGETS, 0)


@pytest.mark.parametrize("order", [1, -1])
def test_a_detour_through_silent_routers_is_a_reroute(tmp_path, order):
    def rerouted(at_s):
        drawn = drawing().sites("core x# join# k# edge#", 2, TARGETS, [Fate.ANSWERS])
        drawn.reroute("x0 join0", "x0 s t join0", at_s).set("s t", silent=True)
        return drawn.set("join#", source=Source.LOOPBACK)

    maps = rounds(tmp_path, *[rerouted(1e6), rerouted(0)][::order])
    assert (changes(maps, targets_of(0)), changes(maps, targets_of(1))) == ({"rerouted"}, {"same"})
    answer, expected = diff(*maps), [0, 2][::order]
    (change,) = answer.reroutes
    assert [change.pairs, change.gap_before, change.gap_after] == [VANTAGES * TARGETS, *expected]
    assert [link.gap for link in answer.gone.links + answer.appeared.links] == expected
    assert f" * * {change.after.address}" in "\n".join(render.diff(answer))


@pytest.mark.parametrize("hashed", [{}, {"hashed": Hashed.PACKET}])
def test_a_balancer_with_a_silent_branch_reroutes_nothing(tmp_path, hashed):
    drawn = drawing().sites("core x join k edge#", 2, TARGETS).link("x s t join")
    drawn.set("s t", silent=True).set("join", source=Source.LOOPBACK).set("x", **hashed)
    # Behind such a per-packet balancer, chance leaves more or fewer paths partly unknown.
    answers = [diff(*pair) for pair in permutations(rounds(tmp_path, *[drawn] * 3), 2)]
    assert sum(each.pairs_compared for each in answers) >= 2 * VANTAGES * TARGETS
    for answer in answers:
        assert (answer.pairs_rerouted, answer.gone.count, answer.appeared.count) == (0, 0, 0)


@pytest.mark.parametrize(
    ("was", "now"),
    [
        ([1, 2, 3, 9], [1, None, 2, 3, 9]),
        ([1, None, 2, 3, 9], [1, None, None, 2, 3, 9]),
        ([1, 2, 3, 9], [None, 1, 2, 3, 9]),
    ],
)
@pytest.mark.parametrize(("flow", "change"), [(0, "rerouted"), (1, "unconfirmed")])
def test_another_silence_is_a_change(tmp_path, was, now, flow, change):
    maps = sketched(tmp_path, traced(was), traced(now, flow=flow))
    assert path_history(maps, "v0", prefix(0)).versions[0].change == change


def test_a_link_with_another_gap_is_not_gone_without_a_proof(tmp_path):
    answer = diff(*sketched(tmp_path, traced([1, 2, 9]), traced([1, None, 2, 9], flow=1)))
    assert (gaps(answer.not_looked_at), gaps(answer.first_seen)) == ([(1, 2, 0)], [(1, 2, 1)])
    assert (answer.gone.count, answer.appeared.count) == (0, 0)


@pytest.mark.parametrize(("flow", "change"), [(0, "rerouted"), (1, "unconfirmed")])
def test_a_silence_that_ends_at_a_new_interface_of_one_router_is_a_change(tmp_path, flow, change):
    old, new = traced([1, None, 2, 8, 9]), traced([1, None, 3, 8, 9], flow=flow)
    old.add("aliases", 2, 1, 3)
    maps = sketched(tmp_path, old, new)
    assert path_history(maps, "v0", prefix(0)).versions[0].change == change


def test_a_flow_that_moves_to_a_new_branch_is_rerouted_though_the_reference_path_stays(tmp_path):
    old, new = traced([1, 2, 3, 8, 9]), traced([1, 2, 3, 8, 9])
    for sketch, branch in (old, 4), (new, 5):
        sketch.probe(0, 0, [1, 2, branch, 8], flow=1)
        sketch.link([2, branch, 8])
    (change,) = diff(*sketched(tmp_path, old, new)).reroutes
    assert [short(each.address) for each in (change.at, change.before, change.after)] == [2, 4, 5]


def test_a_prefix_that_moves_between_two_branches_proves_nothing_of_a_balanced_one(tmp_path):
    old, new = Sketch(), Sketch()
    for sketch, branch in (old, 3), (new, 4):
        sketch.route(0, 0, [1, branch, 5, 8])
        sketch.route(0, 1, [1, branch, 5, 9], flow=branch)
    old.probe(0, 1, [1, 4, 5], flow=4)
    new.route(0, 2, [1, 3, 5, 7])  # the branch itself is still there
    old.add("siblings", 3, 4, False)
    answer = diff(*sketched(tmp_path, old, new))
    assert [(change.prefix, change.pairs) for change in answer.reroutes] == [(prefix(0), 1)]


def test_a_flow_that_moves_between_known_branches_reroutes_the_members_of_its_tree(tmp_path):
    old, new = Sketch(), Sketch()
    for sketch, taken, other in (old, 3, 4), (new, 4, 3):
        sketch.route(0, 0, [1, 2, taken, 8, 9])
        sketch.link([2, other, 8])
        sketch.add("members", 1, 0)
        sketch.probe(0, 1, [1, 2, other, 8, 9], flow=other)
        sketch.add("ends", 1, Ending.DARK, 0, 0, 5, 9)
    maps = sketched(tmp_path, old, new)
    found = [path_history(maps, "v0", prefix(n)).versions[0].change for n in (0, 1)]
    assert found == ["rerouted", "rerouted"]


def test_a_history_tells_of_another_ending_after_the_same_hops(tmp_path):
    rounds = [traced([1, 2, 9], ending=ending) for ending in (Ending.REACHED, Ending.DARK)]
    history = path_history(sketched(tmp_path, *rounds), "v0", prefix(0))
    lines = list(render.path_history(history, every_path=False))
    assert lines[1].endswith(": another ending; the same hops, but for balancers")
    assert history.versions[0].changes == ["ending"]
    assert lines[2] == "  nothing answers after the last hop"
    assert "  the target answered" in lines[3:]
