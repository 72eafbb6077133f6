"""Asks the responders of a watched flow in turns, for a tally."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise

import numpy as np

from hopfleet.core.addresses import Address, parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event
from hopfleet.core.probes import MAX_FLOW, Method, Outcome, Result
from hopfleet.evidence.trace import is_from_host
from hopfleet.monitor.asking import PATIENT_S, Asker
from hopfleet.monitor.baseline import LOOP_HOPS, End, Hops
from hopfleet.monitor.courses import Course
from hopfleet.monitor.sentinels import Gate
from hopfleet.monitor.tallies import SECOND, Tally
from hopfleet.planner.probing import Flow

TURN_S = 1.25  # slower than the one error a second that Linux allows each source
MOST_OUT = 3  # of one hop's probes; more would only queue for a tight router
MOST_PART = 0.125  # of a router's rate; four tallies then keep to half of it
TELLING_PART = 1 / 3  # for a router that alone can tell which link loses
GAP_TURNS = 28  # in every other of which its silent hops are asked too
TAIL = 3  # responders
SECONDS = 12  # flows of each kind that are tried as the second witness


@dataclass(frozen=True, eq=False)
class Way:
    """The responders of a pair's flow. One with a balancer by the packet ends before that."""

    course: Course

    @cached_property
    def routers(self) -> Hops:
        it, hops = self.course, Hops()
        baseline = it.wires.baseline
        for hop, address in it.named.items():
            if it.ids[hop] != NONE and baseline.wavers[it.ids[hop]]:
                break
            if address not in hops.values() and not (it.loops and self._is_met(address, hops)):
                hops[hop] = address
        return hops

    @cached_property
    def target(self) -> int:
        """The hop limit that gets there, or 0."""
        it = self.course
        is_whole = max(self.routers, default=0) == max(it.named, default=0)
        return (it.top + LOOP_HOPS) * (it.arrives and is_whole and bool(self.routers))

    @cached_property
    def responders(self) -> Hops:
        flow = self.course.wires.baseline.flows.of_key(*self.course.flow_hop[:3])
        return self.routers | ({self.target: flow.target} if self.target else {})

    @cached_property
    def tail(self) -> list[int]:
        return [*self.responders][-TAIL:]

    def hop_into(self, event: Event) -> int:
        """Where it crosses that event's link, or 0."""
        near, far = (parse(each or "::") for each in (event.near, event.far))
        steps = pairwise(self.routers.items())
        into = ((hop, a) for (_, a), (hop, b) in steps if b == far)
        return next((hop for hop, a in into if self._is_met(near, {0: a})), 0)

    def _is_met(self, address: Address, hops: Hops) -> bool:
        identities = self.course.wires.baseline.identities
        return address in hops.values() or bool(identities([address]) & identities(hops.values()))


class Strayed(Exception):
    """The flow no longer takes its way, or cannot be sent."""


class Unhidden(Exception):
    """Hops that its way lacks have answered. Loss had hidden them from the trace."""

    def __init__(self, way: Way) -> None:
        self.way = way


class Counting:
    """Where the target does not answer, other replies that need no token of a router stand in for
    it, as the SECOND witness. Their flows may take another way, so several are tried."""

    def __init__(self, gate: Gate, asker: Asker, way: Way) -> None:
        self.tally, self._way, self._turn = Tally(way.target), way, 0
        self._prober, self._baseline, self._asker = gate.prober, gate.baseline, asker
        self._random = gate.random
        self._last = way.routers[max(way.routers)]
        self._seconds, self._out = self._draw_seconds(), Counter[int]()
        self.second: Flow | None = None
        self._has_strayed, self._found = False, Hops()
        self._every: dict[int, int] = {}  # so many turns, by hop
        self.pace(way.routers, MOST_PART)

    def pace(self, hops: Iterable[int], part: float) -> None:
        """Ask their routers for that part of their rates at most."""
        for hop in hops:
            if (id := self._way.course.ids.get(hop, NONE)) != NONE:
                self._every[hop] = math.ceil(1 / (part * TURN_S * self._baseline.rate[id]))

    async def turn(self, hops: Iterable[int], seeks_second: bool = False) -> None:
        """In a new order each time, so that a limit on the way back strikes all alike."""
        self._turn += 1
        if seeks_second and not self._way.target and (not self.second or self.tally.drop_second()):
            self.second = next(self._seconds, None)
        order = self._random.permutation([*hops, *[SECOND] * bool(self.second)]).tolist()
        began = self._prober.now
        if seeks_second and self._turn % 2 and self._turn < GAP_TURNS:
            for hop in range(1, max(self._way.routers)):
                if hop not in self._way.course.hops:
                    self._prober.tasks.spawn(self._ask_gap(hop))
        for n, hop in enumerate(order, 1):
            if self._out[hop] < MOST_OUT and (self._turn - 1) % self._every.get(hop, 1) == 0:
                self._out[hop] += 1
                ask = self._ask_second if hop == SECOND else self._ask
                self._prober.tasks.spawn(ask(self._turn, hop))
            await self._prober.until(began + TURN_S * n / len(order))
        if self._has_strayed:
            raise Strayed
        if self._found:
            course = self._way.course
            raise Unhidden(
                Way(replace(course, hops=dict(sorted((course.hops | self._found).items()))))
            )

    async def _ask_gap(self, hop: int) -> None:
        result = await self._asker.result(self._way.course.flow_hop.at(hop), None, PATIENT_S)
        if result and result.responder and result.outcome is Outcome.TIME_EXCEEDED:
            self._found[hop] = result.responder

    async def _ask(self, turn: int, hop: int) -> None:
        way, guess = self._way, self._way.routers.get(hop, self._last)
        result = await self._asker.result(way.course.flow_hop.at(hop), guess, PATIENT_S)
        self._out[hop] -= 1
        if result is None or not result.responder:
            is_expected = result is not None
        else:
            is_expected = _arrives(result) if hop == way.target else result.responder == guess
        if result and is_expected:
            self.tally.add(turn, hop, not result.responder)
        else:
            self._has_strayed = True

    async def _ask_second(self, turn: int, hop: int) -> None:
        if flow := self.second:
            is_echo, limit = (
                flow.target in self._way.routers.values(),
                self._way.course.top + LOOP_HOPS,
            )
            footprint = [] if is_echo else [(self._last, 0.5)]
            like = "follow_up", "direct" if is_echo else "fellow"
            result = await self._prober.probe(flow.again(), limit, footprint, like, PATIENT_S)
            if flow is self.second and result and (not result.responder or _arrives(result)):
                self.tally.add(turn, hop, not result.responder)
            elif flow is self.second:
                self.tally.forget_second()
                self.second = None
        self._out[hop] -= 1

    def _draw_seconds(self) -> Iterator[Flow]:
        """Probes to targets that answer behind the same last hop, and Echo Requests to the
        routers that lose as that does, in turn."""
        baseline, (vantage, prefix, *_) = self._baseline, self._way.course.flow_hop
        last_hop, classes = baseline.index.prefixes.last_hop, baseline.routing_class
        answering = np.flatnonzero((baseline.end == End.REACHED) & (baseline.target != NONE))
        is_behind = baseline.router[last_hop[answering]] == baseline.router[last_hop[prefix]]
        fellows = self._random.permutation(answering[is_behind & (last_hop[prefix] != NONE)])
        fellows = fellows[np.argsort(classes[fellows] != classes[prefix], kind="stable")]
        for n, number in enumerate(self._random.integers(MAX_FLOW, size=SECONDS).tolist()):
            if len(fellows):
                own = baseline.own_flow(vantage, fellows.item(n % len(fellows)))
                if baseline.is_allowed(own):
                    yield baseline.flows.of_key(vantage, own.prefix, own.key & ~MAX_FLOW | number)
            alike = self.tally.last_stretch()[::-1][:TAIL] or [max(self._way.routers)]
            router = self._way.routers[alike[n % len(alike)]]
            yield Flow(baseline.sender.item(vantage), Method.ICMP, router, number, purpose=None)


def _arrives(result: Result) -> bool:
    return result.outcome is not Outcome.TIME_EXCEEDED and is_from_host(result)
