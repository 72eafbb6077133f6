"""Rare replies that an outage may have drawn, though it was too brief for `Rechecks` to see.

They come from past their prefix's end, from further away than their vantage has met that router, or
from an address to which no link leads. Their probes are sent again, and the builder sets aside each
reply that is not repeated. Only saved rows are read, so a successor finds the same.
"""

from collections import defaultdict
from collections.abc import Hashable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import Array, hashed, octets, to_numpy
from hopfleet.core.findings import NO_PREFIX, RECHECK, Ending, Purpose
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome
from hopfleet.evidence import outages
from hopfleet.evidence.loops import SHORTEST_TURN
from hopfleet.planner import constants
from hopfleet.planner.checks.distances import SLOTS, Distances
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent, sent_in, try_to_refute

RARE = 8  # replies alike, at most
_LOOKING_PAST_ENDS = pa.array(["census", RECHECK])


class Strays:
    def __init__(self, tracer: Tracer, explanations: Explanations, prefixes: int) -> None:
        self._tracer, self._prober, self._explanations = tracer, tracer.prober, explanations
        self._distances, self._counts = Distances(SLOTS), np.zeros(SLOTS, np.uint8)
        self._suspects: list[pa.Table] = []
        self._tracers = np.zeros(prefixes, np.uint16)  # the vantage that found each end
        self._lengths = np.full(prefixes, MAX_HOP_LIMIT, np.uint8)

    def read_ends(self, ends: pa.Table) -> None:
        prefix, hop, vantage = (
            to_numpy(ends[k].fill_null(0)) for k in ("prefix", "hop", "vantage")
        )
        stops = to_numpy(ends["ending"]) < Ending.LOOP
        self._tracers[prefix], self._lengths[prefix] = vantage, np.where(stops, hop, MAX_HOP_LIMIT)

    def read(self, hops: pa.Table) -> None:
        """Take further results."""
        field = pc.field
        counts = (field("outcome") == Outcome.TIME_EXCEEDED.value) & (field("hop_limit") > 1)
        counts &= (field("responder") != field("target")) & (field("purpose") == Purpose.MAP.value)
        if not (hops := hops.filter(counts & (field("prefix") != NO_PREFIX)).combine_chunks()):
            return
        vantage, hop = to_numpy(hops["vantage"]), to_numpy(hops["hop_limit"])
        is_far = self._distances.have_looped(hops, vantage, SHORTEST_TURN)
        address = octets(to_numpy(hops["responder"])).view("<u4").T
        slot = (hashed(vantage * is_far, hop * is_far, *address) >> 24) % SLOTS
        slots, times = np.unique(slot, return_counts=True)
        self._counts[slots] = np.minimum(self._counts[slots] + times, RARE + 1)
        is_of_end = to_numpy(pc.is_in(hops["step"], _LOOKING_PAST_ENDS))
        rows = hops.select([*Sent._fields, "outcome", "step"]).append_column("slot", pa.array(slot))
        self._suspects.append(rows.filter(is_of_end | (self._counts[slot] <= RARE)))

    async def ask_again(self) -> None:
        """About all the results so far."""

        async def among(rows: pa.Table) -> None:
            for sent in sent_in(rows.filter(self._are_odd(rows))):
                assert sent.responder
                if not explanations.is_in_loop(sent.prefix, sent.responder):
                    end = explanations.last_hop(sent.prefix) or sent.prefix
                    alike[sent.vantage, sent.hop_limit, sent.responder, end].append(sent)

        tasks, explanations = self._tracer.tasks, self._explanations
        alike = defaultdict[Hashable, list[Sent]](list)
        suspects, self._suspects = self._suspects, []
        await tasks.gather(among(rows) for rows in suspects if rows)
        await tasks.each(alike.values(), self._ask_all, min(len(alike), constants.MOST_WALKS))

    async def _ask_all(self, alike: list[Sent]) -> None:
        """One speaks for a vantage's equal replies on the way to one last hop."""
        # One probe may have drawn hundreds, and the repeats that refute its last refute them all.
        by_time = sorted(alike, key=lambda sent: sent.time)
        first, *others = {(sent.target, sent.flow): sent for sent in by_time}.values()
        if not await self._ask(first):
            width = min(len(others), constants.LARGE_BLOCK)
            await self._tracer.tasks.each(others, self._ask, width)

    async def _ask(self, sent: Sent) -> bool:
        """Whether it is borne out."""
        would_hold_up = self._prober.now < outages.due(sent.time)
        if would_hold_up and await self._explanations.explain(sent, Outcome.TIME_EXCEEDED):
            return True
        return await try_to_refute(self._prober, sent)

    def _are_odd(self, rows: pa.Table) -> Array:
        prefix, vantage, hop, slot = (
            to_numpy(rows[name]) for name in ("prefix", "vantage", "hop_limit", "slot")
        )
        responders = rows["responder"].combine_chunks().dictionary_encode()
        linked = self._tracer.proving.has_way_in
        is_odd = np.array([not linked(each) for each in responders.dictionary.to_pylist()], bool)
        is_odd = is_odd[to_numpy(responders.indices)]
        is_odd |= self._distances.have_looped(rows, vantage, SHORTEST_TURN)
        is_recheck = to_numpy(pc.equal(rows["step"], RECHECK))
        is_odd &= ~is_recheck  # those mostly bear a loop out
        # Another vantage's way may be longer, unless it has met that router, or an end, nearer.
        is_further = is_recheck | self._distances.have_looped(rows, vantage, 1)
        slack = 2 * SHORTEST_TURN * ((vantage != self._tracers[prefix]) & ~is_further)
        is_past = hop > self._lengths[prefix] + slack
        found: Array = is_past | is_odd & (self._counts[slot] <= RARE)
        return found
