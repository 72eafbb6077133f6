"""Silences, refusals and loops that no outage is needed to explain.

A prefix's end has outlasted an outage by the time a round closes. So what only shows that end, or a
router that lets packets through in silence, need not hold the round for another wait.
"""

import numpy as np
import pyarrow as pa

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, last_rows, to_numpy
from hopfleet.core.findings import RECHECK, Ending, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner import constants
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Footprint
from hopfleet.planner.repeats import Sent


class Explanations:
    """It follows the saved `ends`."""

    def __init__(self, tracer: Tracer, prefixes: int) -> None:
        self._tracer, self._prober = tracer, tracer.prober
        self._last_hops = np.full(prefixes, NONE, np.int32)
        self._endings = np.full(prefixes, Ending.NO_REPLY, np.uint8)

    def read_ends(self, ends: pa.Table) -> None:
        ends = ends.take(last_rows(to_numpy(ends["prefix"])))
        prefix = to_numpy(ends["prefix"])
        self._last_hops[prefix] = self._prober.addresses.ids(ends["last_hop"].to_pylist())
        self._endings[prefix] = to_numpy(ends["ending"])

    def last_hop(self, prefix: int) -> Address | None:
        return None if (id := self._last_hops.item(prefix)) == NONE else self._prober.addresses[id]

    def is_in_loop(self, prefix: int, address: Address) -> bool:
        """Whether it answers in the later turns of the loop that the prefix ends in: it is the last
        hop's, or a proved link leads back to it from there."""
        before = self._tracer.proving.links.nears.get(address, ())
        is_looping = self._endings[prefix] == Ending.LOOP
        return is_looping and any(self._is_last_hop(prefix, k) for k in (address, *before))

    async def explain(self, sent: Sent, outcome: int) -> bool:
        """Of a result that did not get through, or came from a loop."""
        if sent.responder is None:
            return await self._gets_through(sent)
        if outcome == Outcome.TIME_EXCEEDED:
            is_in_loop = self.is_in_loop(sent.prefix, sent.responder)
            return is_in_loop or await self._is_on_straight_way(sent)
        is_refused = self._endings[sent.prefix] in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG)
        is_unused = sent.target != self._tracer.flows.address(sent.prefix)
        return (is_refused or is_unused) and self._is_last_hop(sent.prefix, sent.responder)

    async def _gets_through(self, sent: Sent) -> bool:
        """Whether its flow now passes that hop, or reaches the last hop before it. The silence is
        asked for last: had an outage caused it, and ended meanwhile, it would be gone."""
        hop, prefix = sent.hop_limit, sent.prefix
        before = range(hop - 1, max(hop - 2 - constants.LONG_LOOK, 0), -1)
        nearer = await self._first_reply(sent, before)
        if not (nearer and nearer.responder):
            return False
        # A refusal from the last hop may come too late to be heard.
        is_whole = self._is_last_hop(prefix, nearer.responder) or nearer.outcome is Outcome.REACHED
        if not is_whole:
            further = await self._first_reply(sent, range(hop + 1, hop + 1 + constants.SHORT_LOOK))
            if not (further and further.outcome in (Outcome.TIME_EXCEEDED, Outcome.REACHED)):
                return False
        again = await self._ask(sent, hop)
        return again is not None and again.outcome is not Outcome.TIME_EXCEEDED

    async def _is_on_straight_way(self, sent: Sent) -> bool:
        """Whether its router answers again, while the flow is in no loop just before and after.
        Those two probes differ by a hop, as one router of a loop may be silent."""
        far = constants.LONGEST_PATH
        for hop, due in (far, None), (sent.hop_limit, sent.responder), (far - 1, None):
            if not (result := await self._ask(sent, hop, [(due, 0.9)] if due else [])):
                return False
            is_router = result.outcome is Outcome.TIME_EXCEEDED
            if (result.responder if is_router else None) != due:
                return False
        return True

    async def _first_reply(self, sent: Sent, hops: range) -> Result | None:
        for hop in hops:
            if not (result := await self._ask(sent, hop)) or result.responder:
                return result
        return None

    async def _ask(self, sent: Sent, hop: int, footprint: Footprint = ()) -> Result | None:
        if sent.vantage not in self._prober.alive:
            return None
        # All vantages' checks of a prefix begin together, and those that pass meet at its last hop.
        if not footprint and (last_hop := self._last_hops.item(sent.prefix)) != NONE:
            footprint = [(self._prober.addresses[last_hop], 0.5)]
        flow = sent._replace(purpose=Purpose.SAMPLE).again()
        return await self._prober.probe(flow, hop, footprint, (RECHECK, "through", sent.prefix))

    def _is_last_hop(self, prefix: int, address: Address) -> bool:
        last_hop, interfaces = self.last_hop(prefix), self._tracer.graph.interfaces
        one, other = interfaces.get(address), interfaces.get(last_hop or b"")
        if one and other:
            return one.node is other.node or one.identity == other.identity
        return address == last_hop
