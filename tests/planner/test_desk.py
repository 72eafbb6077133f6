"""A desk and agents' sessions, joined in memory."""

from random import Random

import pytest

from hopfleet.agent.session import MAX_ASK_RESULTS, SETTLE_S, Session
from hopfleet.core.job import Job, Vantage
from hopfleet.core.probes import Method, Outcome, Probe, Result
from hopfleet.planner.desk import DEAD_AFTER_S, NO_VANTAGE, Desk, poll_period

NAMES = [f"v{index}" for index in range(12)]
JOB = Job(None, tuple(Vantage(name, bytes(16)) for name in NAMES))


def result(id):
    return Result(id, Method.UDP, bytes(16), 0, 1, Outcome.UNANSWERED)


class Bench:
    def __init__(self):
        self.now, self.random = 0.0, Random(0)
        self.desk = Desk(JOB, 1, 1, self.now)
        self.received, self.saved, self.expired = [], [], []
        self.session = self.join("v0")

    def join(self, name, delay_s=0.0):
        session = Session(name, 1, self.random)
        for _ in range(2):
            self.exchange(session, delay_s=delay_s)
        if delay_s:
            self.now += SETTLE_S + 3 * delay_s
            self.exchange(session, delay_s=delay_s)
        return session

    def deliver(self, ask):
        self.received += [each.id for each in self.desk.receive(ask, self.now)[1]]
        return self.desk.grant(ask, self.now)

    def exchange(self, session=None, delay_s=0.0):
        session = session or self.session
        ask = session.ask(self.now - delay_s)
        probes, saved = session.accept(ask, self.deliver(ask), self.now + delay_s)
        self.saved += [each.id for each in saved]
        return [probe.id for probe in probes]

    def lease(self, id, ahead_s=0.1):
        self.desk.lease(0, Probe(id, Method.UDP, bytes(16), 0, 1, self.now + ahead_s, 1.0))

    def wait(self, seconds, polling=True):
        for _ in range(round(seconds / 0.02)):
            self.now += 0.02
            self.expired += self.desk.expire(self.now)
            if polling:
                self.exchange()


@pytest.fixture
def bench():
    return Bench()


def test_a_lease_ends_with_its_result(bench):
    assert bench.desk.alive == [0]
    bench.lease(7)
    assert (bench.exchange(), bench.exchange()) == ([7], [])
    bench.session.unsaved.append(result(7))
    bench.wait(10)
    assert (bench.received, bench.expired) == ([7], [])


def test_only_results_in_a_saved_batch_are_acknowledged(bench):
    bench.session.unsaved.append(result(1))
    bench.exchange()
    bench.desk.cut()
    bench.session.unsaved.append(result(2))
    bench.exchange()
    assert bench.saved == []
    bench.desk.mark_saved()
    bench.exchange()
    assert (bench.saved, bench.desk.unsaved_acks) == ([1], True)
    bench.exchange()
    assert (bench.saved, bench.desk.unsaved_acks) == ([1], False)


def test_a_repeated_ask_brings_no_result_and_takes_no_probe_twice(bench):
    bench.session.unsaved.append(result(1))
    ask = bench.session.ask(bench.now)
    bench.lease(2)
    assert len(bench.deliver(ask).probes) == 1
    bench.lease(3)
    assert bench.deliver(ask).probes == []
    assert bench.received == [1]


def test_a_lost_grant_gives_its_probes_back(bench):
    bench.lease(7)
    ask = bench.session.ask(bench.now)
    grant = bench.deliver(ask)
    bench.wait(0.04)
    assert bench.expired == [7]
    assert bench.session.accept(ask, grant, bench.now) == ([], [])


def test_a_slot_that_passed_before_pickup_is_not_handed_out(bench):
    bench.lease(7, ahead_s=0.0)
    bench.wait(0.1, polling=False)
    assert bench.exchange() == []
    assert bench.desk.expire(bench.now) == [7]


def test_a_dead_agents_leases_expire_once(bench):
    bench.lease(1)
    bench.exchange()
    bench.lease(2)
    bench.wait(DEAD_AFTER_S + 0.3, polling=False)
    assert (bench.expired, bench.desk.alive) == ([1, 2], [])
    bench.lease(3)
    bench.wait(10, polling=False)
    assert bench.expired == [1, 2, 3]
    bench.exchange()
    assert bench.desk.is_alive(0)


def test_a_restart_gives_back_what_the_old_process_held(bench):
    bench.lease(1)
    bench.exchange()
    bench.join("v0")
    assert bench.desk.expire(bench.now) == [1]


def test_a_result_that_never_comes_is_overdue(bench):
    bench.lease(1)
    bench.wait(2)
    assert bench.expired == []
    bench.wait(3)
    assert (bench.expired, bench.desk.alive) == ([1], [0])


def test_the_shards_own_pause_kills_no_agent(bench):
    bench.lease(1)
    bench.exchange()
    bench.now += 60
    bench.wait(0.3, polling=False)
    assert (bench.expired, bench.desk.alive) == ([], [0])


@pytest.mark.parametrize("epoch", [2, 1])
def test_a_new_desk_gets_exactly_the_unsaved_results(bench, epoch):
    bench.session.unsaved.append(result(1))
    bench.exchange()
    bench.desk.cut()
    bench.desk.mark_saved()
    bench.session.unsaved.append(result(2))
    bench.exchange()
    bench.desk, bench.received = Desk(JOB, 1, epoch, bench.now), []
    bench.wait(0.1)
    bench.desk.cut()
    bench.desk.mark_saved()
    bench.exchange()
    assert (bench.received, bench.saved) == ([2], [1, 2])


def test_a_backlog_goes_up_in_parts(bench):
    ids = list(range(MAX_ASK_RESULTS + 5))
    bench.session.unsaved += map(result, ids)
    bench.exchange()
    assert (len(bench.received), bench.session.ask_at) == (MAX_ASK_RESULTS, bench.now)
    bench.exchange()
    assert bench.received == ids


def test_strangers_and_other_rounds_get_nothing(bench):
    bench.lease(1)
    for name, round, vantage in [("nobody", 1, NO_VANTAGE), ("v0", 2, 0)]:
        ask = bench.session.ask(bench.now)
        ask.vantage, ask.round, ask.results = name, round, [result(9)]
        assert bench.desk.receive(ask, bench.now) == (vantage, [])
        assert bench.desk.grant(ask, bench.now).probes == []


def test_the_lead_is_short_nearby_and_reaches_one_distant_agent(bench):
    for name in NAMES[1:-1]:
        bench.join(name)
    assert bench.desk.lead_s < 0.035
    bench.join(NAMES[-1], delay_s=0.1)
    assert bench.desk.early_s == pytest.approx(0.2, abs=0.01)
    assert bench.desk.lead_s > 0.4


def test_a_slow_first_connection_leaves_no_doubt(bench):
    session = Session("v1", 1, bench.random)
    bench.exchange(session, delay_s=0.15)
    bench.exchange(session)
    assert bench.desk.alive == [0]
    bench.exchange(session)
    assert (bench.desk.alive, bench.desk.early_s) == ([0, 1], 0)


def test_an_agent_unsure_of_the_time_is_not_alive(bench):
    bench.join("v1", delay_s=0.4)
    assert bench.desk.alive == [0]


def test_the_lead_covers_the_slow_polls_of_an_idle_shard(bench):
    bench.wait(3)
    next_ask = bench.session.ask_at
    assert next_ask - bench.now > 0.2
    bench.lease(1, ahead_s=5)
    while bench.now < next_ask:
        assert bench.now + bench.desk.lead_s >= next_ask
        bench.wait(0.02, polling=False)
    bench.wait(1)
    assert bench.desk.lead_s < 0.035


def test_the_poll_period_grows_with_the_fleet():
    assert [poll_period(*size) for size in [(12, 1), (600, 8), (600, 16)]] == [0.025, 0.6, 0.8]
