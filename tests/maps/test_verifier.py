"""Ends and silences that planners have concluded, and that the saved results do not bear out."""

import pyarrow.parquet as pq
import pytest

from hopfleet.core.findings import Ending, Signals
from hopfleet.core.probes import Outcome
from hopfleet.evidence.ends import Basis
from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from tests.support.maps import Sketch, ip, path_of, prefix


@pytest.mark.parametrize(
    ("vantage", "hop", "ending"), [(0, 3, "dark"), (0, 4, "inconclusive"), (1, 3, "inconclusive")]
)
def test_a_last_hop_has_answered_its_vantage_at_its_distance(tmp_path, vantage, hop, ending):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    sketch.add("ends", 0, Ending.DARK, 0, vantage, hop, 3, Basis.SINGLE)
    sketch.build(tmp_path)
    assert pq.read_table(tmp_path / "destinations.parquet")["ending"][0].as_py() == ending


@pytest.mark.parametrize(("lost", "path"), [(0, "* * 3! 4!"), (9, "? ? 3! 4!")])
def test_no_path_begins_with_a_silence_where_a_lossy_router_has_answered(tmp_path, lost, path):
    sketch = Sketch()
    sketch.route(0, 0, [None, None, 3, 4])
    sketch.add("gaps", None, 3, 2, True)
    for second in [2] + [None] * lost:
        sketch.probe(0, 1, [None, second, 3])
    assert path_of(sketch.build(tmp_path), 0, 0) == path


@pytest.mark.parametrize(("at_two", "is_placed"), [([2] * 9, False), ([2, 7] * 9, True)])
def test_a_later_turn_of_a_passing_loop_is_no_measured_hop(tmp_path, at_two, is_placed):
    """Where its router shares its own hop with another, it may lie on branches of two lengths."""
    sketch = Sketch(2)
    for each in range(2):
        sketch.route(0, each, [1, 2, 3, 4, 5], time=1.7e9)
    for router in at_two:
        sketch.hop(0, 0, 2, router, time=1.7e9)
    sketch.probe(0, 0, [1, 2, 3, 2], flow=7, time=1.7e9 + 9)
    sketch.hop(0, 1, 4, 2, flow=8, time=1.7e9 + 9)
    map_ = sketch.build(tmp_path)
    for each in range(2):
        fourth = detailed_route(map_, "v0", prefix(each)).hops[3]
        assert (ip(2) in fourth.addresses) == is_placed


def ends_of(map_dir):
    columns = ["reason", "last_hop", "candidates"]
    rows = pq.read_table(map_dir / "destinations.parquet", columns=columns).to_pylist()
    return [tuple(row.values()) for row in rows]


@pytest.mark.parametrize("cancelled", [False, True])
def test_an_end_whose_doubt_was_never_resolved_is_unstable(tmp_path, cancelled):
    sketch = Sketch(2)
    for each in range(2):
        sketch.route(0, each, [1, 2, 3], time=1.7e9)
        sketch.add("outdated", each, 5)
    sketch.add("retraced", 0, 4)
    sketch.add("retraced", 1, 5)
    map_ = sketch.build(tmp_path, cancelled=cancelled)
    assert ends_of(tmp_path) == [("unstable", None, [ip(3)]), (None, ip(3), [])]
    first, *_, basis, _ = render.detailed_route(detailed_route(map_, "v0", prefix(0)), False)
    assert first.endswith("unfinished, its route or its answers would not hold still")
    assert basis.startswith("basis: unstable") and basis.endswith(ip(3))


def test_a_loop_that_reads_in_two_ways_is_ambiguous_and_no_outage(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("ends", 1, Ending.INCONCLUSIVE, 0, 0, 0, None, Basis.AMBIGUOUS, 5, 6)
    assert not sketch.build(tmp_path).manifest.partial
    assert ends_of(tmp_path)[1] == ("ambiguous", None, [ip(5), ip(6)])


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_reply_from_beyond_refutes_an_end_whenever_it_came(tmp_path, is_outdated):
    sketch = Sketch(2)
    sketch.probe(1, 0, [7, 2, 3, 4, 5], flow=9, time=1.7e9)
    if is_outdated:
        for table in "outdated", "retraced":
            sketch.add(table, 0, 4)
    for each in range(2):
        sketch.route(0, each, [1, 2, 3], time=1.7e9 + 50)
    sketch.build(tmp_path)
    assert ends_of(tmp_path) == [("unstable", None, [ip(3), ip(5)]), (None, ip(3), [])]


@pytest.mark.parametrize(
    ("silences", "reason"),
    [
        ([30.5, 60, 100, 150], None),
        ([10, 29.5, 30.5, 300, 400], None),
        ([35, 60, 100, 150], "unstable"),  # each may have met an outage
        ([0] * 8 + [30.5], "unstable"),  # one met the edge of an outage
    ],
)
def test_unless_other_flows_are_silent_there_at_the_same_times(tmp_path, silences, reason):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    for at_s in silences:
        sketch.hop(0, 0, 4, None, time=1.7e9 + at_s)
    for at_s in 30, 120, 210:
        sketch.probe(1, 0, [7, 2, 3, 4], flow=9, time=1.7e9 + at_s)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == reason


def test_the_targets_own_answer_refutes_a_refusal(tmp_path):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3], Ending.UNREACHABLE, time=1.7e9)
    sketch.hop(0, 0, 9, "2001:db8:1::1", outcome=Outcome.REACHED, time=1.7e9 + 50)
    sketch.build(tmp_path)
    assert ends_of(tmp_path) == [("unstable", None, [ip(3)])]


@pytest.mark.parametrize(
    "paths",
    [
        [[1, 2, 3], [1, 6, 7, 8]],  # per-packet branches of two lengths
        [[1, None, 3, 2]],  # the same, where the router is known to come first
        [[1, 2, 3, 4, 3, 4]],  # a loop that passed
    ],
)
def test_a_reply_from_further_away_need_not_be_from_beyond(tmp_path, paths):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    for path in paths:
        sketch.probe(1, 0, path, flow=9, time=1.7e9)
    sketch.build(tmp_path)
    assert ends_of(tmp_path) == [(None, ip(3), [])]


@pytest.mark.parametrize("alias", [None, 1, 2])
def test_a_likely_loop_is_ambiguous_unless_aliases_show_its_way_back(tmp_path, alias):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 3, 3, Basis.LIKELY, 3, 4)
    sketch.add("aliases", 4, Signals.COUNTER, alias)
    sketch.build(tmp_path)
    told, untold = (None, ip(3), []), ("ambiguous", None, [ip(3), ip(4)])
    assert ends_of(tmp_path) == [told if alias == 2 else untold]


@pytest.mark.parametrize(("turns", "reason"), [(2, None), (3, "unstable")])
def test_a_loop_that_loss_has_silenced_is_no_dark_end(tmp_path, turns, reason):
    """A router may well be passed twice."""
    sketch = Sketch(1)
    sketch.probe(0, 0, [1, *[None, 3] * turns], time=1.7e9)
    sketch.add("ends", 0, Ending.DARK, 0, 0, 1 + 2 * turns, 3, Basis.SINGLE)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == reason


@pytest.mark.parametrize(("for_s", "reason"), [(5, None), (50, "unstable")])
def test_nor_is_one_that_another_vantage_has_gone_round(tmp_path, for_s, reason):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3], time=1.7e9 + 100)
    for time in 1.7e9, 1.7e9 + for_s:
        sketch.probe(1, 0, [7, 2, 3, 4, 3, None, 3], time=time)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == reason


def test_unless_the_end_is_a_first_hop_with_no_router_to_turn_back_to(tmp_path):
    sketch = Sketch(1)
    sketch.probe(0, 0, [3], time=1.7e9 + 100)
    sketch.add("ends", 0, Ending.DARK, 0, 0, 1, 3, Basis.SINGLE)
    for time in 1.7e9, 1.7e9 + 50:
        sketch.probe(1, 0, [7, 2, 3, 4, 3, 4, 3], time=time)
    sketch.build(tmp_path)
    assert ends_of(tmp_path) == [(None, ip(3), [])]


def test_a_loop_that_comes_and_goes_before_a_lasting_one_is_no_end(tmp_path):
    sketch = Sketch(1)
    for turn, path in enumerate([[1, 2, 3, 4, 5, 4, 5], [1, 2, 3, 2, 3, 2, 3]] * 2):
        sketch.probe(0, 0, path, time=1.7e9 + 50 * turn)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 3, 3, Basis.SINGLE)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == "unstable"


@pytest.mark.parametrize(("for_s", "reason"), [(10, None), (90, "unstable")])
def test_nor_is_one_that_takes_turns_with_its_last_hops_refusal(tmp_path, for_s, reason):
    sketch = Sketch(1)
    sketch.probe(0, 0, [1, 2, 3, 2, 3, 2, 3], time=1.7e9 + 5)
    for later in 0, for_s:
        sketch.hop(0, 0, 4, 3, outcome=Outcome.UNREACHABLE, quoted_hop_limit=2, time=1.7e9 + later)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 3, 3, Basis.SINGLE)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == reason


def test_but_the_lasting_one_is_an_end_once_the_other_has_passed(tmp_path):
    sketch = Sketch(1)
    sketch.probe(0, 0, [1, 2, 3, None, None, 2, 3, 2, 3], time=1.7e9)
    for later in 50, 150:
        sketch.probe(0, 0, [1, 2, 3, 4, 5, 6, 5, 6, 5], time=1.7e9 + later)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 5, 5, Basis.SINGLE)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][:2] == (None, ip(5))


@pytest.mark.parametrize(
    ("ends", "reason"), [([3], None), ([3, 4], "ambiguous"), ([4], "ambiguous")]
)
def test_a_likely_loop_stands_if_other_prefixes_end_at_just_that_router(tmp_path, ends, reason):
    sketch = Sketch(3)
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 3, 3, Basis.LIKELY, 3, 4)
    for each, end in enumerate(ends, 1):
        sketch.route(0, each, [1, 2, end], time=1.7e9)
    sketch.build(tmp_path)
    assert ends_of(tmp_path)[0][0] == reason
