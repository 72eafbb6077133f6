"""A map says what it lacks."""

from hopfleet.core.findings import Ending
from hopfleet.mapfile.manifest import Missing
from tests.support.maps import Sketch, path_of


def test_vantages_without_paths_are_named_with_the_reason(tmp_path):
    sketch = Sketch(1, vantages=4)
    sketch.route(0, 0, [1, 2])
    sketch.probe(1, 0, [None, None])
    sketch.probe(2, 0, [7, None])
    manifest = sketch.build(tmp_path).manifest
    assert manifest.missing.vantages == {"v1": "no_reply", "v2": "no_path", "v3": "no_probes"}
    assert manifest.partial
    assert not manifest.is_empty


def test_a_last_hop_that_did_not_answer_toward_the_prefix_is_withdrawn(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2])
    sketch.probe(0, 1, [1])
    sketch.add("ends", 1, Ending.DARK, 0, 0, 2, 2)
    manifest = sketch.build(tmp_path).manifest
    assert (manifest.traced, manifest.partial) == (1, True)
    assert manifest.missing == Missing({"inconclusive": 1})


def test_a_round_without_replies_is_empty_unless_nothing_was_wanted(tmp_path):
    for ending, is_empty in (Ending.NO_REPLY, True), (Ending.BLOCKED, False):
        sketch = Sketch(1)
        sketch.add("ends", 0, ending, 0, 0, 0, None)
        manifest = sketch.build(tmp_path / ending.name).manifest
        assert (manifest.is_empty, manifest.partial) == (is_empty, is_empty)


def test_a_cancel_withdraws_what_was_due_to_be_traced_again(tmp_path):
    sketch = Sketch(3, vantages=1)
    for prefix in range(3):
        sketch.route(0, prefix, [1, 2])
    sketch.add("members", 1, 0)
    for table, prefix in ("outdated", 0), ("outdated", 2), ("retraced", 2):
        sketch.add(table, prefix, 1)
    map_ = sketch.build(tmp_path, cancelled=True)
    assert map_.manifest.missing == Missing({"unstable": 1, "cancelled": 1})
    assert [path_of(map_, 0, prefix) for prefix in (0, 2)] == ["?", "1! 2!"]


def test_a_reply_toward_one_prefix_refutes_no_proved_silence_at_the_start(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [None, None, 3, 4])
    sketch.add("gaps", None, 3, 2, True)
    sketch.probe(0, 1, [None, 9])
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 0) == "* * 3! 4!"
    assert not map_.manifest.missing.vantages


def test_a_vantage_that_never_came_back_to_compare_a_member_is_named(tmp_path):
    sketch = Sketch(2, vantages=2)
    for vantage in 0, 1:
        sketch.route(vantage, 0, [10 + vantage, 2, 3])
        sketch.add("forgone", 1, vantage, False)
    sketch.add("members", 1, 0)
    sketch.add("forgone", 1, 0, True)
    assert sketch.build(tmp_path).manifest.missing.vantages == {"v1": "lost_paths"}
