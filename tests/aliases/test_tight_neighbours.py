"""Addresses without Echoes that may belong to a tight listed router."""

import numpy as np
import pytest

from hopfleet.aliases.hosts import Hosts
from hopfleet.aliases.identities import Identities
from hopfleet.budget._calendar import pack_answers
from hopfleet.core.bookings import ANSWER
from hopfleet.core.job import Budget, Router
from tests.aliases.test_hosts import end

LISTED, UNLISTED = end("a", 1, 1), end("b", 1, 1)


@pytest.mark.parametrize("is_listed_first", [True, False])
@pytest.mark.parametrize("vantage", range(8))
def test_any_vantage_that_sees_both_places_it_at_once(vantage, is_listed_first):
    hosts = Hosts(Identities([Router("tight", (LISTED,), Budget(20, 10))]), 8, {}, {LISTED})
    turns = [(LISTED, [vantage]), (UNLISTED, range(8))]
    for address, vantages in turns if is_listed_first else reversed(turns):
        answers = [(0, address, each, False, 0.02, 60 - each) for each in vantages]
        hosts.hear(np.frombuffer(pack_answers(answers), ANSWER))
        _, standings = hosts.look(1)
    assert UNLISTED in standings and standings[UNLISTED].beside == (LISTED,)
