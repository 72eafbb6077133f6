"""A test of two counters may wait long for its next reading."""

import pytest

from hopfleet.aliases.counters import Reading


@pytest.mark.parametrize(("after_s", "follows"), [(31, True), (2, False)])
def test_our_own_probes_may_have_moved_the_counter_meanwhile(after_s, follows):
    assert Reading(1_579, after_s - 1, after_s).follows(Reading(747, 0, 1), speed=4) == follows
