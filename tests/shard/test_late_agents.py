"""Rounds with one agent whose messages are late, or that cannot use its slots, in virtual time."""

import itertools
import math

import pytest

from hopfleet.agent.prober import Prober
from hopfleet.budget.pricing.waits import Waits
from hopfleet.coordinator.rounds.status import troubles
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.lab.simulator.agents import AgentProcess
from hopfleet.lab.simulator.world import Process
from hopfleet.planner.checks.departures import Departures
from tests.shard.test_absences import cut_off
from tests.support.lab import tiny
from tests.support.scripted import Round

FROM_S = 10.0


@pytest.fixture(scope="module")
def network():
    return tiny(3, agents=4, prefixes=40)


@pytest.fixture(scope="module")
def calm_s(network, tmp_path_factory):
    return Round(network, network.job(), tmp_path_factory.mktemp("calm")).run.round_s


def queue(monkeypatch, down_s=0.0, up_s=0.0, vantages=(0,), until_s=math.inf):
    """It forms once the agent has read the shard's clock."""
    transmit = Process.transmit

    def is_behind(it):
        return isinstance(it, AgentProcess) and it._vantage in vantages

    def late(self, to, arrive):
        late_s = down_s * is_behind(to) + up_s * is_behind(self)
        is_late = late_s and FROM_S < self.world.now < until_s
        transmit(self, to, (lambda: to.after(late_s, arrive)) if is_late else arrive)

    monkeypatch.setattr(Process, "transmit", late)


def run(network, out, limit_s, incidents=()):
    """The round, and all that the status has said of each vantage."""
    told = {}

    def listen(_, statuses):
        for name, why in troubles(statuses).items():
            told.setdefault(name, []).append(why)

    result = Round(
        network,
        network.job(),
        out,
        limit_s=limit_s,
        progress=listen,
        conditions=Conditions(incidents=incidents),
    )
    return result.check_promises().run, told


@pytest.mark.parametrize("late_s", [0.25, 0.6])
def test_an_agent_behind_a_queue_gets_its_own_lead_and_all_its_paths(
    tmp_path, monkeypatch, network, calm_s, late_s
):
    queue(monkeypatch, down_s=late_s)
    done, told = run(network, tmp_path, 1.5 * calm_s)
    assert not done.manifest.partial
    assert told.keys() == {"v000"}
    assert float(told["v000"][0].split()[3]) == pytest.approx(1000 * late_s, rel=0.1)


@pytest.mark.parametrize("way", ["down_s", "up_s"])
def test_one_that_is_later_still_is_set_aside(tmp_path, monkeypatch, network, calm_s, way):
    queue(monkeypatch, **{way: 5.0})
    done, told = run(network, tmp_path, 1.5 * calm_s)
    assert done.manifest.missing.vantages.keys() == told.keys() == {"v000"}
    assert told["v000"][-1].startswith("set aside, as its messages take")


def test_it_catches_up_once_its_queue_is_gone(tmp_path, monkeypatch, network, calm_s):
    queue(monkeypatch, down_s=5.0, until_s=45)
    done, told = run(network, tmp_path, 2 * calm_s)
    assert any("set aside" in why for why in told["v000"])
    assert not done.manifest.partial


def test_one_that_is_on_time_but_sends_next_to_nothing_is_set_aside(
    tmp_path, monkeypatch, network, calm_s
):
    send_due, due, turns = AgentProcess._send_due, Prober.due, itertools.count()

    def starved(self, now):
        is_slow = self._vantage == 0 and self.world.now > FROM_S and next(turns) % 200
        while is_slow and (flight := due(self._prober, now)):
            self._prober.missed(flight)
        send_due(self, now)

    monkeypatch.setattr(AgentProcess, "_send_due", starved)
    _, told = run(network, tmp_path, 2 * calm_s)
    assert [name for name, whys in told.items() if "of its slots" in "".join(whys)] == ["v000"]


def test_so_is_one_that_runs_only_in_short_turns(tmp_path, network, calm_s):
    pauses = tuple(Incident(FROM_S + n, Mishap.PAUSE, "agent", 0, 0.8) for n in range(400))
    _, told = run(network, tmp_path, 2 * calm_s, pauses)
    assert any("set aside" in why for why in told["v000"])


def test_one_that_keeps_dropping_out_is_not_waited_for_each_time(tmp_path, network, calm_s):
    cuts = tuple(Incident(FROM_S + 20 * n, Mishap.MUTE, "agent", 0, 12) for n in range(40))
    _, told = run(network, tmp_path, 1.75 * calm_s, cuts)
    assert "keeps losing touch" in told["v000"][-1]


def test_only_its_own_probes_wait_longer_for_a_vantage_that_hears_late():
    waits = Waits(4)
    for n in range(400):
        waits.take(n % 4, bytes([n % 7]), 1.5 if n % 4 == 0 else 0.1)
    assert [waits.wait_s(n) for n in range(4)] == [2.3, 0.25, 0.25, 0.25]
    for _ in range(30):
        waits.fade()
    assert not waits.lagging and waits.wait_s(0) == 0.25


@pytest.mark.parametrize(("vantages", "routers"), [(1, 2), (2, 7)])
def test_all_wait_longer_for_slow_routers(vantages, routers):
    waits = Waits(4)
    for n in range(400):
        waits.take(n % vantages, bytes([n % routers]), 1.5)
    assert waits.wait_s(3) == 2.3


def test_when_all_are_late_none_is_set_aside(tmp_path, monkeypatch, network, calm_s):
    queue(monkeypatch, down_s=1.0, up_s=1.5, vantages=range(4), until_s=100)
    done, told = run(network, tmp_path, 3 * calm_s)
    assert not (told or done.manifest.partial)


def test_the_silence_of_a_dead_uplink_is_not_watched_as_a_change_of_route(
    tmp_path, monkeypatch, network
):
    """Each such watch lasts for an outage, one after another."""
    watched, has_left = set(), Departures.has_left

    def watch(self, sent, result):
        watched.add(sent.vantage)
        return has_left(self, sent, result)

    monkeypatch.setattr(Departures, "has_left", watch)
    cut_off(monkeypatch, {0}, 30, math.inf)
    done, _ = run(network, tmp_path, 1800)
    assert done.manifest.missing.vantages.keys() == {"v000"} and 0 not in watched
