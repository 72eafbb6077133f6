"""Routers at which the errors that probes draw do not come one to a slot."""

import pytest

from hopfleet.core.job import Settings
from hopfleet.core.probes import ADDRESS_UNREACHABLE, Outcome
from hopfleet.lab.emulator import routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Quirk
from hopfleet.lab.simulator import run, simulate
from tests.budget import test_places
from tests.budget.test_overruns import all_listed, overrun
from tests.support.known import known_issue

COPIER_HOP = 6


def copying(times, is_on_loop):
    """The router at COPIER_HOP sends so many of each packet that it turns back, or gets."""

    class Copying(routers.Routers):
        def probe(self, vantage, method, target, label, ports, hop_limit, sent_s):
            answer = self.draft(vantage, method, target, label, ports, hop_limit, sent_s)
            if not answer or answer.outcome is not Outcome.TIME_EXCEEDED:
                return super().probe(vantage, method, target, label, ports, hop_limit, sent_s)
            turns = (hop_limit - COPIER_HOP + 1) // 2 if is_on_loop else hop_limit >= COPIER_HOP
            request = answer.need, answer.router, answer.arrival_s, vantage, target
            verdicts = [self.settle(*request) for _ in range(min(times ** max(turns, 0), 2_000))]
            answer.copies = verdicts.count(routers.WHOLE)
            return answer

    return Copying


class Discovering(routers.Routers):
    """As Linux does, it holds probes until 3 s after the first toward their address."""

    def __init__(self, *args):
        super().__init__(*args)
        self.gives_up_at = {}

    def draft(self, vantage, method, target, *rest):
        answer = super().draft(vantage, method, target, *rest)
        if answer and answer.rtt_s > routers.LATE_S:
            alone_at = answer.arrival_s + routers.LATE_S
            if self.gives_up_at.get(target, 0) < answer.arrival_s:
                self.gives_up_at[target] = alone_at
            answer.arrival_s = self.gives_up_at[target]
            answer.rtt_s -= alone_at - answer.arrival_s
        return answer


@pytest.fixture(autouse=True)
def buckets_that_look_ahead(monkeypatch):
    """A held probe takes its token 3 s ahead of the others."""
    monkeypatch.setattr("hopfleet.lab.emulator.buckets.DISORDER_S", 5.0)


@pytest.fixture
def play(tmp_path, monkeypatch):
    def play_with(kind, drawing, seed=0):
        monkeypatch.setattr(run, "Routers", kind)
        network = drawing.network()
        job = network.job(settings=Settings(seed=seed))
        return simulate(network, job, tmp_path / str(seed), seed=seed)

    return play_with


def copying_loops(play, targets, silent, seed=0):
    fates = [Fate.LOOP, Fate.LOOP, Fate.ANSWERS, Fate.DARK, Fate.LOOP]
    drawing = Drawing().sites("core agg pe ce", 1, targets, fates).set(silent, silent=True)
    return play(copying(2, is_on_loop=True), drawing, seed)


@known_issue("A loop that copies packets")
def test_a_loop_that_copies_packets_overruns_nothing(play):
    for seed in range(8):
        assert not copying_loops(play, 120, "", seed).score.load.overruns


@pytest.mark.parametrize(("targets", "silent"), [(12, ""), (120, ""), (12, "pe")])
def test_only_the_first_probes_go_deep_into_a_loop_that_copies_packets(play, targets, silent):
    played = copying_loops(play, targets, silent)
    assert set(played.failures()) <= {"overruns", "overruns of configured budgets"}
    assert played.score.load.drops < 200
    assert not played.counters.tallies["later_drops"].any()


def test_a_link_that_copies_packets_is_asked_more_slowly(play):
    drawing = Drawing().sites("core agg pe ce", 1, 400).set("ce", inventory=True)
    played = play(copying(3, is_on_loop=False), drawing)
    assert played.failures() == []


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("sites", "targets"), [(1, 30), (1, 300), (100, 3)])
def test_a_last_hop_refuses_all_that_it_held_at_once(play, sites, targets, seed):
    drawing = Drawing(6, seed=seed).sites("core agg edge", sites, targets, [Fate.LATE_UNREACHABLE])
    played = play(Discovering, drawing.set("edge", inventory=True), seed)
    assert played.failures() == []


def test_one_with_a_small_burst_holds_one_probe_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "Routers", Discovering)
    fates = [Fate.LATE_UNREACHABLE]
    drawing = test_places.beside_others("core x tight", 2, 8, fates, rate=20, burst=2)
    assert not overrun(drawing, test_places.play(tmp_path, drawing, "x"))


class RefusingLate(routers.Routers):
    def draft(self, *probe):
        answer = super().draft(*probe)
        if answer and answer.code == ADDRESS_UNREACHABLE and answer.rtt_s < routers.LATE_S:
            answer.rtt_s += routers.LATE_S
        return answer


class DiscoveringUnused(Discovering, RefusingLate):
    """Also the unused addresses beside a target that answers."""


@pytest.mark.parametrize("fate", [Fate.LATE_UNREACHABLE, Fate.ANSWERS])
def test_repeats_reach_it_by_a_per_packet_balancers_shorter_branch(play, fate):
    drawing = Drawing(4).sites("core lb# m# join# edge#", 3, 2, [fate])
    for n in range(3):
        drawing.link(f"lb{n} x{n} y{n} z{n} join{n}")
    drawing.set("lb#", hashed=Hashed.PACKET).set("edge#", quirks=Quirk.REFUSES_UNUSED)
    played = play(DiscoveringUnused, all_listed(drawing))
    assert played.finished and not overrun(drawing, played)


def test_flows_reach_it_by_a_branch_that_is_ten_hops_shorter(play):
    drawing = Drawing(4).sites("core lb m join edge#", 2, 2, [Fate.LATE_UNREACHABLE])
    drawing.link(" ".join(["lb", *(f"x{n}" for n in range(11)), "join"]))
    drawing.set("edge#", quirks=Quirk.REFUSES_UNUSED)
    played = play(DiscoveringUnused, all_listed(drawing))
    assert played.finished and not overrun(drawing, played)
