"""An unlisted hub's pieces, which no evidence has tied, are all asked at once."""

import numpy as np
import pytest

from hopfleet.core.job import Budget, Job
from tests.budget.test_calendar import Counter, claim, most_excess

BUDGET = Budget()


def in_block(block, number):
    return bytes([0x20, 1]) + block.to_bytes(4) + number.to_bytes(10)


def ask_all(pieces, replies, is_tied=False, onward=None):
    """When each probe arrives, in a network so large that the hop limits guard nothing."""
    counter = Counter(Job(range(1_000), (), ()), heard=())
    counter.calendar.credit({in_block(100 + n // 20, n): 1 for n in range(4_000)})
    routers = counter.calendar.routers
    routers.signalling.update(pieces if is_tied else ())
    for piece in pieces:
        routers.passed(piece, *filter(None, [onward]))
    counter.calendar.credit(dict.fromkeys(pieces, replies))
    counter.book(
        (*claim(n, [(pieces[n % len(pieces)], 1.0)])[:8], (), ((pieces[n % len(pieces)], 1.0),))
        for n in range(2_000)
    )
    counter.run(5)
    return np.sort(list(counter.slots.values()))


def assert_fits(times):
    assert (times.searchsorted(times + 1) - np.arange(len(times))).max() <= BUDGET.rate
    assert most_excess(times, BUDGET.rate) < BUDGET.burst


@pytest.mark.parametrize(("count", "replies", "is_tied"), [(3, 400, True), (4, 2_000, False)])
def test_busy_pieces_take_turns_to_go_fast(count, replies, is_tied):
    assert_fits(times := ask_all([in_block(1, n) for n in range(count)], replies, is_tied))
    assert len(times) > 5 * 60


def test_pieces_that_neighbours_have_numbered_are_known_by_where_they_lead():
    assert_fits(ask_all([in_block(n, 1) for n in range(3)], 2_000, onward=in_block(9, 1)))


def test_routers_of_other_blocks_need_not_wait():
    assert len(ask_all([in_block(n, 1) for n in range(3)], 2_000)) > 5 * 130


@pytest.mark.parametrize(("count", "replies"), [(18, 40), (8, 150)])
def test_many_young_pieces_share_what_one_router_can_bear(count, replies):
    assert_fits(ask_all([in_block(1, n) for n in range(count)], replies))
