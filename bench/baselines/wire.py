"""Probing at one rate for the whole fleet, as tools without per-router budgets do."""

import math
from array import array
from contextlib import suppress

import numpy as np

from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.routers import TOKEN, UNREACHABLE_TOKEN
from hopfleet.lab.emulator.truth import link_keys

# What a probe returns, when it is not the number of the interface that said Time Exceeded.
SILENCE, END = -1, -2

PAUSE_S = 1.5  # between two phases, so that the first has left no trace in any bucket
RATE_STEP = 0.98

_UDP, _TIME_EXCEEDED = Method.UDP, Outcome.TIME_EXCEEDED


class Enough(Exception):
    """The tool has found the links wanted, or sent all the probes allowed."""


class Tally:
    """Which of a network's visible links have been found, and after how many probes."""

    def __init__(self, network, visible):
        self.interfaces = {bytes(address): n for n, address in enumerate(network.addresses)}
        self._near_keys = link_keys(network.owners, 0).tolist()
        self._missing = set(visible.tolist())
        self.visible = len(visible)
        self.found_after = []

    def add(self, near, far, probes):
        if (key := self._near_keys[near] | far) in self._missing:
            self._missing.remove(key)
            self.found_after.append(probes)

    @property
    def recall(self):
        return len(self.found_after) / self.visible


class Wire:
    """Sends each probe at once and returns its answer: a tool never waits for a reply.

    `rates` has one for each phase of the tool, the last standing for all that follow. Without any
    it is a rehearsal, in which routers answer everything and their requests are recorded.
    """

    def __init__(self, network, visible, rates=(), *, goal=1.0, most_probes=math.inf):
        self.network = network
        self.routers = Routers(network)
        self.tally = Tally(network, visible)
        self.probes = 0
        self.now = 0.0
        self._rates, self._goal, self._most_probes = rates, goal, most_probes
        self._interfaces = self.tally.interfaces
        self._gap_s = 1 / rates[0] if rates else 0.0
        self._phase_starts = [0]
        self._asked, self._delays_s = array("i"), array("d")

    def run(self, tool):
        with suppress(Enough):
            tool(self)
        return self

    def next_phase(self):
        if self.probes > self._phase_starts[-1]:
            if self._rates:
                self._gap_s = 1 / self._rates[min(len(self._phase_starts), len(self._rates) - 1)]
                self.now += PAUSE_S
            self._phase_starts.append(self.probes)

    def probe(self, flow, hop):
        """`flow` is a vantage, a target and a number that sets the flow label and the ports."""
        if self.probes >= self._most_probes:
            raise Enough
        vantage, target, number = flow
        self.probes += 1
        if self._rates:
            answer = self.routers.probe(vantage, _UDP, target, number, number, hop, self.now)
            self.now += self._gap_s
        else:
            answer = self.routers.draft(vantage, _UDP, target, number, number, hop, 0.0)
            costs = answer is not None and answer.need in (TOKEN, UNREACHABLE_TOKEN)
            self._asked.append(answer.router if costs else -1)
            self._delays_s.append(answer.arrival_s if costs else 0.0)
        if answer is None:
            return SILENCE
        return self._interfaces[answer.responder] if answer.outcome is _TIME_EXCEEDED else END

    def link(self, near, far):
        """Two results at adjacent hops of one flow."""
        if near >= 0 and far >= 0:
            tally = self.tally
            tally.add(near, far, self.probes)
            if len(tally.found_after) >= self._goal * tally.visible:
                raise Enough

    def seconds_until(self, probes, rates):
        """When so many probes have been sent at these rates, without the pauses."""
        ends = [*self._phase_starts[1:], self.probes]
        return sum(
            (np.clip(probes, start, end) - start) / rates[min(phase, len(rates) - 1)]
            for phase, (start, end) in enumerate(zip(self._phase_starts, ends, strict=True))
        )

    def fastest_safe_rates(self):
        """After a rehearsal: for each phase, the highest rate at which it overruns no router."""
        phases = zip(
            np.split(np.frombuffer(self._asked, np.int32), self._phase_starts[1:]),
            np.split(np.frombuffer(self._delays_s), self._phase_starts[1:]),
            strict=True,
        )
        return [_fastest_safe_rate(self.network.routers, *phase) for phase in phases]


def _fastest_safe_rate(routers, asked, delays_s):
    order = np.argsort(asked, kind="stable")
    turns = np.split(order, np.flatnonzero(np.diff(asked[order])) + 1)
    pressed = [
        (own, delays_s[own], *routers[["rate", "burst"]][router].item())
        for own in sorted(turns, key=len, reverse=True)
        if len(own) and (router := asked[own[0]]) >= 0 and len(own) > routers["burst"][router]
    ]
    rate, passed = 1e7, 0
    while passed < len(pressed):
        own, own_delays_s, *budget = pressed[passed]
        if len(own) / (len(asked) / rate + 1) > budget[0] + budget[1] or _overruns(
            np.sort(own / rate + own_delays_s), *budget
        ):
            pressed.insert(0, pressed.pop(passed))
            rate, passed = rate * RATE_STEP, 0
        else:
            passed += 1
    return rate


def _overruns(arrivals_s, rate, burst):
    owed = np.arange(len(arrivals_s)) - rate * arrivals_s
    in_a_second = int(rate)
    return (owed - np.minimum.accumulate(owed)).max() > burst - 1 or bool(
        (arrivals_s[in_a_second:] - arrivals_s[:-in_a_second] < 1).any()
    )
