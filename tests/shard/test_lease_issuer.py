"""A lease issuer and agents' sessions, joined in memory."""

from functools import partial
from random import Random

import pytest

from hopfleet.agent.session import MAX_ASK_RESULTS, SETTLE_S, Session
from hopfleet.core.job import Job, Settings, Vantage
from hopfleet.core.probes import Method, Outcome, Probe, Result
from hopfleet.shard.lease_issuer import (
    DEAD_AFTER_S,
    FLEET_MESSAGES_PER_S,
    NO_VANTAGE,
    REST_AFTER_S,
    SHARD_BEATS_PER_S,
    LeaseIssuer,
)

NAMES = [f"v{index}" for index in range(300)]
JOB = Job(None, tuple(Vantage(name, bytes(16)) for name in NAMES))
TICK_S = 0.02


def result(id):
    return Result(id, Method.UDP, bytes(16), 0, 1, Outcome.UNANSWERED)


class Bench:
    def __init__(self, job=JOB):
        self.now, self.random = 0.0, Random(0)
        self.lease_issuer = LeaseIssuer(job, 1, 1, self.now)
        self.sessions, self.deaf = {}, False  # and the delay of each
        self.leased, self.received, self.saved, self.expired = [], [], [], []
        self.grants, self.held_s = [], 0.0
        self.session = self.join("v0")

    def join(self, name, delay_s=0.0):
        session = Session(name, 1, self.random)
        self.sessions[name] = session, delay_s
        for _ in range(2):
            self.ask(name)
        return session

    def accept(self, name, grant):
        session, delay_s = self.sessions[name]
        self.grants.append(grant)
        held_s = min(self.held_s, grant.spare_s)
        if not self.deaf:
            probes, saved = session.accept(grant, self.now + delay_s + held_s, held_s)
            self.leased += probes
            self.saved += [each.id for each in saved]

    def deliver(self, ask):
        _, results = self.lease_issuer.receive(ask, partial(self.accept, ask.vantage), self.now)
        self.received += [each.id for each in results]

    def ask(self, name="v0"):
        session, delay_s = self.sessions[name]
        self.deliver(session.ask(self.now - delay_s))

    def lease(self, id, ahead_s=0.1, vantage=0):
        probe = Probe(id, Method.UDP, bytes(16), 0, 1, self.now + ahead_s, 1.0)
        self.lease_issuer.lease(vantage, probe)

    def save(self):
        self.lease_issuer.cut()
        self.lease_issuer.mark_saved()

    def wait(self, seconds=TICK_S, asking=True, is_needed=True):
        for _ in range(round(seconds / TICK_S)):
            self.lease_issuer.dispatch(self.now)
            for name, (session, delay_s) in self.sessions.items():
                if asking and session.is_due(self.now - delay_s):
                    self.ask(name)
            self.now += TICK_S
            self.expired += self.lease_issuer.expire(self.now)
            self.lease_issuer.note_need(is_needed, self.now)


@pytest.fixture
def bench():
    return Bench()


def test_a_lone_lease_leaves_at_once_and_ends_with_its_result(bench):
    bench.wait(1)
    bench.lease(7)
    bench.wait()
    assert [probe.id for probe in bench.leased] == [7]
    bench.session.unsaved.append(result(7))
    bench.wait()
    assert bench.received == [7]
    bench.wait(10)
    assert (len(bench.leased), bench.received, bench.expired) == (1, [7], [])


def test_an_idle_pair_speaks_once_a_beat_and_stays_in_touch(bench):
    bench.wait(20)
    assert bench.lease_issuer.counters["grants"] <= 20 / bench.lease_issuer.beat_s + 1
    assert bench.lease_issuer.alive == [0] and bench.session.silent_at > bench.now


def test_many_leases_may_be_held_but_never_past_their_slots(bench):
    for name in NAMES[1:]:
        bench.join(name)
    for tick in range(300):
        for id in range(400 * tick, 400 * tick + 400):
            vantage = bench.random.randrange(len(NAMES))
            bench.lease(
                id, bench.random.uniform(0.5, 2) * bench.lease_issuer.notice_s(vantage), vantage
            )
        bench.grants.clear()
        bench.wait()
        assert all(p.slot >= g.clock + g.spare_s for g in bench.grants for p in g.probes)
    hold_s, gap_s = max(g.spare_s for g in bench.grants if g.probes), len(NAMES) / 400 * TICK_S
    assert len(NAMES) / (hold_s + gap_s) == pytest.approx(FLEET_MESSAGES_PER_S, rel=0.2)
    assert bench.lease_issuer.counters["leases_missed"] == 0
    bench.wait(4)
    assert bench.lease_issuer.lead_s < 0.01


def test_a_shard_that_is_behind_lets_more_leases_gather(bench):
    for name in NAMES[1:]:
        bench.join(name)
    notices = []
    for is_behind in False, True, False:
        for _ in range(250):
            bench.lease_issuer.note_pace(TICK_S, is_behind)
        for id in range(20_000):
            bench.lease(id, ahead_s=0.3, vantage=id % len(NAMES))
        bench.wait(0.3)
        notices.append(bench.lease_issuer.notice_s(0))
    assert 2 * max(notices[0], notices[2]) < notices[1] < 0.25


def test_a_small_fleet_on_a_busy_machine_keeps_its_short_round_trips(bench):
    for id in range(500):
        bench.lease_issuer.note_pace(TICK_S, is_behind=True)
        bench.lease(id)
        bench.wait()
    assert bench.lease_issuer.notice_s(0) < 0.03


def test_a_relays_hold_does_not_skew_the_clock_or_lengthen_the_lead(bench):
    bench.held_s = 0.2
    session = bench.join("v1")
    bench.wait(5)
    assert session.clock.offset_s == pytest.approx(0, abs=0.002)
    assert bench.lease_issuer.is_alive(1) and bench.lease_issuer.lead_s < 0.01


def test_only_results_in_a_saved_batch_are_acknowledged(bench):
    bench.session.unsaved.append(result(1))
    bench.ask()
    bench.lease_issuer.cut()
    bench.session.unsaved.append(result(2))
    bench.wait(3)
    assert bench.saved == []
    bench.lease_issuer.mark_saved()
    assert bench.lease_issuer.unsaved_acks and bench.lease_issuer.counters["saved_in_5000ms"] == 1
    bench.wait(0.3)
    assert (bench.saved, bench.lease_issuer.unsaved_acks) == ([1], False)


def test_live_results_leave_no_agent_waiting_for_word(bench):
    bench.session.unsaved.append(result(0))
    waits = []
    for id in range(1, 400):
        bench.lease(id + 1)
        bench.session.unsaved.append(live := result(id))
        live.live = True
        bench.wait()
        bench.save()
        waits.append(bench.lease_issuer.unsaved_acks)
    assert waits[0] and 0 in bench.saved
    assert not any(waits[round(2 * bench.lease_issuer.beat_s / TICK_S) :])


def test_a_repeated_ask_brings_no_result_twice(bench):
    bench.session.unsaved.append(result(1))
    ask = bench.session.ask(bench.now)
    bench.deliver(ask)
    bench.deliver(ask)
    assert bench.received == [1]


def test_a_repeated_grant_leases_nothing_twice(bench):
    grants = []
    bench.lease_issuer.receive(bench.session.ask(bench.now), grants.append, bench.now)
    bench.lease(1)
    bench.wait(2 * TICK_S, asking=False)
    assert [len(bench.session.accept(grants[0], bench.now)[0]) for _ in range(2)] == [1, 0]


def test_the_results_of_a_lost_ask_are_sent_again(bench):
    bench.session.unsaved.append(result(1))
    bench.session.ask(bench.now)
    bench.session.unsaved.append(result(2))
    bench.wait(0.1)
    assert bench.received == [1, 2]


def test_a_lease_whose_grant_was_lost_is_overdue(bench):
    bench.deaf = True
    bench.lease(1)
    bench.wait(2)
    assert bench.expired == []
    bench.wait(3)
    assert (bench.leased, bench.expired, bench.lease_issuer.alive) == ([], [1], [0])


def test_a_slot_that_has_passed_is_not_handed_out(bench):
    bench.lease(7, ahead_s=0.0)
    bench.now += 0.1
    bench.wait()
    assert (bench.leased, bench.expired) == ([], [7])


def test_a_dead_agents_leases_expire_once(bench):
    bench.lease(1)
    bench.wait(bench.lease_issuer.beat_s + DEAD_AFTER_S + 0.3, asking=False)
    assert (bench.expired, bench.lease_issuer.alive) == ([1], [])
    bench.lease(2)
    bench.wait(10, asking=False)
    assert bench.expired == [1, 2]
    bench.ask()
    assert bench.lease_issuer.is_alive(0)


def test_a_restart_gives_back_what_the_old_process_held(bench):
    bench.lease(1)
    bench.wait(2 * TICK_S)
    bench.join("v0")
    assert bench.lease_issuer.expire(bench.now) == [1]


def test_the_shards_own_pause_kills_no_agent(bench):
    bench.lease(1)
    bench.wait(2 * TICK_S)
    bench.now += 60
    bench.wait(0.3, asking=False)
    assert (bench.expired, bench.lease_issuer.alive) == ([], [0])


@pytest.mark.parametrize("epoch", [2, 1])
def test_a_new_lease_issuer_gets_exactly_the_unsaved_results(bench, epoch):
    bench.session.unsaved.append(result(1))
    bench.ask()
    bench.save()
    bench.session.unsaved.append(result(2))
    bench.wait(0.3)
    bench.lease_issuer, bench.received = LeaseIssuer(JOB, 1, epoch, bench.now), []
    bench.wait(2)
    bench.save()
    bench.wait(0.3)
    assert (bench.received, bench.saved) == ([2], [1, 2])


def test_a_backlog_goes_up_in_parts(bench):
    ids = list(range(MAX_ASK_RESULTS + 5))
    bench.session.unsaved += map(result, ids)
    bench.wait()
    assert len(bench.received) == MAX_ASK_RESULTS
    bench.wait()
    assert bench.received == ids


def test_strangers_and_other_rounds_get_nothing(bench):
    bench.lease(1)
    for name, round, vantage in [("nobody", 1, NO_VANTAGE), ("v0", 2, 0)]:
        ask, grants = bench.session.ask(bench.now), []
        ask.vantage, ask.round, ask.results = name, round, [result(9)]
        assert bench.lease_issuer.receive(ask, grants.append, bench.now) == (vantage, [])
        assert not any(grant.probes for grant in grants)


def test_the_lead_is_short_nearby_and_reaches_one_distant_agent(bench):
    for name in NAMES[1:11]:
        bench.join(name)
    bench.wait(1)
    assert bench.lease_issuer.lead_s < 0.01
    distant = bench.join(NAMES[11], delay_s=0.1)
    bench.wait(2 * SETTLE_S)
    assert bench.lease_issuer.is_alive(11) and 0.1 < bench.lease_issuer.lead_s < 0.15
    assert distant.clock.offset_s == pytest.approx(0, abs=0.002)


def test_a_slow_first_exchange_does_not_set_the_clock(bench):
    session = Session("v1", 1, bench.random)
    bench.sessions["v1"] = session, 0.0
    bench.deliver(session.ask(bench.now - 0.3))
    bench.ask("v1")
    assert bench.lease_issuer.alive == [0]
    bench.wait()
    assert bench.lease_issuer.alive == [0, 1]
    assert session.clock.offset_s == pytest.approx(0, abs=0.002)


def test_an_agent_unsure_of_the_time_is_not_alive(bench):
    bench.join("v1", delay_s=0.4)
    bench.wait(5)
    assert bench.lease_issuer.alive == [0]


def test_an_agent_that_was_started_twice_has_one_holder_until_that_falls_silent(bench):
    first, second = bench.session, bench.join("v0")

    def both_speak(seconds, *sessions):
        for _ in range(round(seconds / 0.2)):
            for session in sessions:
                bench.sessions["v0"] = session, 0.0
                bench.ask()
            bench.wait(0.2, asking=False)

    first.unsaved.append(result(7))
    bench.lease(1)
    both_speak(2, first, second)
    assert ([probe.id for probe in bench.leased], bench.expired) == ([1], [])
    bench.save()
    both_speak(0.2, first, second)
    assert bench.received == bench.saved == [7]
    both_speak(2 * DEAD_AFTER_S, first)
    bench.lease(2)
    both_speak(0.2, first)
    assert [probe.id for probe in bench.leased] == [1, 2]


def resting(shards):
    bench = Bench(Job(None, JOB.vantages, settings=Settings(shards=shards)))
    bench.wait(2 * REST_AFTER_S, is_needed=False)
    bench.grants.clear()
    return bench


@pytest.mark.parametrize("shards", [4, 40, 200])
def test_all_shards_that_rest_together_cost_about_one_that_does_not(shards):
    bench = resting(shards)
    bench.wait(600, is_needed=False)
    assert 0 < len(bench.grants) / 600 * shards * len(NAMES) < 2 * SHARD_BEATS_PER_S
    assert bench.lease_issuer.alive == [0] and not bench.lease_issuer.counters["agents_lost"]


def test_a_shard_that_wakes_leases_only_once_its_clock_has_been_read_again():
    bench = resting(200)
    bench.wait(200, is_needed=False)
    while bench.now < bench.lease_issuer.awake_at:
        bench.wait()
    bench.lease(7)
    bench.wait()
    assert bench.leased and bench.session.clock.doubt_s < 0.005


def test_an_agent_that_died_during_a_rest_is_missed_as_soon_as_ever():
    bench = resting(200)
    bench.wait(asking=False)
    bench.wait(bench.lease_issuer.beat_s + DEAD_AFTER_S + 0.3, asking=False)
    assert bench.lease_issuer.beat_s <= 2 and not bench.lease_issuer.alive


def test_an_agent_joins_a_resting_shard_at_once_and_repeats_an_ask_that_is_lost():
    bench = resting(200)
    bench.sessions["v1"] = Session("v1", 1, bench.random), 0.0
    bench.wait(0.5, is_needed=False)
    assert bench.lease_issuer.alive == [0, 1]
    bench.session.ask(bench.now)
    assert bench.session.is_due(bench.now + 2)
