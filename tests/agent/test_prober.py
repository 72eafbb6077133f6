import errno
from random import Random

import pytest

from hopfleet.agent.prober import REMEMBER_S, Prober
from hopfleet.agent.session import Session
from hopfleet.agent.troubles import FLAP_S, MENDED_S
from hopfleet.core.probes import SLOT_WIDTH_S, Method, Outcome, Probe
from hopfleet.packets.probes import MAX_TAG, flow_port
from hopfleet.packets.replies import Reply

TARGET, ROUTER = b"T" * 16, b"R" * 16


class Bench:
    """A prober whose shard has the same clock."""

    def __init__(self):
        self.prober, self.session = Prober(Random(1)), Session("a", 1, Random(2))

    def lease(self, id, slot, wait_s=0.2):
        self.session.clock.observe(slot, slot, slot, slot)
        self.prober.schedule(self.session, [Probe(id, Method.UDP, TARGET, 0, 5, slot, wait_s)])

    def send(self, id, at):
        self.lease(id, at)
        flight = self.prober.due(at)
        self.prober.sent(flight, at)
        return flight

    def answer(self, flight, at, outcome=Outcome.TIME_EXCEEDED, flow=0):
        self.prober.receive(Reply(TARGET, flow_port(flow), flight.tag, outcome, ROUTER), at)

    @property
    def outcomes(self):
        return [(result.id, result.outcome) for result in self.session.unsaved]


@pytest.fixture
def bench():
    return Bench()


def test_a_probe_leaves_only_within_its_slot(bench):
    bench.lease(1, slot=10.0)
    assert bench.prober.due(9.999) is None
    assert bench.prober.due(10.0).deadline <= 10.0 + SLOT_WIDTH_S


def test_probes_with_close_slots_leave_together(bench):
    bench.lease(1, slot=10.0)
    bench.lease(2, slot=10.5)
    assert bench.prober.send_at == 10.0
    bench.lease(3, slot=10.01)
    assert bench.prober.send_at == 10.01
    bench.lease(4, slot=10.002)
    bench.lease(5, slot=10.001)
    assert bench.prober.send_at == 10.002


def test_missed_slots_are_not_made_up(bench):
    for id in range(3):
        bench.lease(id, slot=10.0 + id)
    assert bench.prober.due(12.01).probe.id == 2
    assert bench.outcomes == [(0, Outcome.NOT_SENT), (1, Outcome.NOT_SENT)]


def test_replies_in_reverse_order_match_their_own_probes(bench):
    flights = [bench.send(id, at=id / 100) for id in range(3)]
    for flight in reversed(flights):
        bench.answer(flight, at=0.1)
    assert [(r.id, r.rtt_ms) for r in bench.session.unsaved] == [(2, 80), (1, 90), (0, 100)]


def test_a_late_reply_is_not_credited_to_the_next_probe(bench):
    first = bench.send(1, at=0.0)
    bench.prober.expire(0.2)
    bench.send(2, at=0.25)
    bench.answer(first, at=0.255)
    bench.answer(first, at=0.256)
    bench.prober.expire(0.3)
    assert bench.outcomes == [(1, Outcome.UNANSWERED), (1, Outcome.LATE), (1, Outcome.COPY)]
    assert bench.prober.counters == {"late": 1, "duplicate": 1}


def test_a_late_echo_reply_costs_no_budget_and_is_only_counted(bench):
    flight = bench.send(1, at=0.0)
    bench.prober.expire(1.0)
    bench.answer(flight, 1.5, Outcome.REACHED)
    assert bench.outcomes == [(1, Outcome.UNANSWERED)]


def test_replies_for_another_flow_or_a_forgotten_probe_are_foreign(bench):
    flight = bench.send(1, at=0.0)
    bench.answer(flight, 0.1, flow=1)
    bench.prober.expire(REMEMBER_S + 1)
    bench.answer(flight, REMEMBER_S + 2)
    assert bench.outcomes == [(1, Outcome.UNANSWERED)]
    assert bench.prober.counters == {"foreign": 2}


def test_a_tag_is_not_reused_while_its_reply_could_arrive(bench):
    tags = {bench.send(id, at=0.0).tag for id in range(MAX_TAG)}
    assert tags == set(range(1, MAX_TAG + 1))
    bench.lease(MAX_TAG, slot=0.0)
    assert bench.prober.due(0.0) is None
    assert bench.outcomes == [(MAX_TAG, Outcome.NOT_SENT)]


def test_silence_during_an_overflow_is_not_reported_as_silence(bench):
    bench.send(1, at=0.0)
    bench.prober.deafened(0.1)
    bench.send(2, at=0.15)
    bench.prober.expire(1.0)
    assert bench.outcomes == [(1, Outcome.NOT_SENT), (2, Outcome.UNANSWERED)]


def test_results_of_a_live_trace_say_so(bench):
    flights = [bench.send(id, at=0.0) for id in range(3)]
    flights[0].probe.live = flights[1].probe.live = True
    bench.answer(flights[0], at=0.1)
    bench.prober.expire(1.0)
    assert [result.live for result in bench.session.unsaved] == [True, True, False]


@pytest.mark.parametrize(
    ("error", "lasting"),
    [(errno.EHOSTUNREACH, Outcome.UNSENDABLE), (errno.ENOBUFS, Outcome.NOT_SENT)],
)
def test_a_send_error_is_for_good_only_while_it_outlasts_a_flap(bench, error, lasting):
    for id, at in enumerate([0, FLAP_S - 1, FLAP_S + 1, FLAP_S + MENDED_S + 2]):
        bench.lease(id, slot=at)
        bench.prober.failed(bench.prober.due(at), error, at)
    outcomes = [outcome for _, outcome in bench.outcomes]
    assert outcomes == [Outcome.NOT_SENT, Outcome.NOT_SENT, lasting, Outcome.NOT_SENT]


def test_a_standing_reject_route_leaves_other_targets_their_grace(bench):
    for id, (at, target) in enumerate([(0, ROUTER), (10, ROUTER), (11, TARGET), (12, TARGET)]):
        bench.session.clock.observe(at, at, at, at)
        bench.prober.schedule(bench.session, [Probe(id, Method.UDP, target, 0, 5, at, 0.2)])
        bench.prober.failed(bench.prober.due(at), errno.ENETUNREACH, at)
    outcomes = [outcome for _, outcome in bench.outcomes]
    assert outcomes == [Outcome.NOT_SENT, Outcome.UNSENDABLE, Outcome.NOT_SENT, Outcome.NOT_SENT]


def overflow(bench, id, at):
    bench.send(id, at)
    bench.prober.deafened(at + 0.1)
    bench.prober.expire(at + 1)


def full_buffer(bench, id, at):
    bench.lease(id, at)
    bench.prober.failed(bench.prober.due(at), errno.ENOBUFS, at)


@pytest.mark.parametrize("spoil", [overflow, full_buffer])
def test_a_probe_is_not_planned_again_for_ever(bench, spoil):
    for id in range(30):
        spoil(bench, id, 2 * id)
    outcomes = [outcome for _, outcome in bench.outcomes]
    assert set(outcomes[:10]) == {Outcome.NOT_SENT}
    assert set(outcomes[20:]) == {Outcome.UNSENDABLE}
    spoil(bench, 30, 1000)
    assert bench.outcomes[-1] == (30, Outcome.NOT_SENT)
