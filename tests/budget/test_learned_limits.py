import itertools

from hopfleet.budget.limits import (
    FAILED_PATIENCE,
    LEAST_PATIENCE,
    PATIENT_S,
    TRIAL_S,
    Limit,
    Limits,
)
from hopfleet.core.findings import LimitKind as Kind

USUAL_LOSS = 0.01
_times = itertools.count()


def lose_until_noticed(limits, refused=False):
    """Every other probe. Return the rates that follow, or None if nothing does."""
    for _ in range(200):
        at = next(_times)
        if limits.miss(at, refused, USUAL_LOSS, at):
            return {kind: limit.rate for kind, limit in limits.learned.items()}
        limits.hear(bool(refused))
    return None


def fast(replies=0):
    limits = Limits(100, replies)
    limits.is_believed = limits.is_fast = True
    return limits


def answer(limits, replies, binding):
    for _ in range(replies):
        limits.hear(False)
        limits.relax([kind for kind in binding if kind in limits.learned], next(_times) / 20)


def test_losses_lead_down_the_ladder_and_keep_a_router_at_its_foot():
    limits = Limits(100)
    assert [lose_until_noticed(limits) for _ in range(5)] == [
        {Kind.TOTAL: 10},
        {Kind.TOTAL: 10, Kind.SOURCE: 1},
        {Kind.TOTAL: 1},
        {Kind.TOTAL: 1},
        {Kind.TOTAL: 1},
    ]


def test_lost_unreachables_limit_only_those():
    assert lose_until_noticed(Limits(100), refused=True) == {Kind.UNREACHABLES: 1}
    assert lose_until_noticed(fast(), refused=True) == {Kind.UNREACHABLES: 10}


def test_only_a_router_that_has_outrun_the_first_rung_is_tried_at_half_its_rate():
    assert lose_until_noticed(fast()) == {Kind.TOTAL: 50}
    assert lose_until_noticed(Limits(100, replies=1_000)) == {Kind.TOTAL: 10}


def test_the_usual_loss_is_no_limit():
    limits = Limits(100)
    for at in range(500):
        assert not limits.miss(at, False, USUAL_LOSS, at)
        answer(limits, 30, [])


def test_silence_without_a_twin_reaches_only_the_first_rung():
    limits = Limits(100)
    assert [lose_until_noticed(limits, None) for _ in range(2)] == [{Kind.TOTAL: 10}, None]


def test_a_limit_that_no_longer_holds_is_outgrown_only_if_probes_wait_for_it():
    limits = Limits(100)
    lose_until_noticed(limits)
    answer(limits, 5_000, [])
    assert limits.learned
    limits.is_believed = True
    answer(limits, 5_000, [Kind.TOTAL])
    assert not limits.in_question


def test_a_router_that_does_not_outrun_its_rung_in_a_trial_returns_to_it_without_any_miss():
    limits = Limits(100)
    lose_until_noticed(limits)
    answer(limits, 10 * PATIENT_S, [Kind.TOTAL])
    assert (limits.learned[Kind.TOTAL].rate, limits.standing[Kind.TOTAL].rate) == (40, 10)
    answer(limits, round(20 * TRIAL_S) + 1, [Kind.TOTAL])
    assert limits.learned == {Kind.TOTAL: Limit(10, 20 * PATIENT_S)}


def test_a_raise_that_fails_is_undone_and_not_soon_tried_again():
    limits = Limits(100)
    lose_until_noticed(limits)
    answer(limits, 10 * PATIENT_S, [Kind.TOTAL])
    assert limits.learned[Kind.TOTAL].rate == 40
    assert lose_until_noticed(limits) == {Kind.TOTAL: 10}
    answer(limits, FAILED_PATIENCE - 1, [Kind.TOTAL])
    assert limits.learned[Kind.TOTAL].rate == 10


def test_a_router_is_not_held_to_a_rung_that_it_has_outrun():
    limits = Limits(100)
    for reply in range(20):
        limits.time(reply / 5, vantage=0)
    assert [lose_until_noticed(limits) for _ in range(5)] == [{Kind.TOTAL: 10}] * 5


def test_a_burst_outruns_no_rung():
    limits = Limits(100)
    for _ in range(6):
        limits.time(0, vantage=0)
    assert [lose_until_noticed(limits) for _ in range(3)][-1] == {Kind.TOTAL: 1}


def test_what_one_piece_of_a_router_has_outrun_is_no_limit_of_another():
    slow, fast = Limits(100), Limits(100)
    for _ in range(3):
        lose_until_noticed(slow)
    for reply in range(20):
        fast.time(reply / 5, vantage=0)
    slow.absorb(fast)
    assert {kind: limit.rate for kind, limit in slow.learned.items()} == {Kind.TOTAL: 10}


def test_an_excuse_ends_if_most_probes_then_draw_nothing():
    limits = Limits(100)
    limits.excuse()
    assert any(limits.miss(at := next(_times), False, USUAL_LOSS, at) for _ in range(20))
    assert limits.standing == {Kind.TOTAL: Limit(10)}
    assert lose_until_noticed(limits) == {Kind.TOTAL: 10, Kind.SOURCE: 1}


def test_a_rung_that_does_not_stop_the_misses_is_left_only_by_outrunning_it():
    limits = Limits(100)
    for reply in range(20):
        limits.time(reply / 5, vantage=reply)
    held = {Kind.TOTAL: 10, Kind.SOURCE: 1}
    assert [lose_until_noticed(limits) for _ in range(3)][1:] == [held, held]
    answer(limits, LEAST_PATIENCE, [Kind.SOURCE])
    for reply in range(20):
        assert not limits.miss(at := next(_times), False, USUAL_LOSS, at)
        limits.time(100 + reply / 5, vantage=0)
    limits.relax([], 0)
    assert limits.standing[Kind.SOURCE].rate == 10


def test_misses_at_the_foot_of_the_ladder_do_not_put_its_trial_off():
    limits = Limits(100)
    assert [lose_until_noticed(limits) for _ in range(3)][-1] == {Kind.TOTAL: 1}
    answer(limits, LEAST_PATIENCE - 10, [Kind.TOTAL])
    assert lose_until_noticed(limits) == {Kind.TOTAL: 1}
    answer(limits, 10, [Kind.TOTAL])
    assert limits.learned[Kind.TOTAL].rate == 10


def test_a_router_whose_misses_never_stop_does_not_crawl_for_ever():
    limits = Limits(100)
    assert [lose_until_noticed(limits) for _ in range(12)][6:] == [{Kind.TOTAL: 10}] * 6


def test_an_excuse_lifts_only_what_has_been_outrun():
    limits = Limits(100, replies=1_000)
    assert [lose_until_noticed(limits) for _ in range(5)][-1] == {Kind.TOTAL: 1}
    limits.excuse()
    assert limits.standing == {Kind.TOTAL: Limit(1)}


def test_a_busy_router_with_few_misses_is_not_kept_at_the_first_rung():
    limits = fast(replies=1_000)
    for reply in range(20):
        limits.time(reply / 5, vantage=0)
    assert [lose_until_noticed(limits) for _ in range(3)][-1] == {}


def test_a_rung_that_was_outrun_in_its_trial_is_left_for_good():
    limits = Limits(100)
    assert [lose_until_noticed(limits) for _ in range(3)][-1] == {Kind.TOTAL: 1}
    answer(limits, LEAST_PATIENCE, [Kind.TOTAL])
    for reply in range(20):
        limits.time(reply / 5, vantage=0)
    answer(limits, 1, [Kind.TOTAL])
    assert limits.standing == limits.learned == {Kind.TOTAL: Limit(10)}
    assert lose_until_noticed(limits) == {Kind.TOTAL: 10}
