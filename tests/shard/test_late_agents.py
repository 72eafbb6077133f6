"""Rounds with one agent whose messages are late, or that cannot use its slots, in virtual time."""

import itertools
import math

import pytest

from hopfleet.agent.prober import Prober
from hopfleet.coordinator.status import troubles
from hopfleet.lab.simulator.agents import AgentProcess
from hopfleet.lab.simulator.world import Process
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


def run(network, out, limit_s):
    """The round, and all that the status has said of each vantage."""
    told = {}

    def listen(_, statuses):
        for name, why in troubles(statuses).items():
            told.setdefault(name, []).append(why)

    result = Round(network, network.job(), out, limit_s=limit_s, progress=listen)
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
    assert told.keys() == {"v000"} and "of its slots" in told["v000"][0]


def test_when_all_are_late_none_is_set_aside(tmp_path, monkeypatch, network, calm_s):
    queue(monkeypatch, down_s=1.0, up_s=1.5, vantages=range(4), until_s=100)
    done, told = run(network, tmp_path, 3 * calm_s)
    assert not (told or done.manifest.partial)
