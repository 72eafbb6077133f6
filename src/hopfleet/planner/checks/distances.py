"""Replies that come from further away than their routers lie, as in a loop."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, hashed, octets, to_numpy
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome

SLOTS = 1 << 22  # several for each pair of vantage and router in a large shard


class Distances:
    """The nearest hop at which each sender has met each router. Of two in a slot, one is lost."""

    def __init__(self, slots: int) -> None:
        self._tags, self._hops = np.zeros(slots, np.uint16), np.zeros(slots, np.uint8)

    def have_looped(self, hops: pa.Table, senders: Array, turn: int) -> Array:
        """Whether each reply came from a router that its sender has met a `turn` nearer."""
        is_router = pc.equal(hops["outcome"], Outcome.TIME_EXCEEDED.value)
        is_router = pc.and_kleene(is_router, pc.not_equal(hops["responder"], hops["target"]))
        replies = hops.select(["hop_limit", "responder"]).filter(is_router)
        hop, responder = map(to_numpy, replies.columns)
        slot, tag = self._find(senders[to_numpy(is_router)], responder)
        is_new = self._tags[slot] != tag
        self._tags[slot[is_new]], self._hops[slot[is_new]] = tag[is_new], MAX_HOP_LIMIT
        is_own = self._tags[slot] == tag
        np.minimum.at(self._hops, slot[is_own], hop[is_own])
        looped = np.zeros(len(hops), bool)
        looped[to_numpy(is_router)] = is_own & (hop >= self._hops[slot] + turn)
        return looped

    def is_nearest(self, sender: int, router: Address, hop: int) -> bool:
        slot, tag = self._find(np.array([sender]), np.frombuffer(router, "S16"))
        return bool(self._tags[slot] == tag and self._hops[slot] == hop)

    def _find(self, senders: Array, routers: Array) -> tuple[Array, Array]:
        key = hashed(senders, *octets(routers).view("<u4").T)
        return (key >> 24) % len(self._tags), (key >> 48).astype(np.uint16) | 1
