"""The calendar and shards' bookers, in the simulator's world but without agents or routers."""

import math
from collections import defaultdict
from functools import partial
from random import Random

import numpy as np
import pytest

from hopfleet.budget._calendar import pack, pack_answers
from hopfleet.budget.calendar import Calendar
from hopfleet.budget.pricing.booker import Booker
from hopfleet.core.bookings import ALIAS, ECHO, LIVE, Booking, Slots
from hopfleet.core.job import Budget, Job, Router, Settings
from hopfleet.lab.simulator.faults import Conditions, Mishap
from hopfleet.lab.simulator.world import Process, World
from tests.support.known import known_issue

TICK_S, TERM_S, DELAY_S = 0.02, 2.0, 0.02
GRAINS_S = 0.02  # by which the calendar may bunch slots


def address(n):
    return bytes([0x20, 1]) + n.to_bytes(14)


HUB, SLOW, CRAWLER = [address(n) for n in range(40)], address(50), address(51)
PIECES = [address(n) for n in range(60, 66)]
JOB = Job(
    range(1_000),
    (),
    (
        Router("hub", tuple(HUB), Budget()),
        Router("slow", (SLOW,), Budget(20, 10)),
        Router("crawler", (CRAWLER,), Budget(1, 1)),
    ),
)
ONLY_HUB = Job(range(2_000_000), (), JOB.inventory[:1])


def claim(number, footprint, flags=0, rank=0, like=b"like", delay_s=0.0):
    streams = () if flags & ALIAS else (like, b"step")
    return number, 0, number % 200, flags, rank, 0.0, delay_s, streams, tuple(footprint)


def most_excess(times, rate):
    """The most slots in any window, beyond what the rate gives for its length."""
    lag = np.arange(len(times)) - rate * np.sort(times)
    return (lag - np.minimum.accumulate(lag)).max(initial=0)


class Keeper(Process):
    def __init__(self, world, epoch, merged):
        super().__init__(world)
        self.calendar = Calendar(JOB, epoch, self.clock())
        self.calendar.routers.identify(merged)
        self.calendar.credit(dict.fromkeys(merged, 1_000))  # or they never come near their share
        self.ends_at = math.inf  # when its authority does, on its clock

    def book(self, booking):
        return self.calendar.book(booking, self.clock(), min(self.clock() + TERM_S, self.ends_at))


class Shard(Process):
    """Keeps a few probes waiting for each router, and loses a third of the replies."""

    def __init__(self, fleet, index, epoch):
        super().__init__(fleet.world)
        self.fleet, self.booker = fleet, Booker(index, epoch)
        self.claimed, self.count, self.is_calling = {}, 0, False
        self.tick()

    def tick(self):
        self.after(TICK_S, self.tick)
        if self.is_calling:
            return
        random, claims = self.world.random, []
        waiting = [name for name, _ in self.claimed.values()]
        for name, addresses in self.fleet.ROUTERS.items() if self.booker.is_ready else ():
            for _ in range(self.fleet.backlog - waiting.count(name)):
                self.count += 1
                footprint, delay_s = [(random.choice(addresses), 1.0)], random.uniform(0, 0.15)
                claims.append(claim(self.count, footprint, like=name.encode(), delay_s=delay_s))
                self.claimed[self.count] = name, claims[-1]
        booking, keeper = self.booker.ask(claims, 0, self.clock(), eager=True), self.fleet.keeper
        self.is_calling = True
        self.call(keeper, keeper.book, booking, self.accept, 0.3)

    def accept(self, _, slots):
        self.is_calling = False
        if slots is None:
            return
        if (booked := self.booker.accept(slots, self.clock())) is None:
            return self.claimed.clear()
        for number, slot in booked:
            name, (*_, delay_s, _, [(responder, _)]) = self.claimed.pop(number)
            self.fleet.arrivals[name].append((slot - self.offset) / self.rate + delay_s)
            is_lost = self.world.random.random() < 1 / 3
            self.booker.answers.append((number, None if is_lost else responder, 0, False))


class Fleet:
    ROUTERS = {"hub": HUB, "slow": [SLOW], "crawler": [CRAWLER], "pieces": PIECES}  # noqa: RUF012

    def __init__(self, seed, shards, conditions):
        self.world, self.arrivals = World(seed, conditions), defaultdict(list)
        self.epoch, self.merged, self.backlog = 1, {}, 30 // shards + 2
        self.keeper = Keeper(self.world, 1, {})
        self.shards = [Shard(self, index, 1) for index in range(shards)]

    def merge(self):
        self.merged = dict.fromkeys(PIECES, PIECES[0])
        self.keeper.calendar.routers.identify(self.merged)

    def replace_shard(self, index):
        """The old one may carry on."""
        self.epoch += 1
        self.shards[index] = Shard(self, index, self.epoch)

    def replace_keeper(self):
        def appoint():
            self.epoch += 1
            self.keeper = Keeper(self.world, self.epoch, self.merged)

        if self.keeper.ends_at == math.inf:
            self.keeper.ends_at = self.keeper.clock() + TERM_S
            Process(self.world).after(TERM_S * 1.01, appoint)


@pytest.mark.parametrize(("seed", "shards"), list(enumerate([1, 1, 2, 3, 5, 8, 13, 20, 32] * 3)))
def test_no_routers_slots_exceed_its_share_in_any_window(seed, shards):
    conditions = Conditions(delay_s=DELAY_S / 2, jitter_s=0.002, loss=0.02, drift=5e-4)
    fleet, random = Fleet(seed, shards, conditions), Random(seed)
    for second in range(1, 25):
        fleet.world.run_until(second)
        index = random.randrange(shards)
        victim = random.choice([fleet.keeper, fleet.shards[index], fleet.shards[index]])
        victim.suffer(mishap := random.choice(list(Mishap)), random.choice([0.2, 0.2, 1.0]))
        if mishap is Mishap.CRASH or random.random() < 0.1:
            fleet.replace_keeper() if victim is fleet.keeper else fleet.replace_shard(index)
        if second == 6:
            fleet.merge()
    arrivals = fleet.arrivals | {"pieces": [at for at in fleet.arrivals["pieces"] if at > 7.5]}
    for name, rate in {"hub": 50, "slow": 10, "crawler": 0.5, "pieces": 50}.items():
        assert len(arrivals[name]) > rate, name
        # A shard's reading of the calendar's clock is off by less than a round trip.
        assert most_excess(arrivals[name], rate * 1.001) <= rate * (GRAINS_S + DELAY_S), name


@pytest.mark.parametrize(("shards", "delay_s"), [(1, 0.01), (8, 0.01), (32, 0.01), (1, 0.11)])
def test_a_bottleneck_gets_nearly_all_its_share(shards, delay_s):
    fleet = Fleet(0, shards, Conditions(delay_s=delay_s))
    fleet.world.run_until(12)
    for name, rate in {"hub": 50, "slow": 10}.items():
        assert sum(6 < at < 11 for at in fleet.arrivals[name]) >= 5 * 0.95 * rate, name


class Counter:
    """One shard, right beside the calendar."""

    def __init__(self, job=JOB, heard=(HUB[0], SLOW, CRAWLER)):
        self.calendar, self.now, self.serial = Calendar(job, 1, -10.0), -10.0, 0
        self.calendar.credit(dict.fromkeys(heard, 1))
        self.slots = {}
        self.book()
        self.now = 0.0

    def book(self, claims=(), answers=(), **told):
        packed = pack(list(claims)), pack_answers(list(answers))
        booking = Booking(0, 1, 1, self.serial, 0.0, 0.0, *packed, **told)
        self.serial += 1
        booked = self.calendar.book(booking, self.now, math.inf).slots
        self.slots |= booked
        return booked

    def run(self, seconds, answer=lambda number: None, lag_s=0.0):
        """Answers come at the next tick, or `lag_s` after their slots."""
        untold = dict(self.slots) if lag_s else {}
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            due = [n for n, at in untold.items() if not lag_s or at < self.now - lag_s]
            for number in due:
                del untold[number]
            untold |= self.book(answers=[(n, answer(n), 0, False) for n in due])


def test_a_probe_whose_routers_are_idle_goes_at_once_beside_a_long_queue():
    counter = Counter()
    counter.book(claim(n, [(CRAWLER, 1.0)]) for n in range(100))
    [(number, slot)] = counter.book([claim(100, [(HUB[0], 1.0)], like=b"other")])
    assert number == 100 and slot < 2 * TICK_S


def test_live_probes_go_first_and_then_the_lowest_rank():
    counter, sure = Counter(), [(SLOW, 1.0)]
    counter.book(claim(n, sure, rank=5) for n in range(20))
    counter.book([claim(20, sure, rank=1), claim(21, sure, LIVE, rank=9)])
    counter.run(3)
    late = sorted((n for n in counter.slots if n > 5), key=counter.slots.get)
    assert late == [21, 20, *range(6, 20)]


@pytest.mark.parametrize(("heard", "within_s"), [([HUB[0], SLOW], 1), ([], 2.5)])
def test_a_probe_that_needs_two_busy_routers_is_not_starved(heard, within_s):
    counter = Counter(heard=heard)
    counter.book(claim(n, [(SLOW if n % 6 else HUB[0], 1.0)], rank=1) for n in range(600))
    counter.book([claim(600, [(SLOW, 0.5), (HUB[0], 0.5)])])
    counter.run(within_s)
    assert 600 in counter.slots


def replies_per_s(stated, true):
    counter, random, hits = Counter(ONLY_HUB), Random(1), set()
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, [(HUB[0], stated)]) for n in range(round(1_600 / true)))
    counter.run(30, lambda n: hits.add(n) or HUB[0] if random.random() < true else None, 0.3)
    return sum(20 < counter.slots[n] < 29 for n in hits) / 9


@pytest.mark.parametrize(
    ("stated", "true", "least", "most"),
    [
        (0.9, 1, 49, 51),
        (0.5, 0.5, 30, 42),
        (0.1, 0.1, 22, 33),
        (0.4, 0.1, 20, 33),
        (0.02, 0.1, 20, 33),
    ],
)
def test_a_probe_pays_by_what_its_stream_was_measured_to_do(stated, true, least, most):
    assert least < replies_per_s(stated, true) < most


def test_probes_that_all_go_astray_alike_are_soon_booked_where_they_land():
    counter = Counter()
    counter.book(claim(n, []) for n in range(2_000))
    counter.run(10, lambda n: SLOW)
    assert most_excess(list(counter.slots.values()), 10) < 9
    assert len(counter.slots) > 40


def test_chances_that_come_true_too_often_cost_more():
    counter = Counter()
    counter.book(claim(n, [(HUB[0], 0.5)]) for n in range(2_000))
    counter.run(10, lambda n: HUB[0])
    assert 45 < sum(5 < at < 9 for at in counter.slots.values()) / 4 < 55


@pytest.mark.parametrize(("heard", "least"), [([HUB[0]], 200), ([], 100)])
def test_echoes_are_paced_and_take_no_slot_from_errors(heard, least):
    counter = Counter(heard=heard)
    counter.book(claim(n, [(HUB[n % 40], 1.0)], (ALIAS | ECHO) * (n % 2)) for n in range(1_000))
    counter.run(5)
    for kind in 0, 1:
        times = [at for n, at in counter.slots.items() if n % 2 == kind]
        assert len(times) > least and most_excess(times, 50) <= 1 + 1e-9


def test_heat_counts_queued_probes_and_follows_a_merge():
    counter = Counter()
    counter.book(claim(n, [(PIECES[n % 2], 1.0)]) for n in range(1_000))
    routers = counter.calendar.routers
    assert routers.heated[PIECES[0]] == pytest.approx(10, rel=0.1)
    routers.identify({PIECES[1]: PIECES[0]})
    assert routers.heated[PIECES[0]] == routers.hottest_s == pytest.approx(20, rel=0.1)


def test_a_lower_share_applies_to_probes_that_already_wait():
    counter = Counter()
    counter.book(claim(n, [(HUB[0], 1.0)]) for n in range(500))
    counter.calendar.revise(Job(JOB.targets, (), JOB.inventory, settings=Settings(share=0.1)))
    counter.run(5)
    assert most_excess([at for at in counter.slots.values() if at > 0.5], 10) <= 1


def test_a_repeated_booking_is_booked_once():
    calendar = Calendar(JOB, 1, -10.0)
    book = partial(calendar.book, now=0.0, authority_until=math.inf)
    book(Booking(0, 1, 1, 0, 0.0, 0.0), now=-10.0)
    booking = Booking(0, 1, 1, 1, 0.0, 0.0, pack([claim(1, [(CRAWLER, 1.0)])]))
    assert book(booking).slots == book(booking).slots == [(1, 0.0)]
    assert not calendar.queues
    assert not book(Booking(0, 1, 1, 3, 0.0, 0.0)).known


def test_a_slot_lies_between_a_predecessors_last_and_the_first_of_a_keeper_that_has_waited():
    calendar, slots = Calendar(JOB, 1, -10.0), []
    claims = pack([claim(1, [(CRAWLER, 1.0)])])
    for turn in range(50):
        booking = Booking(0, 1, 1, turn, 0.0, 0.0, b"" if turn else claims)
        slots += calendar.book(booking, turn / 10, math.inf if turn >= 10 else -math.inf).slots
    assert [at for _, at in slots] == pytest.approx([1 + 2], abs=0.15)


def test_no_router_is_left_with_a_host_that_was_merged_away():
    routers, random = Counter().calendar.routers, Random(1)
    addresses = [address(n) for n in range(100, 130)]
    for _ in range(3_000):
        a, b, c, d = random.choices(addresses, k=4)
        routers.now += 0.1
        routers.host({a: b})
        routers.identify({c: d, a: random.choice([a, c])})
        routers.host({d: random.choice([None, b])})
        for router in routers.by_identity.values():
            assert router.whole.addresses and router.whole.whole is router.whole
            assert all(piece.whole is router for piece in router.hosted)


def test_newcomers_in_a_tight_routers_block_fit_beside_its_slots():
    counter = Counter(heard=[SLOW])
    counter.book(claim(n, [(address(100 + n % 30), 1.0)], like=b"%d" % n) for n in range(40))
    counter.run(10)
    assert len(counter.slots) == 40 and most_excess(list(counter.slots.values()), 5) <= 1


@pytest.mark.parametrize(
    "heard",
    [
        HUB,
        pytest.param(
            (HUB[0], SLOW, CRAWLER), marks=known_issue("Newcomers beside a tight listed router")
        ),
    ],
)
def test_the_newcomers_of_one_address_block_fit_beside_a_routers_own_slots(heard):
    counter = Counter(heard=heard)
    counter.book(claim(n, [(address(100 + n % 30), 1.0)], like=b"%d" % n) for n in range(240))
    counter.run(10)
    assert len(counter.slots) == 240 and most_excess(list(counter.slots.values()), 30) <= 1


@pytest.mark.parametrize("cut", [1, 8, 40])
def test_claims_that_are_cut_short_are_refused(cut):
    calendar = Calendar(JOB, 1, -10.0)
    packed = pack([claim(1, [(HUB[0], 1.0)])])
    with pytest.raises(ValueError, match="malformed"):
        calendar.book(Booking(0, 1, 1, 0, 0.0, 0.0, packed[:-cut]), 0.0, math.inf)


def test_a_stream_that_is_in_use_keeps_what_it_has_learned():
    counter = Counter()
    for turn in range(4):
        counter.book(claim(100 * turn + n, []) for n in range(100))
        counter.run(0.7 * 60, answer=lambda _: SLOW)
    assert len(counter.slots) == 400
    assert most_excess([at for number, at in counter.slots.items() if number >= 100], 10) <= 1


def test_one_late_answer_is_allowed_for_once():
    booker, late_s = Booker(0, 1), 0.4
    for turn in range(10):
        booker.ask([], 0.0, now := turn * TICK_S, eager=True)
        booker.accept(Slots(1, now, True), now + late_s * (turn == 9))
    booking = booker.ask([], 0.0, now + late_s, eager=True)
    assert booking.lead_s == pytest.approx(late_s, abs=0.01)
    assert booking.queue_lead_s == pytest.approx(late_s + TICK_S, abs=0.01)


def test_sure_probes_whose_route_has_changed_fit_beside_a_busy_routers_own():
    counter, others = Counter(ONLY_HUB), [address(n) for n in range(100, 20_000)]
    counter.calendar.credit(dict.fromkeys(others[:5], 5_000) | dict.fromkeys(others[5:], 1))
    counter.book(claim(n, [(HUB[0], 1.0)]) for n in range(1_000))
    counter.book(claim(n, [(others[n % 5], 0.9)], like=b"stale") for n in range(1_000, 1_600))
    counter.run(8, lambda _: HUB[0], lag_s=1.0)  # as in a busy fleet
    assert most_excess(list(counter.slots.values()), 100) < 4


def test_an_idle_accounts_queue_soon_sheds_the_claims_that_are_held_up_elsewhere():
    counter, chain = Counter(), [address(n) for n in range(100, 105)]
    routers = [counter.calendar.routers[each].router for each in chain]
    routers[0].owe(1.0, counter.now)
    footprints = [tuple((each, 0.001) for each in chain[: 4 + (n < 1_000)]) for n in range(1_001)]
    counter.book((n, 0, 0, 0, 0, 0.0, 0.0, (), each) for n, each in enumerate(footprints))
    for router in routers[1:]:  # each holds them up in turn
        counter.run(0.5)
        router.owe(1.0 + 60 * (router is routers[-1]), counter.now)
    counter.run(1.2)
    assert list(counter.slots) == [1_000]


def test_blind_probes_of_many_seasoned_streams_from_one_place_do_not_go_at_once():
    counter = Counter(ONLY_HUB)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})

    def blind(number, place):
        streams = b"like %d" % (number % 8), b"origin", place, b"step", b"fleet"
        return number, 0, 8, 0, 0, 0.0, 0.0, streams, ()

    counter.book(blind(n, place=n) for n in range(2_000))
    while len(counter.slots) < 2_000:
        counter.run(0.1)  # and none draws an error
    counter.slots.clear()
    counter.book(blind(n, place=9_999) for n in range(2_000, 2_400))
    counter.run(8, lambda _: HUB[0], lag_s=0.5)
    assert len(counter.slots) > 150 and most_excess(list(counter.slots.values()), 100) < 4


@pytest.mark.parametrize("chance", [0.1, 0.3])
@pytest.mark.parametrize(("times", "rate"), [(2, 60), (4, 100)])
def test_a_router_outlasts_a_second_in_which_all_its_streams_chances_grow(chance, times, rate):
    counter, random = Counter(ONLY_HUB), Random(1)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, [(HUB[0], chance)], like=b"%d" % (n % 50)) for n in range(4_000))
    counter.run(10, lambda _: HUB[0] if random.random() < chance else None)
    counter.slots.clear()
    counter.run(3, lambda _: HUB[0] if random.random() < times * chance else None, lag_s=1.0)
    assert most_excess(list(counter.slots.values()), rate / min(times * chance, 1)) < 10


def test_the_hottest_router_outlasts_a_wave_of_the_planners_chances_that_all_come_true():
    counter, random = Counter(ONLY_HUB), Random(1)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, [(HUB[0], 0.3)], like=b"%d" % (n % 50)) for n in range(2_000))
    counter.run(5, lambda _: HUB[0] if random.random() < 0.3 else None)
    counter.slots.clear()
    counter.run(3, lambda _: HUB[0], lag_s=1.0)
    assert most_excess(list(counter.slots.values()), 90) < 4


def test_doubtful_probes_go_in_random_order_so_that_the_first_are_a_sample():
    """In their own order, the last quarter would reach the hub at the speed of the others."""
    counter = Counter(ONLY_HUB)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, []) for n in range(4_000))
    counter.run(60, lambda n: HUB[0] if n >= 3_000 else None, lag_s=0.5)
    assert len(counter.slots) == 4_000
    assert most_excess([at for n, at in counter.slots.items() if n >= 3_000], 100) < 6


def test_a_stream_that_meets_no_router_twice_keeps_gaining_speed():
    counter = Counter(ONLY_HUB)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, []) for n in range(10_000))
    counter.run(25, lambda n: address(100 + n), lag_s=0.3)
    assert len(counter.slots) == 10_000


def test_a_rush_takes_back_the_speed_that_a_stream_had_earned():
    counter = Counter(ONLY_HUB)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    counter.book(claim(n, []) for n in range(20_000))
    counter.run(20, lambda n: HUB[0] if counter.slots[n] > 15 else None, lag_s=0.3)
    slots = list(counter.slots.values())
    assert sum(14 < at < 15 for at in slots) > 500
    assert most_excess([at for at in slots if at > 15.7], 50) < 3


def test_a_halted_shard_trusts_only_slots_that_were_made_after_its_answers_were_heard():
    booker, halted = Booker(0, 1), []
    for turn in range(9):
        booker.ask([], 0.0, now := turn * TICK_S, eager=True)
        if turn == 5:  # while that Booking is under way
            booker.halt(until=0)
        booker.accept(Slots(1, now, True), now)
        halted += [turn] * booker.is_halted
    assert halted == [5, 6]


def test_the_next_hops_of_one_flow_do_not_leave_together_even_in_a_fast_stream():
    counter = Counter(ONLY_HUB)
    counter.book((n, 0, 10 + n, 0, 0, 0.0, 0.0, (), ()) for n in range(9))
    assert len(counter.slots) == 9 and most_excess(list(counter.slots.values()), 100) == 0


def test_claims_that_waited_for_a_blocks_newcomers_go_on_once_those_are_located():
    counter = Counter(ONLY_HUB)
    counter.calendar.credit({b"\x30" + n.to_bytes(5) + bytes(10): 1 for n in range(20_000)})
    counter.book(claim(n, [], like=b"%d" % (n % 50)) for n in range(3_000))
    counter.run(3, lambda n: address(100 + n), lag_s=0.3)
    assert len(counter.slots) < 200
    counter.run(25, lambda n: address(100 + n) if counter.slots[n] < 3 else None, lag_s=0.3)
    assert len(counter.slots) == 3_000


def test_blind_probes_pay_once_at_a_family_that_their_stream_has_met():
    counter, random = Counter(ONLY_HUB), Random(1)
    pieces = [address(n) for n in range(100, 120)]
    counter.calendar.credit({address(n): 1_000 for n in range(100, 5_000)})
    counter.calendar.routers.host(dict.fromkeys(pieces[1:], pieces[0]))
    arriving = {n: random.choice(pieces) for n in range(6_000) if random.random() < 0.1}
    counter.book(claim(n, []) for n in range(6_000))
    counter.run(20, arriving.get, lag_s=0.3)
    arrivals = [at for n, at in counter.slots.items() if n in arriving]
    assert sum(10 < at < 20 for at in arrivals) > 140 and most_excess(arrivals, 100) < 5
