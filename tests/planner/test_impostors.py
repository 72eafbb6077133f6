"""Pairs that no packet meets, where nobody else ever answers in their place."""

from random import Random

import pytest

from tests.planner.test_proving import Bench, pairs
from tests.support.instant import address


@pytest.mark.parametrize("share", [0.5, 0.8, 0.95])
def test_branches_that_are_silent_in_turn_make_no_link_up(share):
    random = Random(1)
    for _ in range(300):
        bench = Bench(lambda _: "a b * d" if random.random() < share else "a * c d")
        for number in range(12):
            bench.see(2, 3, number=number)
        assert not bench.proving.proven


def test_branches_that_share_a_successor_do_not_vouch_for_each_other():
    paths = iter(["a b1 c1", "a b2 c2"] * 50)
    bench = Bench(lambda _: next(paths))
    known = pairs("b1 c1 0", "b1 c3 0", "b2 c2 0", "b2 c3 0")
    bench.proving.follow([(*pair, False) for pair in sorted(known)])
    assert not bench.see(2, 3)
    assert bench.proving.proven == known


@pytest.mark.parametrize("loss", [0.05, 0.15, 0.3])
def test_a_link_is_proved_in_spite_of_loss(loss):
    random, proved = Random(1), 0
    for _ in range(100):
        bench = Bench(lambda _: "*" if random.random() < loss else "a b")
        proved += any(bench.see(1, 2, number=number) for number in range(8))
    assert proved >= 99


def test_a_router_on_the_far_ends_own_branch_leaves_no_gap():
    random = Random(1)
    for _ in range(300):
        bench = Bench(lambda _: "a b c" if random.random() < 0.25 else "a * *")
        for number in range(30):
            bench.see(1, 3, number=number)
        assert (address("a"), address("c"), 1) not in bench.proving.proven
