"""An unlisted hub's pieces, which no evidence has tied, are all asked at once."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.budget._calendar import pack_answers
from hopfleet.budget.keeper.identifier import Evidence
from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.budget.keeper.news import write_news
from hopfleet.core.bookings import ALIAS, ECHO
from hopfleet.core.findings import Signals
from hopfleet.core.job import Budget, Router
from hopfleet.lab.emulator.drawing import Drawing
from tests.budget.test_calendar import SLOW, Counter, claim, most_excess
from tests.support.known import known_issue

JOB = Drawing(4).sites("core edge").network().job()
BUDGET = Budget()


def in_block(block, number):
    return (
        bytes([0x20, 1]) + block.to_bytes(4) + (number + 1).to_bytes(2, "little") + (1).to_bytes(8)
    )


def ask_all(pieces, replies, is_tied=False, hops_apart=0):
    """When each probe arrives, in a network so large that the hop limits guard nothing."""
    counter, keeper = Counter(JOB, heard=()), Keeper(JOB, 1, 0.0)
    keeper.calendar = counter.calendar
    counter.calendar.credit({in_block(100 + n // 20, n): 1 for n in range(4_000)})
    counter.calendar.credit(dict.fromkeys(pieces, replies))
    rows = {
        "links": [(piece, piece[:15] + b"\2", 0, False) for piece in pieces],  # each is an egress
        "aliases": [(piece, Signals.COUNTER, piece[:7] + b"\1" * 9) for piece in pieces if is_tied],
    }
    turn = [
        (0, piece, vantage, False, 0.02, 60 - vantage - hops_apart * n)
        for n, piece in enumerate(pieces)
        for vantage in range(4)
    ]
    for _ in range(2):
        evidence = Evidence(list(write_news(rows)), pack_answers(turn * (replies // 8)), True, 1)
        keeper.adopt(keeper.identifier.weigh(evidence), 0.0)
    assert len({counter.calendar.routers[piece].router for piece in pieces}) == len(pieces)
    counter.book(
        (*claim(n, [(pieces[n % len(pieces)], 1.0)])[:7], (), ((pieces[n % len(pieces)], 1.0),))
        for n in range(2_000)
    )
    counter.run(5)
    return np.sort(list(counter.slots.values()))


def assert_fits(times):
    assert (times.searchsorted(times + 1) - np.arange(len(times))).max() <= BUDGET.rate
    assert most_excess(times, BUDGET.rate) < BUDGET.burst


@pytest.mark.parametrize(("count", "replies", "is_tied"), [(3, 400, True), (4, 2_000, False)])
def test_busy_pieces_have_one_routers_share(count, replies, is_tied):
    assert_fits(times := ask_all([in_block(1, n) for n in range(count)], replies, is_tied))
    assert len(times) > 5 * 45


def test_pieces_that_neighbours_have_numbered_are_known_by_where_they_lie():
    assert_fits(ask_all([in_block(n, 1) for n in range(3)], 2_000))


@known_issue("An unlisted hub that ignores probes")
def test_even_pieces_without_echoes_that_seem_to_lie_in_different_places():
    assert_fits(ask_all([in_block(n, 1) for n in range(16)], 400, hops_apart=1))


def test_routers_in_other_places_need_not_wait():
    assert len(ask_all([in_block(1, n) for n in range(3)], 2_000, hops_apart=1)) > 5 * 130


@pytest.mark.parametrize(("count", "replies"), [(18, 40), (8, 150)])
def test_many_young_pieces_share_what_one_router_can_bear(count, replies):
    assert_fits(ask_all([in_block(1, n) for n in range(count)], replies))


@pytest.mark.parametrize(("others", "is_shared"), [(0, True), (4_000, False)])
def test_echoes_to_newcomers_share_a_rate_only_in_a_block_with_most_addresses(others, is_shared):
    counter = Counter(JOB, heard=[in_block(100 + n // 20, n) for n in range(others)])
    counter.book(claim(n, [(in_block(1, n), 1.0)], ALIAS | ECHO) for n in range(300))
    counter.run(7)
    assert len(counter.slots) == 300
    assert (most_excess(list(counter.slots.values()), 50) <= 2) == is_shared


@known_issue("A tight router that is half listed")
def test_a_listed_routers_other_interfaces_fit_its_budget_before_they_are_placed():
    addresses = [SLOW, *(in_block(1, n) for n in range(8))]
    counter = Counter(replace(JOB, inventory=(Router("slow", (SLOW,), Budget(20, 10)),)), heard=())
    counter.book((*claim(n, [])[:7], (), ((addresses[n % 9], 1.0),)) for n in range(900))
    counter.run(5)
    assert most_excess(list(counter.slots.values()), 20) < 10
