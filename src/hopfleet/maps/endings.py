"""How one pair's path ends. The prefix's ending is one vantage's, and others may fare otherwise."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hopfleet.core import addresses
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Hop
from hopfleet.maps.arrays import NONE, Array, find
from hopfleet.maps.labels import is_traced
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map


class PairEnding(NamedTuple):
    ending: int
    code: int | None = None  # of a Destination Unreachable, if the map has it
    borrowed: bool = False  # it was seen at a last hop that this path does not come to


def ending_of(map_: Map, vantage: int, prefix: int, hops: Sequence[Hop]) -> PairEnding:
    index, prefixes = map_.index, map_.index.prefixes
    ending = int(prefixes.ending[prefix])
    code = int(prefixes.code[prefix]) if ending == Ending.UNREACHABLE else None
    if not is_traced(prefixes.ending[prefix]):
        return PairEnding(ending)
    stops_short = bool(hops) and hops[-1].evidence == "unknown"
    tracer = int(prefixes.vantage[prefix])
    if vantage == tracer and not stops_short:
        return PairEnding(ending, code)
    if find(index.arrivals.key, ix.pair_key(np.array([prefix]), np.array([vantage])))[0] != NONE:
        return PairEnding(Ending.REACHED)
    if len(senders := _refusers(index, vantage, prefix)):
        if not stops_short and np.isin(senders, _refusers(index, tracer, prefix)).any():
            return PairEnding(ending, code)
        # One that is no router may be the target, by another address.
        if stops_short or index.addresses.seen[senders].any():
            return PairEnding(Ending.UNREACHABLE)
    return PairEnding(ending, code, stops_short or _ends_elsewhere(map_, prefix, hops))


def _refusers(index: ix.Index, vantage: int, prefix: int) -> Array:
    replies = index.replies
    _, rows = replies_of(replies, np.array([vantage]), np.array([prefix]))
    senders: Array = replies.address[rows[replies.outcome(rows) == Outcome.UNREACHABLE]]
    return senders


def _ends_elsewhere(map_: Map, prefix: int, hops: Sequence[Hop]) -> bool:
    index, last_hop = map_.index, map_.index.prefixes.last_hop[prefix]
    # Branches of unequal length come to the last hop at several distances.
    passed = [addresses.parse(text) for hop in hops for text in hop.addresses]
    if last_hop == NONE or not passed:
        return False
    ids = map_.address_ids(np.array(passed, "S16"))
    groups = index.addresses.router, index.nodes.node
    return not any(group[last_hop] in group[ids] for group in groups if len(group))
