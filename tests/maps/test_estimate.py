import pytest

from hopfleet.builder.estimate import wilson
from hopfleet.core.findings import Purpose
from tests.support.maps import Sketch, path_of

PREFIXES = 100


def routed(prefixes=PREFIXES, flows=4):
    """One vantage with whole paths, on which several flows met each address."""
    sketch = Sketch(PREFIXES, vantages=1)
    for prefix in range(prefixes):
        sketch.route(0, prefix, [1, 2, 1000 + prefix])
        for flow in range(1, flows):
            sketch.hop(0, prefix, 3, 1000 + prefix, flow=flow)
    return sketch


def sample(sketch, prefix, *paths, flows=9):
    for number, path in enumerate(paths * flows):
        sketch.probe(0, prefix, [*path, None], purpose=Purpose.SAMPLE, flow=100 + number)
    sketch.add("full_traces", 0, prefix, False)


def estimate(sketch, directory):
    return sketch.build(directory).manifest.estimate


def test_the_interval_is_wilsons():
    assert (wilson(98, 100).low, wilson(98, 100).high) == pytest.approx((0.93, 0.9945), abs=1e-4)
    assert (wilson(0, 10).low, wilson(0, 10).high) == pytest.approx((0, 0.2775), abs=1e-4)


def test_a_round_without_a_sample_claims_nothing(tmp_path):
    sketch = routed(1)
    sketch.add("full_traces", 0, 0, True)
    assert estimate(sketch, tmp_path) is None


def test_paths_with_unknown_hops_are_wrong_without_a_probe(tmp_path):
    sketch = routed(80)
    for prefix in range(40):
        sample(sketch, prefix, [1, 2, 1000 + prefix])
    found = estimate(sketch, tmp_path)
    assert found.pairs == 40
    assert found.path_accuracy.value == pytest.approx(0.8, abs=0.015)
    assert 0.7 < found.path_accuracy.low < found.path_accuracy.high < 0.83


@pytest.mark.parametrize(
    ("paths", "flows", "is_refuted"),
    [
        ([[1, 7, 1000]], 9, True),
        ([[1, 2, 1000, 8]], 9, True),
        ([[1, 2]], 9, True),
        ([[1, 7, 1000]], 1, False),  # perhaps a branch that the path does not list
        ([[1, 7, 1000], [1, 2, 1000]], 9, False),
    ],
)
def test_a_path_is_refuted_by_enough_flows_that_miss_a_hop(tmp_path, paths, flows, is_refuted):
    sketch = routed()
    sample(sketch, 0, *paths, flows=flows)
    sample(sketch, 1, [1, 2, 1001])
    assert estimate(sketch, tmp_path).path_accuracy.value == (0.5 if is_refuted else 1)


def test_a_listed_branch_that_no_flow_takes_refutes_a_path(tmp_path):
    sketch = routed()
    for prefix in 0, 1:
        sketch.probe(0, prefix, [1, 7, 1000 + prefix], flow=9)
    sample(sketch, 0, [1, 2, 1000])
    sample(sketch, 1, [1, 2, 1001], [1, 7, 1001])
    assert estimate(sketch, tmp_path).path_accuracy.value == 0.5


def test_a_sample_that_could_refute_little_promises_little(tmp_path):
    lows = []
    for flows in 1, 9:
        sketch = routed()
        for prefix in range(30):
            sample(sketch, prefix, [1, 2, 1000 + prefix], flows=flows)
        lows.append(estimate(sketch, tmp_path / str(flows)).path_accuracy.low)
    assert lows[0] == 0
    assert lows[1] > 0.85


def test_links_that_only_the_sample_crossed_lower_the_coverage_and_stay_out(tmp_path):
    sketch = routed()
    for prefix in range(40):
        sample(sketch, prefix, [1, 2, (1000 if prefix % 2 else 2000) + prefix], flows=1)
    map_ = sketch.build(tmp_path)
    coverage = map_.manifest.estimate.link_coverage
    assert coverage.low == pytest.approx(wilson(20, 40).low, abs=1e-4)
    assert coverage.high == pytest.approx(101 / 121, abs=1e-4)
    assert path_of(map_, 0, 2) == "1! 2! 1002!"


def test_addresses_that_few_flows_met_stand_for_unfound_ones(tmp_path):
    lows = []
    for flows in 1, 4:
        sketch = routed(flows=flows)
        for prefix in range(PREFIXES):
            sample(sketch, prefix, [1, 2, 1000 + prefix], flows=1)
        lows.append(estimate(sketch, tmp_path / str(flows)).link_coverage.low)
    assert lows[0] < 0.5 < 0.9 < lows[1]


def test_the_low_end_allows_for_branches_that_left_no_sign(tmp_path):
    sketch = Sketch(PREFIXES, vantages=1)
    for prefix in range(PREFIXES):
        for flow in range(8):
            sketch.route(0, prefix, [1, 100 + prefix, 1000 + 2 * prefix + flow % 2], flow=flow)
    for prefix in 0, 1:  # links that two pairs cross say nothing of rare ones
        sample(sketch, prefix, [1, 100, 1000])
    assert 0.93 < estimate(sketch, tmp_path).link_coverage.low < 0.95


def test_origins_that_a_cancel_left_out_count_against_the_links(tmp_path):
    sketch = Sketch(PREFIXES, vantages=1, asns=[1] * 97 + [2, 3, 4])
    sketch.rows, sketch.ids = (whole := routed(97)).rows, whole.ids
    for prefix in range(40):
        sample(sketch, prefix, [1, 2, 1000 + prefix])
    assert sketch.build(tmp_path, cancelled=True).manifest.estimate.link_coverage.low <= 0.25
