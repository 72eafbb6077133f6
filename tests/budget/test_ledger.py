"""The ledger from outside: claims go in, slots come out, and the emulator's bucket judges them."""

import random
from collections import defaultdict, deque
from dataclasses import replace

import pytest

from hopfleet.budget.claims import Claim
from hopfleet.budget.ledger import LAST_QUEUE, REFUSED, Ledger
from hopfleet.budget.odds import Context, Pool
from hopfleet.budget.pacing import TIMING_SPREAD_S, pace
from hopfleet.core.job import Budget, Router, Settings
from hopfleet.lab.emulator.buckets import Bucket
from tests.support.lab import tiny

TICK_S, ROUND_TRIP_S = 0.02, 0.1
USUAL = Budget()
USUAL_SLOTS = pace(USUAL, Settings().share).slots


def address(n):
    return (0x20010DB8 << 96 | n).to_bytes(16)


HOT, COLD, THIRD = map(address, (1, 2, 3))


class Driver:
    """Drives a ledger as a shard does, and keeps the slots by who answered."""

    def __init__(self, *inventory, familiar=(HOT, COLD, THIRD), **settings):
        self.job = replace(tiny().job(), inventory=inventory, settings=Settings(**settings))
        self.ledger, self.pool, self.now = Ledger(self.job, 0.0), Pool(), 0.0
        self.slots = defaultdict(list)
        self._responders, self._in_flight = {}, deque()
        for each in familiar:
            self.ledger.credit(each, 10_000)

    def ask(self, responder, count=1, *, blind=False, context=None, pool=None, priority=0, **marks):
        guess = None if blind or context else responder
        for _ in range(count):
            claim = Claim((pool or self.pool,), context, guess, 1.0, priority)
            for name, value in marks.items():
                setattr(claim, name, value)
            self._responders[claim] = responder
            self.ledger.submit(claim)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            for claim, slot in self.ledger.book(self.now, self.now + TICK_S):
                if slot == REFUSED:
                    continue
                assert slot >= self.now - 1e-9
                self.slots[self._responders[claim]].append(slot)
                self._in_flight.append((slot + ROUND_TRIP_S, claim))
            self.now += TICK_S
            while self._in_flight and self._in_flight[0][0] <= self.now:
                claim = self._in_flight.popleft()[1]
                self.ledger.settle(claim, self._responders.pop(claim))

    def count(self, responder, since_s=0.0):
        return sum(slot >= since_s for slot in self.slots[responder])

    def keeps(self, budget, *responders, since_s=0.0):
        """Whether one router with these addresses stays within budget, under any delays."""
        rng, bucket = random.Random(0), Bucket(budget.rate, budget.burst)
        slots = [slot for each in responders for slot in self.slots[each] if slot >= since_s]
        for at_s in sorted(slot + rng.choice((0, TIMING_SPREAD_S)) for slot in slots):
            bucket.request(at_s)
        bucket.tally(0)
        return not bucket.drops and bucket.peak <= budget.rate


@pytest.mark.parametrize("share", [0.5, 1.0])
@pytest.mark.parametrize("budget", [USUAL, Budget(10, 5), Budget(1, 1)], ids=str)
def test_a_flood_of_claims_uses_a_routers_slots_and_no_more(budget, share):
    driver = Driver(Router("hot", (HOT,), budget), share=share)
    for pool in Pool(), Pool():
        driver.ask(HOT, 3000, pool=pool)
    driver.run(60)
    assert driver.keeps(budget, HOT)
    assert 0.85 <= driver.count(HOT, since_s=20) / (40 * pace(budget, share).slots) <= 1.05
    assert driver.ledger.waiting == 6000 - driver.count(HOT)


def test_forty_aliases_in_the_inventory_share_one_budget():
    aliases = tuple(map(address, range(100, 140)))
    driver = Driver(Router("hub", aliases, USUAL))
    for _ in range(20):
        for alias in aliases:
            driver.ask(alias)
    driver.run(30)
    assert [driver.count(alias) for alias in aliases] == [20] * 40
    assert driver.keeps(USUAL, *aliases)


def test_an_interface_that_is_new_gets_a_small_allowance():
    driver = Driver(familiar=[COLD])
    driver.ask(COLD, 500)
    driver.run(15)
    driver.ask(HOT, 500)
    driver.run(1)
    assert 0 < driver.count(HOT) <= 12


def test_a_router_that_stays_in_two_pieces_keeps_its_budget_under_a_flood():
    driver = Driver(familiar=[THIRD])
    driver.ask(HOT, 800)
    driver.ask(COLD, 800)
    driver.run(60)
    assert driver.count(HOT) == driver.count(COLD) == 800
    assert driver.keeps(USUAL, HOT, COLD)


@pytest.mark.parametrize("has_host", [True, False])
def test_many_pieces_keep_their_routers_budget_only_through_their_host(has_host):
    pieces = [address(n) for n in range(10, 20)]
    driver = Driver(familiar=[HOT])
    if has_host:
        driver.ledger.hosts |= dict.fromkeys(pieces, HOT)
    driver.ask(HOT, 2_000)
    for piece in pieces:
        driver.ask(piece, 200)
    driver.run(90)
    assert [driver.count(each) for each in (HOT, *pieces)] == [2_000] + [200] * 10
    assert driver.keeps(USUAL, HOT, *pieces) == has_host


def test_a_piece_does_not_wait_behind_its_hosts_queue():
    driver = Driver()
    driver.ledger.hosts[COLD] = HOT
    driver.ask(HOT, 2_000)
    driver.run(3)
    driver.ask(COLD, 5)
    driver.run(0.5)
    assert driver.count(COLD) == 5


def test_a_merge_keeps_old_bookings_and_waiting_claims():
    slow = Budget(1, 1)
    driver = Driver(budget=slow)
    driver.ask(HOT, 10)
    driver.ask(COLD, 10)
    while not (driver.count(HOT) and driver.count(COLD)):
        driver.run(TICK_S)
    merged_at = driver.now
    driver.ledger.identify({HOT: THIRD, COLD: THIRD})
    driver.run(120)
    slots = sorted(driver.slots[HOT] + driver.slots[COLD])
    booked, next_slot = [s for s in slots if s < merged_at], min(s for s in slots if s >= merged_at)
    assert len(slots) == 20
    assert next_slot - booked[-1] >= 1 / pace(slow, 0.5).slots - 1e-9
    assert driver.keeps(slow, HOT, COLD, since_s=merged_at)


def test_a_merge_can_be_undone():
    driver = Driver()
    driver.ledger.identify({COLD: HOT})
    driver.ledger.identify({COLD: COLD})
    driver.ask(HOT, 2000)
    driver.ask(COLD, 2000)
    driver.run(30)
    assert min(driver.count(HOT, 20), driver.count(COLD, 20)) > 8 * USUAL_SLOTS


def test_missed_slots_are_not_made_up():
    driver = Driver()
    driver.ask(HOT, 2000)
    driver.run(10)
    driver.now += 30
    driver.run(2)
    assert 0 < driver.count(HOT, since_s=10.5) <= 2 * USUAL_SLOTS + 2
    assert driver.keeps(USUAL, HOT)


def test_cold_work_flows_while_hot_work_waits():
    driver = Driver()
    driver.ask(HOT, 5000)
    driver.run(10)
    driver.ask(COLD, 20, priority=9)
    driver.run(1)
    assert driver.count(COLD) == 20
    assert driver.count(HOT) < 1000


def test_urgent_claims_pass_those_that_wait():
    driver = Driver(Router("hub", (HOT, COLD), USUAL))
    driver.ask(HOT, 5000, priority=5)
    driver.run(10)
    driver.ask(COLD, priority=0)
    driver.run(0.1)
    assert driver.count(COLD) == 1


def test_a_probe_that_may_reach_any_of_several_routers_keeps_all_their_budgets():
    driver, context, rng = Driver(), Context(), random.Random(0)
    for responder in rng.choices([HOT, COLD, THIRD], [6, 3, 1], k=6000):
        driver.ask(responder, context=context)
    driver.run(60)
    assert all(driver.keeps(USUAL, each) for each in (HOT, COLD, THIRD))
    assert driver.count(HOT, since_s=20) > 40 * 25


def test_blind_probes_go_as_fast_as_their_likeliest_responder_allows():
    driver, rng = Driver(), random.Random(0)
    routers = [HOT, *map(address, range(100, 1100))]
    for responder in rng.choices(routers, [50] + [1] * 1000, k=20_000):
        driver.ask(responder, blind=True)
    driver.run(30)
    assert all(driver.keeps(USUAL, router) for router in routers)
    assert sum(driver.count(router, since_s=20) for router in routers) > 10 * 200


def test_the_breaker_stops_a_pool_whose_probes_all_turn_to_one_router():
    driver, other_pool = Driver(), Pool()
    for n in range(3000):
        driver.ask(address(100 + n), blind=True)
    driver.ask(HOT, 20_000, blind=True, priority=1)
    while not driver.count(HOT):
        driver.run(TICK_S)
    turned_at = driver.now
    driver.run(0.5)
    driver.ask(COLD, 5, pool=other_pool)
    driver.run(1)
    assert driver.ledger.counters["breaker_trips"] > 0
    assert driver.count(COLD) == 5
    driver.run(30)
    assert driver.count(HOT, since_s=turned_at + 10) > 0
    assert driver.keeps(USUAL, HOT, since_s=turned_at + 2)


def test_a_cut_budget_holds_at_once():
    driver, cut = Driver(), Budget(10, 5)
    driver.ask(HOT, 2000)
    driver.run(10)
    driver.ledger.revise(replace(driver.job, inventory=(Router("hot", (HOT,), cut),)))
    driver.run(10)
    assert driver.count(HOT, since_s=10.1) > 30
    assert driver.keeps(cut, HOT, since_s=10.1)


def test_a_leased_part_lapses_with_its_term():
    driver = Driver(shards=4)
    driver.ask(HOT, 5000)
    driver.run(20)
    driver.ledger.lease({HOT: 0.8}, until=30)
    driver.run(20)
    lapsed = driver.count(HOT, since_s=30)
    assert driver.count(HOT, since_s=20) - lapsed == pytest.approx(10 * 0.8 * USUAL_SLOTS, rel=0.1)
    assert 0 < lapsed <= 10 * USUAL_SLOTS / 4


def test_a_bunch_in_a_seasoned_context_may_all_meet_one_router():
    driver, context, rng = Driver(), Context(), random.Random(0)
    for responder in rng.choices([HOT, None], [1, 9], k=6000):
        driver.ask(responder, context=context, in_bunch=True)
    driver.ask(HOT, 300, context=context, priority=1, in_bunch=True)
    driver.run(200)
    assert driver.ledger.waiting == 0
    assert driver.keeps(USUAL, HOT)


def test_searches_that_wait_are_dropped_once_searching_ends():
    driver = Driver()
    driver.ask(HOT, 1000, search=True)
    driver.ask(HOT, 10, priority=1)
    driver.run(1)
    driver.ledger.searching = False
    driver.run(1)
    assert driver.ledger.waiting == 0
    assert 10 < driver.count(HOT) < 2 * USUAL_SLOTS


def test_optional_probes_wait_in_no_long_queue_once_searching_ends():
    driver = Driver()
    driver.ledger.credit(THIRD, 1_000_000)  # so that no cap applies
    driver.ask(HOT, 2_000, optional=True)
    driver.ask(HOT, 50, priority=1)
    driver.run(1)
    driver.ledger.searching = False
    driver.run(30)
    assert driver.ledger.waiting == 0
    assert LAST_QUEUE <= driver.count(HOT) < LAST_QUEUE + 100


def test_bunched_probes_keep_the_budget_when_all_their_chances_are_wrong():
    driver = Driver()
    driver.pool.trials = 100_000
    hot = driver.ledger.account(HOT)
    driver.ask(HOT, 300, blind=True, in_bunch=True, also=[(hot, 0.12)])
    driver.run(10)
    assert driver.count(HOT) == 300
    slots = sorted(driver.slots[HOT])
    assert min(later - first for first, later in zip(slots, slots[20:], strict=False)) > 0.19


def test_a_router_that_one_shard_alone_asks_is_trusted_no_sooner():
    rates = []
    for shards in 1, 8:
        driver = Driver(familiar=(), shards=shards)
        driver.pool.trials = 100_000
        driver.ledger.credit(COLD, 600)  # the fleet's own ramp is over
        driver.ledger.credit(HOT, 300)
        driver.ledger.lease({HOT: 1.0}, 100.0)
        driver.ask(HOT, 1_000)
        driver.run(3)
        rates.append(driver.count(HOT, since_s=1.0))
    assert rates[1] <= rates[0] + 1


def test_an_unlikely_guess_that_keeps_answering_is_booked_in_full():
    driver, context = Driver(), Context()
    driver.pool.trials = 100_000
    driver.ask(HOT, 1_500, context=context, guess=HOT, guess_chance=0.15)
    driver.run(20)
    assert driver.count(HOT) > 500
    assert driver.count(HOT, since_s=10) <= 10 * USUAL_SLOTS * 1.05
    assert dict(driver.ledger.footprint(context))[driver.ledger.account(HOT)] > 0.9


def test_spot_checks_are_capped_at_a_router_that_they_only_may_reach():
    def sent(**marks):
        driver, context = Driver(familiar=()), Context()
        context.trials, context.answers = 1000, {HOT: 200}
        driver.ledger.account(HOT).spared = 1000
        driver.ask(COLD, 5, context=context, optional=True, **marks)
        driver.run(5)
        return driver.count(COLD)

    assert (sent(), sent(can_wait=True)) == (5, 0)


def test_a_routers_cap_goes_by_what_all_shards_ask():
    ledger = Driver(familiar=(), shards=8).ledger
    ledger.credit(COLD, 8_000)  # a last hop that only this shard asks
    hot = ledger.account(HOT)
    ledger.lease({HOT: 1 / 8}, until=3.0)
    hot.spared = 140
    assert ledger.can_spare(hot)
    hot.spared = 160
    assert not ledger.can_spare(hot)
