import pytest

from hopfleet.core.findings import Purpose
from hopfleet.maps.estimate import wilson
from hopfleet.maps.manifest import Interval
from tests.support.maps import Sketch, path_of


@pytest.fixture
def sketch():
    """One vantage with whole paths to eight of ten prefixes."""
    sketch = Sketch(10, vantages=1)
    for prefix in range(8):
        sketch.route(0, prefix, [1, 2, 10 + prefix])
    return sketch


def test_the_interval_is_wilsons():
    assert wilson(98, 100) == Interval(0.98, 0.93, 0.9945)
    assert wilson(0, 10) == Interval(0, 0, 0.2775)


def test_a_round_without_checks_claims_nothing(sketch, tmp_path):
    assert sketch.build(tmp_path).manifest.estimate is None


def test_accuracy_counts_unknown_paths_and_only_standing_checks(sketch, tmp_path):
    sketch.add("checks", 0, 0, 0, False)
    for prefix in range(4):
        sketch.add("checks", 0, prefix, prefix, prefix != 3)
    sketch.add("checks", 0, 5, 4, False)  # of a tree that the prefix has left
    estimate = sketch.build(tmp_path).manifest.estimate
    assert estimate.pairs == 4
    assert estimate.path_accuracy.value == pytest.approx(3 / 4 * 8 / 10, abs=0.01)
    assert estimate.link_coverage is None


def test_a_withdrawn_silence_counts_as_unknown(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    sketch.approach(0, [1, None, 4])
    sketch.link([1, None, 4])
    sketch.onward(1, [4, 5])
    sketch.add("crossings", 1, 0, 3, 4)
    sketch.add("members", 1, 1)
    sketch.hop(0, 1, 2, 6)
    sketch.add("checks", 0, 0, 0, True)
    estimate = sketch.build(tmp_path).manifest.estimate
    assert estimate.path_accuracy.value == pytest.approx(0.5, abs=0.02)


def test_coverage_is_that_of_rare_links_in_full_traces(sketch, tmp_path):
    sketch.add("checks", 0, 0, 0, True)
    sketch.link([3, 10])
    for prefix, path in enumerate([[1, 2, 10], [1, 2, 11], [1, 2, 99], [1, None, 3, 13]]):
        sketch.probe(0, prefix, path, purpose=Purpose.SAMPLE, flow=1)
    sketch.hop(0, 4, 2, 2, purpose=Purpose.SAMPLE, flow=2)
    sketch.hop(0, 4, 3, 14, purpose=Purpose.SAMPLE, flow=2)
    map_ = sketch.build(tmp_path)
    coverage = map_.manifest.estimate.link_coverage
    # 3 > 13 is held only if 3 and 2, which both lead to 10, are one router.
    assert (coverage.value, coverage.low) == (3 / 4, wilson(2, 4).low)
    assert path_of(map_, 0, 2) == "1! 2! 12!"
