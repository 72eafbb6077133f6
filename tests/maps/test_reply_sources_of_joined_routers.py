"""Two routers answer each vantage from the way back, and the budget has mixed them up."""

import pytest

from tests.maps.test_branches import infer, measure, one_budget, one_router
from tests.support.maps import Sketch, path_of

# By vantage. Both routers follow 2, and each has two ways out.
REPLY_SOURCES = {(50, 51): [30, 30, 30, 31, 31, 32], (60, 61): [40, 40, 40, 41, 42, 42]}


@pytest.mark.parametrize(
    "budgets",
    [
        [(30, 31, 32), (40, 41, 42)],
        [(30, 31, 32, 40, 41, 42)],
        [(30, 31, 41), (40, 42)],
        [(30, 41)],
    ],
    ids=["right", "as one", "a stray source", "only a stray source"],
)
def test_each_vantage_gets_its_own_reply_sources(tmp_path, budgets):
    sketch = Sketch(4, vantages=6)
    one_budget(sketch, 50, 51, 60, 61)
    for addresses in budgets:
        one_budget(sketch, *addresses)
    for vantage in range(6):
        ways = [
            [10 + vantage, 2, reply_sources[vantage], far]
            for fars, reply_sources in REPLY_SOURCES.items()
            for far in fars
        ]
        measure(sketch, 0, *([*way, 7] for way in ways), vantage=vantage)
        infer(sketch, 1, [*ways[0], 7, 8], vantage)
    map_ = sketch.build(tmp_path)
    for vantage in range(6):
        listed = path_of(map_, vantage, 1).split()[2].split("|")
        assert {*map(int, listed)} == {
            reply_sources[vantage] for reply_sources in REPLY_SOURCES.values()
        }


def test_reply_sources_that_are_known_aliases_share_their_ways_out(tmp_path):
    """Nothing was seen to follow 31 that follows 30."""
    sketch = Sketch(4, vantages=6)
    one_router(sketch, 30, 31)
    one_budget(sketch, 30, 31)
    one_budget(sketch, 40, 41)
    for vantage in range(6):
        measure(sketch, 0, [10 + vantage, 2, 30 + vantage % 2, 40 + vantage % 2], vantage=vantage)
    measure(sketch, 2, [10, 3, 41])
    infer(sketch, 1, [11, 2, 30, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31 5"


def test_a_neighbour_with_two_of_its_ways_out_costs_a_router_no_reply_sources(tmp_path):
    """Only those that see 30 have seen 40, so it could be a reply source beside 31 or 32."""
    sketch, reply_sources = Sketch(4, vantages=6), [30, 30, 30, 31, 31, 32]
    one_budget(sketch, 30, 31, 32, 40)
    for far in 50, 60, 70, 80:  # loopbacks
        sketch.link([90, far])
    for vantage in range(3):
        measure(sketch, 2, *([10 + vantage, 2, 40, far] for far in (50, 60)), vantage=vantage)
    for vantage, reply_source in enumerate(reply_sources):
        ways = [[10 + vantage, 2, reply_source, far, 7] for far in (50, 60, 70, 80)]
        measure(sketch, 0, *ways, vantage=vantage)
    map_ = sketch.build(tmp_path)
    assert [path_of(map_, v, 0).split()[2] for v in range(6)] == [
        f"{reply_source}!" for reply_source in reply_sources
    ]


def test_two_routers_in_a_row_have_reply_sources_that_only_one_vantage_sees(tmp_path):
    sketch = Sketch(4, vantages=6)
    for vantage in range(6):
        way = [100 + 10 * vantage, 20, *((30, 40) if vantage else (50, 60)), 70]
        measure(sketch, 0, *[way] * 20, vantage=vantage)
    map_ = sketch.build(tmp_path)
    assert [path_of(map_, vantage, 0).split()[2] for vantage in (0, 1)] == ["50!", "30!"]
