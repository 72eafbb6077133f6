"""Pairs that were refused on the way to another address, in a prefix whose target answers.

A filter may let only the target through, or stop that vantage altogether. One probe to the target
tells which. Only saved results are read, so this serves every step, and a successor.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import to_numpy
from hopfleet.core.findings import NO_PREFIX, Ending, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.core.tasks import Group
from hopfleet.planner import constants
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent, sent_in

_REFUSALS = pa.array([Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG], pa.uint8())


class RefusedNeighbours:
    def __init__(self, tracer: Tracer, prefixes: int) -> None:
        self._tracer, self.work = tracer, Group(tracer.tasks)
        self._answers = np.zeros(prefixes, bool)
        self._last_hops: dict[int, Address | None] = {}
        self._asked: dict[int, set[int]] = {}  # vantages, since the prefix's end was found

    def read_ends(self, ends: pa.Table) -> None:
        is_reached = to_numpy(ends["ending"]) == Ending.REACHED
        self._answers[to_numpy(ends["prefix"])] = is_reached
        for row in ends.filter(is_reached).select(["prefix", "last_hop"]).to_pylist():
            self._last_hops[row["prefix"]] = row["last_hop"]
            self._asked.pop(row["prefix"], None)

    def read(self, hops: pa.Table) -> None:
        """Take further results."""
        field = pc.field
        is_refused = field("outcome").isin(_REFUSALS) & (field("responder") != field("target"))
        is_refused &= (field("purpose") == Purpose.MAP.value) & (field("prefix") != NO_PREFIX)
        hops = hops.filter(is_refused)
        for sent in sent_in(hops.filter(self._answers[to_numpy(hops["prefix"])])):
            # The target has answered from right behind its last hop.
            if sent.responder != self._last_hops[sent.prefix]:
                asked = self._asked.setdefault(sent.prefix, set())
                is_own = sent.target == self._tracer.flows.address(sent.prefix)
                if not (is_own or sent.vantage in asked):
                    self.work.start(self._ask(sent))
                asked.add(sent.vantage)

    async def _ask(self, sent: Sent) -> None:
        prober, flow = self._tracer.prober, self._tracer.flows.steady(sent.vantage, sent.prefix, 0)
        hop = min(sent.hop_limit + constants.LONG_LOOK, constants.LONGEST_PATH)
        footprint = [(sent.responder, constants.PASSING)]
        for _ in range(constants.PROBE_TRIES * (sent.vantage in prober.alive)):
            like, wait_s = ("target", sent.responder), constants.LATE_REPLY_S
            result = await prober.probe(flow, hop, footprint, like, wait_s)
            if not result or result.responder:
                return
