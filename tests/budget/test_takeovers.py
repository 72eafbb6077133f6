"""A new keeper is no bolder than the last, though it has not heard what that one had."""

from collections import defaultdict

import numpy as np
import pytest

from hopfleet.aliases.positions import LANDMARKS
from hopfleet.budget._calendar import pack_answers
from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.budget.keeper.news import write_news
from hopfleet.budget.keeper.reports import Cursors, Report
from hopfleet.core.bookings import ECHOED
from hopfleet.core.findings import SHARED_LIMIT
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate
from hopfleet.planner.notebook import to_findings
from tests.budget.test_calendar import Counter, claim
from tests.budget.test_learned_limits import ROUTER, ask, limited, new_counter
from tests.budget.test_pieces import assert_fits, in_block

JOB = Drawing(12).sites("core edge").network().job()
PIECES = [in_block(n, 1) for n in range(6)]  # of a hub, and each seen by a vantage of its own
LINKS = [(piece, piece[:15] + b"\2", 0, False) for piece in PIECES]
OTHERS = {in_block(100 + n // 20, n): 1 for n in range(4_000)}  # so hop limits guard nothing


def exchange(keeper, replies=(), news=()):
    blank = {"cursors": Cursors(), "informed": True, "sightings": {}, "traced": False}
    report = Report(shard=0, keeper=1, news=list(news), replies=dict(replies), **blank)
    for _ in range(5):  # replies are credited in parts
        advice = keeper.exchange(report, 0.0)
    return advice


def hear(keeper, replies, echoes=False, hops_apart=0):
    answers = [(0, it, n, False, 0.02, 60 - n) for n, it in enumerate(PIECES)] * replies
    for n, piece in enumerate(PIECES * echoes):
        answers += [(ECHOED, piece, v, False, 0.02, 60 - hops_apart * n) for v in range(LANDMARKS)]
    for heard in pack_answers(answers), b"", b"", b"":
        keeper.adopt(keeper.identifier.weigh(keeper.evidence(0.0)._replace(answers=heard)), 0.0)
    assert not keeper.busy


def saved_by_a_keeper_that_heard(replies):
    exchange(keeper := Keeper(JOB, 1, 0.0), news=write_news({"links": LINKS}))
    hear(keeper, replies, echoes=True)
    hear(keeper, 2 * replies + 1)
    advice = exchange(keeper)
    return {"links": LINKS, "hosts": advice.hosts, "places": advice.places}


def successor(saved, replies):
    keeper = Keeper(JOB, 1, 0.0, [to_findings(saved)])
    exchange(keeper, dict.fromkeys(PIECES, replies) | OTHERS)
    return keeper


def ask_all(keeper):
    """When each probe arrives."""
    counter, footprints = Counter(JOB, heard=()), [((piece, 1.0),) for piece in PIECES] * 300
    counter.calendar, counter.serial = keeper.calendar, 0
    counter.book((*claim(n, it)[:7], (), it) for n, it in enumerate(footprints))
    counter.run(3)
    return np.sort(list(counter.slots.values()))


def test_pieces_stay_together_until_it_has_heard_as_much_of_them():
    hear(keeper := successor(saved_by_a_keeper_that_heard(2_000), 6_000), 40)
    assert_fits(times := ask_all(keeper))
    assert len(times) > 3 * 45


def test_and_then_they_may_part():
    keeper = successor(saved_by_a_keeper_that_heard(2_000), 6_000)
    hear(keeper, 1_000, echoes=True, hops_apart=1)
    assert len(ask_all(keeper)) > 3 * 200


@pytest.mark.parametrize("has_caught_up", [False, True])
def test_those_that_only_their_vicinity_held_still_share_it(has_caught_up):
    keeper = successor(saved_by_a_keeper_that_heard(300) | {"hosts": []}, 1_000)
    if has_caught_up:
        hear(keeper, 40)
    assert_fits(times := ask_all(keeper))
    assert len(times) > 3 * 45


def test_addresses_that_come_to_light_while_it_catches_up_earn_no_share():
    assert_fits(ask_all(successor({"links": LINKS}, 1_000)))


def test_a_pool_gets_no_faster():
    rows = [(piece, SHARED_LIMIT, 20.0, 1) for piece in PIECES]
    assert successor({"limits": rows}, 0).calendar.routers.pools[PIECES[0]].rate == 20


@pytest.mark.parametrize("kind", [Kind.TOTAL, Kind.SOURCE])
def test_a_busy_routers_limit_is_soon_tried_by_the_next_keeper_too(kind):
    ask(400, lambda *_: True, counter := new_counter(), at_once=2)
    assert ask(408, limited(kind, 5, 6), counter) == {kind: 5}
    (later := new_counter()).calendar.learner.restore(counter.calendar.learner.changed)
    assert later.calendar.routers[ROUTER].router.limits
    assert not ask(100, lambda *_: True, later)


def test_the_counters_of_waits_go_on(tmp_path):
    network, waits = Drawing(6).sites("core edge", targets=1_500).network(), defaultdict(int)

    def note(now, statuses):
        counters = statuses[0].counters
        waits[round(now)] = sum(n for name, n in counters.items() if name.startswith("waited_s"))

    crash = Conditions(incidents=(Incident(30, Mishap.CRASH, "keeper"),))
    options = {"conditions": crash, "limit_s": 38, "progress": note, "progress_every_s": 1}
    simulate(network, network.job(), tmp_path, **options)
    assert 0 < waits[30] < waits[37]
    assert [*waits.values()] == sorted(waits.values())
