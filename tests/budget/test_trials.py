"""Probes that rest on one guess may all go astray to one router."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.aliases.hosts import Standing
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.budget.pricing.shadows import LEAST_SHARE
from hopfleet.core.bookings import shadow
from hopfleet.core.job import Budget, Router
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.probing import Flow
from tests.budget.test_calendar import Counter, most_excess
from tests.budget.test_pieces import in_block

JOB = Drawing(60).sites("core edge", targets=100).network().job()
ROUTERS = [in_block(n, 1) for n in range(4_000)]


class Fleet(Counter):
    """In mid-round on a large network, where nothing ties any two addresses."""

    def __init__(self):
        super().__init__(JOB, heard=())
        self.calendar.credit(dict.fromkeys(ROUTERS, 1_000) | {ROUTERS[-1]: 30_000})
        self.responder_estimate, self.asked = ResponderEstimate(JOB, Gauges(60)), 0

    def request(self, vantage, prefix, footprint, like=("step",)):
        request, target = Request(), bytes(JOB.targets.address[prefix])
        request.flow, request.hop_limit = Flow(vantage, Method.UDP, target, 0, prefix), 9
        request.footprint, request.step = tuple(footprint), like[0]
        request.streams, request.flags = self.responder_estimate.sort(
            request.flow, 9, footprint, like
        )
        return request

    def ask(self, requests, seconds=3, answer=lambda n: None):
        """Their slots, in order."""
        first, claims = self.asked, []
        for n, each in enumerate(requests, first):
            chances, flags = self.responder_estimate.chances(each)
            claims.append((n, each.flow.vantage, 9, flags, 0, 0.0, 0.0, each.streams, chances))
        self.slots, self.asked = {}, first + len(claims)
        self.book(claims)
        self.run(seconds, lambda n: answer(n - first), lag_s=0.3)
        return np.sort([at for n, at in self.slots.items() if n >= first])

    def earn_speed(self):
        sure = [self.request(n % 60, n % 97, [(ROUTERS[n % 50], 1)]) for n in range(5_000)]
        assert len(self.ask(sure, 16, lambda n: ROUTERS[n % 50])) == len(sure)
        return self


def test_three_proofs_at_three_faces_of_a_router_fit_its_bucket():
    fleet = Fleet().earn_speed()
    slots = fleet.ask(fleet.request(v, v, [(ROUTERS[v], 0.98)]) for v in [0, 1, 2] * 20)
    assert len(slots) == 60 and most_excess(slots, 100) < 7


def test_a_guess_that_is_spread_over_routers_may_come_true_at_one_alone():
    fleet, guess = Fleet().earn_speed(), [(router, 0.15) for router in ROUTERS[:6]]
    wave = [fleet.request(n % 60, n % 97, guess) for n in range(3_000)]
    slots = fleet.ask(wave, 12, lambda n: ROUTERS[n % 6])
    assert len(slots) > 400 and most_excess(slots, 70) < 3


def test_prefixes_that_a_router_has_refused_are_asked_again_at_its_pace():
    fleet = Fleet().earn_speed()
    wave = [fleet.request(n % 30, n % 30, [(ROUTERS[n % 30], 0.9)]) for n in range(60)]
    for flow in [each.flow for each in wave]:
        probe = 0, Method.UDP, flow.target, 0, 9, Outcome.UNREACHABLE, ROUTERS[99]
        fleet.responder_estimate.take_refusal(flow, Result(*probe, quoted_hop_limit=1))
    slots = fleet.ask(wave)
    assert len(slots) == 60 and most_excess(slots, 50) < 3


def test_a_planner_that_asks_again_where_it_was_surprised_pays_there():
    fleet = Fleet().earn_speed()
    wave = [fleet.request(n % 30, n % 30, [(ROUTERS[n % 30], 0.9)]) for n in range(60)]
    for each in wave:
        fleet.responder_estimate.take_reply(each, ROUTERS[99])
    slots = fleet.ask(wave)
    assert len(slots) == 60 and most_excess(slots, 85) < 3


def test_many_trees_may_be_wrong_about_the_silence_after_one_router():
    fleet = Fleet().earn_speed()
    fleet.responder_estimate.origin = lambda flow: flow.target[:8]
    silent = [(n % 60, n % 97, [(None, 0.9)]) for n in range(3_000)]
    fleet.ask([fleet.request(*each, ("step", ROUTERS[each[1]])) for each in silent], 8)
    slots = fleet.ask(fleet.request(*each, (each[0] % 3, ROUTERS[200])) for each in silent[:60])
    assert len(slots) == 60 and most_excess(slots, 50) < 3


def test_four_egresses_that_nothing_ties_fit_one_budget():
    fleet = Fleet().earn_speed()
    fleet.calendar.routers.admit(dict.fromkeys(ROUTERS[:4], Standing(seen_by=1)))
    wave = [fleet.request(n % 60, n % 97, [(ROUTERS[n % 4], 1)]) for n in range(600)]
    slots = fleet.ask(wave, 3, lambda n: ROUTERS[n % 4])
    assert len(slots) > 180 and most_excess(slots, 90) < 6


def test_a_router_that_is_never_heard_keeps_its_budget_though_few_silences_count():
    fleet, unheard = Fleet(), shadow(ROUTERS[0], 1)
    fleet.book((n, 0, 9, 0, 0, 0.0, 0.0, (), ((unheard, -LEAST_SHARE),)) for n in range(1_000))
    fleet.run(5)
    assert len(fleet.slots) > 300 and most_excess([*fleet.slots.values()], 90) < 3


@pytest.mark.parametrize("chance", [0.2, 0.35, 0.5, -0.5])
def test_the_guesses_of_many_short_searches_may_all_come_true_at_one_router(chance):
    """Each is over before its streams have learned, and wide streams keep only a few routers."""
    fleet, hub = Fleet(), ROUTERS[-1]
    for searches in range(10), range(10, 200):
        for search in searches:
            streams = tuple(range(6 * search, 6 * search + 6))
            guess = (ROUTERS[search], 0.5), (hub, chance)
            probes = range(3 * search, 3 * search + 3)
            fleet.book([(n, search % 60, 9, 0, 0, 0.0, 0.0, streams, guess) for n in probes])
            if search < 10:
                fleet.run(0.5, lambda _: hub, lag_s=0.3)
        fleet.run(15, lambda _: hub, lag_s=0.3)
    slots = np.sort(list(fleet.slots.values()))
    assert len(slots) == 600
    assert (np.searchsorted(slots, slots + 1) - np.arange(600)).max() <= 58


@pytest.mark.parametrize(
    ("hop", "refusals", "rate"), [(None, 0, 20), (5, 0, 60), (12, 0, 200), (5, 2, 20)]
)
def test_first_probes_toward_a_prefix_go_faster_once_others_have_expired(hop, refusals, rate):
    fleet = Fleet().earn_speed()
    fleet.ask([fleet.request(v, 98, [(ROUTERS[v], 1)]) for v in range(8)], 1)
    wave = [fleet.request(v, 98, [(ROUTERS[v], 1)]) for v in range(10, 50)]
    for flow in [each.flow for each in wave]:
        probe = 0, Method.UDP, flow.target, 0
        if hop:
            expiry = Result(*probe, hop, Outcome.TIME_EXCEEDED, ROUTERS[0])
            fleet.responder_estimate.take_hop(flow, expiry)
    for _ in range(refusals):
        refusal = Result(*probe, 20, Outcome.UNREACHABLE, ROUTERS[99], quoted_hop_limit=1)
        fleet.responder_estimate.take_refusal(flow, refusal)
    slots = fleet.ask(wave)
    assert len(slots) == 40 and most_excess(slots, rate) < 5
    assert slots[-1] - slots[0] < 40 / rate + 0.3


def test_repeats_on_one_way_would_fit_a_tight_router_that_a_route_change_takes_them_to():
    fleet, tight = Fleet(), Router("tight", (ROUTERS[-1],), Budget(10, 5))
    fleet.calendar.revise(replace(JOB, inventory=(tight,)))
    slots = fleet.ask([fleet.request(0, 0, [(ROUTERS[0], 0.98)]) for _ in range(30)], 10)
    assert len(slots) == 30 and most_excess(slots, 10) < 3
