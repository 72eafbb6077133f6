"""The calendar asks routers that behave in set ways, and learns a limit only from a bucket."""

from collections import defaultdict
from itertools import count
from random import Random

import numpy as np
import pytest

from hopfleet.budget.drops import PROBE, explain
from hopfleet.budget.limits import PATIENCE_S
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from hopfleet.lab.emulator.buckets import DrainedTokens, Tokens
from tests.budget.test_calendar import Counter, address, claim
from tests.support.known import bounded, known_issue

ROUTER, PIECE = address(100), address(101)


def new_counter():
    counter = Counter(Job(range(1_000), (), ()), heard=(ROUTER, PIECE))
    counter.calendar.credit({ROUTER: 5_000, PIECE: 5_000})
    return counter


def ask(seconds, answers, counter=None, at_once=60, routers=(ROUTER,), fast=None):
    """The limits that ROUTER ends with. `answers` is told each probe's slot, its vantage, and
    whether it is refused. The `fast` router always answers. A new probe follows each result."""
    counter, random = counter or new_counter(), Random(0)

    def wish(n):
        number, _, *rest = claim(n, [(routers[n % len(routers)], 1.0)])
        return number, int(n % 3 == 0), *rest

    counter.book(map(wish, range(at_once)))
    while counter.now < seconds:
        counter.now += 0.1
        due = sorted((at, n) for n, at in counter.slots.items() if at < counter.now - 0.5)
        replies, misses = [], []
        for at, n in due:
            del counter.slots[n]
            router, vantage, refused = routers[n % len(routers)], wish(n)[1], random.random() < 0.3
            if router == fast or answers(at + random.uniform(0, 0.02), vantage, refused):
                replies.append((n, router, vantage, refused))
            else:
                misses.append((router, at, vantage, refused, True))
        counter.book([wish(n + at_once) for _, n in due], answers=replies, misses=misses)
    limits = counter.calendar.routers[ROUTER].router.limits
    return {kind: limit.rate for kind, limit in limits.standing.items()} if limits else {}


def limited(kind, rate, burst, loss=0.0):
    buckets, random = defaultdict(lambda: Tokens(rate, burst)), Random(1)

    def answers(at, vantage, refused):
        is_free = kind is Kind.UNREACHABLES and not refused
        has_token = is_free or buckets[vantage if kind is Kind.SOURCE else 0].take(at)
        answers.drops += not has_token
        return has_token and random.random() >= loss

    answers.drops = 0
    return answers


@pytest.mark.parametrize("loss", [0, 0.02])
@pytest.mark.parametrize(
    ("kind", "rate", "burst"),
    [
        (Kind.TOTAL, 10, 10),
        (Kind.TOTAL, 10, 5),
        (Kind.TOTAL, 3, 10),
        (Kind.TOTAL, 1, 1),
        (Kind.SOURCE, 10, 6),
        (Kind.SOURCE, 1, 6),
        (Kind.UNREACHABLES, 1, 1),
        (Kind.UNREACHABLES, 2, 1),
    ],
)
def test_a_limit_is_learned_within_seconds(kind, rate, burst, loss):
    assert ask(8, limited(kind, rate, burst, loss)) == {kind: rate}


@pytest.mark.parametrize("rate", [1.5, 7, 13, 25])
def test_an_uncommon_rate_ends_its_drops_too(rate):
    early, late = limited(Kind.TOTAL, rate, 5), limited(Kind.TOTAL, rate, 5)
    assert ask(20, early) == ask(40, late) != {}
    assert early.drops == late.drops


@pytest.mark.parametrize("at_once", [1, 5, 60])
@pytest.mark.parametrize("loss", [0.02, 0.3, 0.6])
def test_loss_and_per_packet_balancers_teach_nothing(loss, at_once):
    random = Random(at_once)
    assert not ask(60, lambda *_: random.random() > loss, at_once=at_once)


def test_nor_does_the_loss_of_one_vantage_or_of_unreachables():
    random = Random(0)
    assert not ask(60, lambda _, vantage, __: vantage or random.random() > 0.5)
    assert not ask(60, lambda _, __, refused: not refused or random.random() > 0.5)


@pytest.mark.parametrize("begins_s", [0.4, 0.7, 10])
@pytest.mark.parametrize("lasts_s", [0.5, 3, 30])
def test_nor_does_an_outage(begins_s, lasts_s):
    assert not ask(45, lambda at, *_: not begins_s < at < begins_s + lasts_s)


def test_pieces_that_drain_one_bucket_share_its_limit():
    counter = new_counter()
    counter.calendar.routers.host({PIECE: ROUTER})
    answers = limited(Kind.TOTAL, 10, 5)
    assert ask(60, answers, counter, routers=(ROUTER, PIECE)) == {Kind.TOTAL: 10}
    assert answers.drops < 60
    counter.calendar.routers.identify({PIECE: ROUTER})
    assert counter.calendar.routers[ROUTER].router.rate == 10


def test_three_of_them_are_held_to_it_together():
    counter, pieces = new_counter(), (ROUTER, PIECE, address(102))
    counter.calendar.credit({pieces[2]: 5_000})
    counter.calendar.routers.host(dict.fromkeys(pieces[1:], ROUTER))
    ask(20, answers := limited(Kind.TOTAL, 20, 10), counter, routers=pieces)
    assert [counter.calendar.routers.pools[each].rate for each in pieces] == [20] * 3
    assert answers.drops < 100


def test_a_tight_router_that_was_taken_for_a_piece_of_a_fast_one_gets_its_limit():
    counter, tight = new_counter(), limited(Kind.TOTAL, 5, 5)
    counter.calendar.routers.identify({PIECE: ROUTER})
    limits = ask(8, tight, counter, routers=(ROUTER, PIECE), fast=PIECE)
    assert limits == {Kind.TOTAL: 5}
    assert counter.calendar.routers[PIECE].router.rate == 100


def among_tight_routers(kind, rate):
    counter = new_counter()
    counter.calendar.learner.restore([(address(200 + n), kind, rate, 0) for n in range(5)])
    return counter


@pytest.mark.parametrize(
    ("kind", "rate", "burst", "by_s"),
    [(Kind.TOTAL, 10, 5, 2), (Kind.SOURCE, 1, 6, 1.4), (Kind.UNREACHABLES, 1, 1, 3)],
)
def test_a_limit_that_other_routers_have_is_learned_sooner(kind, rate, burst, by_s):
    assert not ask(by_s, limited(kind, rate, burst), at_once=10)
    counter = among_tight_routers(kind, rate)
    assert ask(by_s, limited(kind, rate, burst), counter, at_once=10) == {kind: rate}


def test_a_bucket_that_other_people_drain_too():
    counter = among_tight_routers(Kind.TOTAL, 10)
    bucket = DrainedTokens(10, 5, 3, Random(0))
    ask(20, lambda at, *_: bucket.take(at), counter, at_once=2)
    assert ask(30, lambda at, *_: bucket.take(at), counter)[Kind.TOTAL] in (6, 7, 8, 10)


def test_a_router_that_has_outrun_a_limit_is_not_tied_to_the_one_that_has_it():
    ask(5, lambda *_: True, counter := new_counter())
    counter.calendar.learner.restore([(PIECE, Kind.TOTAL, 1.0, 0)])
    counter.calendar.routers.identify({PIECE: ROUTER})
    assert not ask(8, lambda *_: True, counter)
    assert counter.calendar.routers[PIECE].router.rate == 1


def test_a_limit_that_is_gone_is_lifted_only_if_probes_wait_for_it():
    for at_once, limits in (1, {Kind.TOTAL: 10}), (60, {}):
        counter = new_counter()
        counter.calendar.learner.restore([(ROUTER, Kind.TOTAL, 10.0, 100)])
        assert ask(60, lambda *_: True, counter, at_once) == limits


def test_a_trial_that_brings_drops_is_undone_and_not_soon_repeated():
    counter, answers = new_counter(), limited(Kind.TOTAL, 10, 5)
    counter.calendar.learner.restore([(ROUTER, Kind.TOTAL, 10.0, 100)])
    assert ask(300, answers, counter) == {Kind.TOTAL: 10}
    assert 0 < answers.drops < 30
    assert counter.calendar.learner.changed[-1] == (ROUTER, Kind.TOTAL, 10, 4 * 10 * PATIENCE_S)


def test_where_routers_are_tight_another_drops_few_and_a_fast_one_earns_its_share():
    def wary():
        (counter := among_tight_routers(Kind.TOTAL, 10)).calendar.credit({ROUTER: 1})
        return counter

    answers, asked = limited(Kind.TOTAL, 10, 5), []
    assert ask(20, answers, wary()) == {Kind.TOTAL: 10} and answers.drops <= 8
    ask(30, lambda at, *_: not asked.append(at), wary())
    assert sum(at < 2 for at in asked) < 30 and sum(25 < at < 27 for at in asked) > 90


def test_so_does_one_behind_a_lossy_link():
    (counter := among_tight_routers(Kind.TOTAL, 10)).calendar.credit({ROUTER: 1})
    asked = []
    ask(40, lambda at, *_: asked.append(at) or len(asked) % 25, counter)
    assert sum(35 < at < 37 for at in asked) > 90


def test_a_router_in_the_place_of_tight_ones_is_not_slowed():
    counter, others = new_counter(), (PIECE, address(102))
    counter.calendar.routers.host(dict.fromkeys(others, ROUTER))
    counter.calendar.learner.restore([(each, Kind.TOTAL, 1, 0) for each in others])
    asked = []
    ask(20, lambda at, *_: not asked.append(at), counter)
    assert len(asked) > 400


def test_pieces_without_a_limit_share_one_routers_slots():
    counter, asked = new_counter(), []
    counter.calendar.routers.host({PIECE: ROUTER})
    ask(10, lambda at, *_: not asked.append(at), counter, routers=(ROUTER, PIECE))
    assert 300 < len(asked) <= 500


def test_a_router_that_loses_an_interface_keeps_its_first_rate():
    counter = among_tight_routers(Kind.TOTAL, 10)
    (routers := counter.calendar.routers).identify({PIECE: ROUTER})
    counter.book(claim(n, [(ROUTER, 1.0)]) for n in range(100))
    for _ in range(10):
        counter.now += 0.1
        counter.book([])
    routers.identify({PIECE: PIECE})
    assert routers[ROUTER].router.slot_s == pytest.approx(0.1)


def test_one_tight_router_in_thousands_slows_no_other():
    routers = (calendar := new_counter().calendar).routers
    calendar.credit({bytes([32, 1]) + n.to_bytes(14): 1 for n in range(2_000)})
    calendar.learner.restore([(PIECE, Kind.TOTAL, 10, 0)])
    calendar.credit({ROUTER: 1})
    assert routers[ROUTER].router.slot_s == routers.usual.slot_s


@pytest.mark.parametrize("kind", [Kind.SOURCE, Kind.UNREACHABLES])
def test_the_commonest_limit_does_not_oust_one_that_explains_the_misses(kind):
    answers = limited(kind, 1, 6)
    assert ask(8, answers, among_tight_routers(Kind.TOTAL, 10)) == {kind: 1}


def test_an_outage_gives_the_commonest_limit_to_no_router_that_has_outrun_it():
    assert not ask(45, lambda at, *_: not 30 < at < 40, among_tight_routers(Kind.TOTAL, 10))


@pytest.mark.parametrize("limited_routers", [1, 2])
def test_one_lossy_vantages_waves_teach_no_limit_that_a_few_routers_have(limited_routers):
    """It is behind a per-packet balancer, and the only one to ask many probes at once."""
    counter, random, numbers = new_counter(), Random(0), count()
    counter.calendar.credit({bytes([32, 1]) + n.to_bytes(14): 1 for n in range(2_000)})
    counter.calendar.learner.restore(
        (address(200 + n), Kind.TOTAL, 40, 0) for n in range(limited_routers)
    )
    vantages = {}
    for tick in range(600):
        counter.now += 0.1
        due = sorted((at, n) for n, at in counter.slots.items() if at < counter.now - 0.5)
        lost = {n for _, n in due if counter.slots.pop(n) and vantages[n] and random.random() < 0.5}
        asking = [1] * 80 if tick % 300 == 250 else [0] * (tick % 2)
        vantages |= (new := dict(zip(numbers, asking, strict=False)))
        counter.book(
            [(n, vantage, *claim(n, [(ROUTER, 1.0)])[2:]) for n, vantage in new.items()],
            answers=[(n, ROUTER, vantages[n], False) for _, n in due if n not in lost],
            misses=[(ROUTER, at, 1, False, True) for at, n in due if n in lost],
        )
        assert not counter.calendar.routers[ROUTER].router.limits


@pytest.mark.parametrize(("loss", "limits"), [(0.02, {Kind.SOURCE: 1.5}), (0.5, {})])
def test_a_limit_that_does_not_end_the_misses_is_lifted(loss, limits):
    """A silent router beside it, behind a per-packet balancer, takes half of its probes."""
    counter, random = new_counter(), Random(0)
    counter.calendar.learner.restore([(ROUTER, Kind.SOURCE, 1.5, 6_000)])
    assert ask(40, lambda *_: random.random() > loss, counter, at_once=4) == limits


def test_a_few_stray_replies_do_not_hide_a_bucket():
    bucket = Tokens(10, 5)
    times = [n / 1000 for n in range(5)] + np.arange(2, 8, 0.057).tolist()
    is_answered = {at: bucket.take(at) for at in times} | dict.fromkeys([0.005, 0.006, 0.007], True)
    replies = np.array([(at, 0, 0, False) for at in sorted(is_answered) if is_answered[at]], PROBE)
    misses = [(at, 0, False, True) for at in times if not is_answered[at]]
    assert explain(replies, misses, 0, {}, 100) == {Kind.TOTAL: 10}


def test_misses_that_one_limit_explains_bring_no_other():
    counter = among_tight_routers(Kind.TOTAL, 10)
    learner = counter.calendar.learner
    assert ask(5, limited(Kind.SOURCE, 1, 6), counter, at_once=10) == {Kind.SOURCE: 1}
    late = [
        (ROUTER, 0.9 + n / 1000, 0, False, True) for n in range(30)
    ]  # told after it was learned
    counter.book([], misses=late)
    assert learner.missed(router := counter.calendar.routers[ROUTER].router) > 30
    assert router.limits.rates == {Kind.SOURCE: 1}


def drops_and_limit_under_loss(rate, at_once, seed):
    """Of a router that is asked a little too fast, while 3% of the packets are lost each way."""
    bucket, random, drops = Tokens(rate, 5), Random(seed), []

    def answers(at, *_):
        if random.random() < 0.03:
            return False
        drops.append(not bucket.take(at))
        return not drops[-1] and random.random() >= 0.03

    limits = ask(20, answers, at_once=at_once)
    return sum(drops), limits


def test_lost_replies_do_not_hide_a_bucket():
    drops, limits = zip(*(drops_and_limit_under_loss(30, 22, n) for n in range(12)), strict=True)
    assert limits == ({Kind.TOTAL: 30},) * 12
    assert np.median(drops) < 20


@bounded("A mild limit under loss", today=7)
def test_nor_one_that_is_barely_exceeded(most):
    assert sum(not drops_and_limit_under_loss(40, 40, n)[1] for n in range(12)) <= most


@known_issue("Drops on dirty networks")
def test_pieces_that_nothing_ties_do_not_exceed_their_one_limit_together():
    counter, pieces = new_counter(), (ROUTER, PIECE, address(102))
    counter.calendar.learner.restore([(each, Kind.TOTAL, 1.0, PATIENCE_S) for each in pieces])
    ask(120, answers := limited(Kind.TOTAL, 1, 1), counter, routers=pieces)
    assert answers.drops < 30


def test_a_silent_branch_that_takes_half_of_a_fast_flow_is_no_bucket():
    def limits(seed, wavers):
        random = np.random.default_rng(seed)
        slow = np.arange(0, 60, 0.3)
        fast = (np.array([[10], [14], [18]]) + np.arange(0, 1.2, 0.05) + 0.01).ravel()
        is_missed = random.random(len(fast)) < 0.5
        replies = np.array([(at, 0.01, 0, 0) for at in sorted([*slow, *fast[~is_missed]])], PROBE)
        return explain(
            replies, [(at, 0, False, True) for at in fast[is_missed]], 0, {}, 100, wavers
        )

    assert sum(bool(limits(seed, wavers=False)) for seed in range(40)) > 5
    assert not any(limits(seed, wavers=True) for seed in range(40))
