import pytest

from hopfleet.budget.backoff import BackOff


def lose_one_in_three(back_off, start_s, seconds, replies_per_s):
    for replies in range(0, round(seconds * replies_per_s), 2):
        now = start_s + replies / replies_per_s
        back_off.lose(round(100 * start_s) + replies, 0.0, now, now)


@pytest.mark.parametrize(("replies_per_s", "renewed"), [(10, True), (0.5, False)])
def test_a_back_off_is_renewed_only_by_losses_above_its_rate(replies_per_s, renewed):
    back_off = BackOff()
    lose_one_in_three(back_off, 0.0, 1.0, 10)
    assert back_off.rate == pytest.approx(5)
    until = back_off.until
    lose_one_in_three(back_off, 30.0, 20 / replies_per_s, replies_per_s)
    assert (back_off.until > until) == renewed
