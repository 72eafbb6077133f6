"""Samples of the last round's replies, prefixes and vantages, by routing class or by origin."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array, hashed, octets, search
from hopfleet.core.probes import Outcome
from hopfleet.mapfile.labels import is_traced
from hopfleet.monitor.baseline import FLOW_HOP, Baseline, FlowHop, flow_hop_array, flow_hops_in

LEAST_PERIOD_S, MOST_PER_S = 15.0, 600  # between those of one class, and for all classes
DRAWS = 4  # for one that can be sent again


class Samples:
    def __init__(self, baseline: Baseline) -> None:
        self._baseline = baseline
        self._members = baseline.routing_class.argsort(kind="stable")
        ordered = baseline.routing_class[self._members]
        self.classes, self._starts, self.sizes = np.unique(
            ordered, return_index=True, return_counts=True
        )
        self.period_s = max(LEAST_PERIOD_S, len(self.classes) / MOST_PER_S)
        # The prefixes whose ends are watched. Those of one origin are shuffled.
        table, every = baseline.index.prefixes, np.arange(len(baseline.origin))
        hosts = octets(table.address).view(">u2")[:, 7].astype(np.uint32)
        anyone = np.full(len(every), baseline.sender.argmax())
        self.has_end = is_traced(table.ending) & (table.last_hop != NONE)
        self.has_end &= baseline.allows(flow_hop_array(anyone, every, hosts << 16, table.hop))
        ended = np.flatnonzero(self.has_end)
        self._ended = ended[np.lexsort((hashed(ended, ended), baseline.origin[ended]))]
        self._origins = baseline.origin[self._ended]

    def prefixes(self, origin: int, count: int) -> list[int]:
        """A fair sample, and the same each time."""
        start, stop = self._origins.searchsorted([origin, origin + 1])
        sample: list[int] = self._ended[start:stop][:count].tolist()
        return sample

    def vantages(self, origin: int, senders: Sequence[int], count: int) -> list[int]:
        """The same, of those among these of the job's."""
        present = np.flatnonzero(np.isin(self._baseline.sender, senders))
        order = hashed(present, np.full(len(present), origin)).argsort()
        sample: list[int] = present[order][:count].tolist()
        return sample

    def size(self, origin: int) -> int:
        """Its prefixes."""
        return int(np.count_nonzero(self._baseline.origin == origin))

    def draw(self, rows: Array, random: np.random.Generator) -> tuple[Array, Array]:
        """For each of these rows of `classes`, a flow hop and who answered there, or NONE.

        Half go toward the prefix that the class's tree was traced to, from any vantage and to any
        hop. The others go to any member, and so mostly to last hops.
        """
        baseline, replies = self._baseline, self._baseline.index.replies
        flow_hops, addresses = np.zeros(len(rows), FLOW_HOP), np.full(len(rows), NONE)
        for _ in range(DRAWS if len(replies.flow_key) else 0):
            at = np.flatnonzero(addresses == NONE)
            members = self._members[self._starts[rows[at]] + random.integers(self.sizes[rows[at]])]
            prefixes = np.where(random.random(len(at)) < 0.5, self.classes[rows[at]], members)
            start, stop = (search(replies.key, prefixes.astype(np.int64) + n << 32) for n in (0, 1))
            at, drawn = at[start < stop], random.integers(start[start < stop], stop[start < stop])
            flow_hops[at], address = baseline.flow_hops_of(drawn), replies.address[drawn]
            is_steady = baseline.index.addresses.seen[address] & ~baseline.wavers[address]
            is_hop = replies.outcome(drawn) == Outcome.TIME_EXCEEDED
            addresses[at] = np.where(
                is_steady & is_hop & baseline.allows(flow_hops[at]), address, NONE
            )
        return flow_hops, addresses

    def around(
        self, prefix: int, count: int, random: np.random.Generator
    ) -> dict[FlowHop, Address]:
        """Up to `count` toward its class, and as many toward any class of its origin."""
        own = self.classes.searchsorted(self._baseline.routing_class[[prefix] * count])
        flow_hops, ids = self.draw(
            np.append(own, random.choice(self.of_origin(prefix), count)), random
        )
        addresses = map(self._baseline.address, ids[ids != NONE].tolist())
        return dict(zip(flow_hops_in(flow_hops[ids != NONE]), addresses, strict=True))

    def of_origin(self, prefix: int) -> Array:
        """The rows of its origin's classes."""
        return np.flatnonzero(self._baseline.origin[self.classes] == self._baseline.origin[prefix])
