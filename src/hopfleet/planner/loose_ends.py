"""Answers that may lie on a new link, though their trace has no reason to ask the hop before.

Most traces stop at the first address that they know. But loopbacks, LANs and routers that answer
from the way out have several routers before one address, and only the hop before tells which. The
flow that got there is already paid for, so one more probe is the cheapest way to find out.
"""

from copy import copy

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Purpose
from hopfleet.core.tasks import Group
from hopfleet.planner.pairs import Pairs
from hopfleet.planner.prober import REPLAY
from hopfleet.planner.trace import Trace
from hopfleet.planner.tracer import Tracer

VANTAGES_PER_ADDRESS = 4  # that must agree before an address is taken to have one way in
FLOWS_PER_WAY_IN = 8
MOST_NEARS = 16  # looked at for a hot one
HEAD_START_S = 0.5  # for the trace itself to go back


class LooseEnds:
    def __init__(self, tracer: Tracer, group: Group, pairs: Pairs) -> None:
        self._tracer = tracer
        self._group = group
        self._pairs = pairs
        self._coverage = tracer.graph.coverage

    def notice(self, trace: Trace, hop: int) -> None:
        """Call when a router has answered a trace."""
        address, vantage = trace.routers[hop], trace.flow.vantage
        if trace.flow.stage == REPLAY:
            return
        if trace.flow.purpose is not Purpose.MAP or hop == 1 or not is_identity(address):
            return
        if hop - 1 in trace.results or self._is_open(address, vantage):
            self._coverage.followed[address] += 1
            self._coverage.followers[address] |= 1 << vantage
            if hop - 1 not in trace.results:
                self._group.start(self._follow_back(trace, hop))

    def _is_open(self, address: Address, vantage: int) -> bool:
        graph, coverage = self._tracer.graph, self._coverage
        if address in coverage.recalled and not graph.may_pair(address):
            return False
        vantages, may_pair = coverage.followers[address], graph.may_pair(address)
        if may_pair and coverage.followed[address] < FLOWS_PER_WAY_IN * graph.ways_in(address):
            return True
        if vantages >> vantage & 1:
            return False
        if not may_pair and vantages.bit_count() >= VANTAGES_PER_ADDRESS:
            return False
        nears = graph.nears.get(address, ())[:MOST_NEARS]
        if any(self._tracer.is_hot(near) for near, _ in nears):
            return False
        return may_pair or address not in coverage.foreign

    async def _follow_back(self, first: Trace, hop: int) -> None:
        tracer, graph = self._tracer, self._tracer.graph
        await tracer.prober.sleep(HEAD_START_S)
        if hop - 1 in first.results:
            return
        trace, address = Trace(tracer, copy(first.flow)), first.routers[hop]
        trace.flow.optional, trace.flow.patient = address in graph.nears, False
        trace.results[hop], trace.routers[hop] = first.results[hop], address
        await self._pairs.follow(trace, hop)
