"""A side map lacks the other traffic that shows which link of a chain still works."""

import pytest

from hopfleet.core.job import Focus
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.changes import render
from hopfleet.maps.diff import diff
from tests.support.known import known_issue
from tests.support.maps import Sketch, ip, short

CHAIN = [(2, 3), (3, 5)]


def side_map(sketch, directory, version):
    map_ = sketch.build(directory, version)
    map_.manifest = map_.manifest.as_side(Focus((64500,), ()))
    return map_


def ends(links):
    return sorted((short(link.near.address), short(link.far.address)) for link in links)


def test_a_link_that_only_other_origins_still_use_is_not_blamed_before_the_failed_one(tmp_path):
    whole, side = Sketch(), Sketch()
    whole.route(0, 0, [1, 2, 3, 5, 9])
    whole.route(0, 1, [1, 2, 3, 8])
    side.route(0, 0, [1, 2, 4, 6, 5, 9])
    answer = diff(whole.build(tmp_path / "1"), side_map(side, tmp_path / "2", 2))
    (cause,) = answer.causes
    assert ends(cause.links + cause.alternatives) == ends(answer.gone.links) == CHAIN
    assert not answer.bypassed.count
    lines = list(render.diff(answer))
    at = lines.index("  one of these, which a side map cannot tell apart:")
    first, second = lines[at + 1 : at + 3]
    assert first.index(ip(2)) == second.index(ip(3))


@pytest.mark.parametrize(("order", "kind"), [(1, "link_down"), (-1, "link_up")])
def test_a_link_that_too_few_probes_crossed_is_a_candidate_too(tmp_path, order, kind):
    up, down = Sketch(), Sketch()
    up.route(0, 0, [1, 2, 3, 5, 9], flow=2)
    down.route(0, 0, [1, 2, 4, 6, 7, 9], flow=1)
    up.probe(0, 0, [1, 2, 3])  # the only flow of both maps, and no farther
    down.probe(0, 0, [1, 2, 4])
    maps = [side_map(it, tmp_path / str(n), n) for n, it in enumerate([up, down][::order], 1)]
    (cause,) = (each for each in diff(*maps).causes if each.kind == kind)
    assert {*CHAIN} <= {*ends(cause.links + cause.alternatives)}


def test_the_headline_does_not_pass_thin_evidence_off_as_no_change(tmp_path):
    whole, side = Sketch(), Sketch()
    whole.route(0, 0, [1, 2, 3, 5, 9], flow=2)
    side.route(0, 0, [1, 2, 4, 6, 9], flow=1)
    answer = diff(whole.build(tmp_path / "1"), side_map(side, tmp_path / "2", 2))
    assert not answer.changed.pairs
    unsure = answer.pairs_by_change["unconfirmed"]
    assert unsure and next(render.diff(answer)).endswith(f"for certain; {unsure} unconfirmed")


@known_issue("A slow side map")
def test_one_origin_is_mapped_from_many_vantages_within_two_minutes(tmp_path):
    """As it is from five. A side round is planned like any other."""
    network = Drawing(60).link("core A|A2 B").sites("B e|f g|h last", 1, 10).network()
    assert simulate(network, network.job(), tmp_path).round_s < 120
