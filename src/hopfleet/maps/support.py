"""What an inferred address rests on: toward which prefixes it answered, and how many flows."""

from concurrent.futures import Executor
from typing import get_args

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Scope, Support
from hopfleet.maps.arrays import NONE, Array, find, first_rows, hashed
from hopfleet.maps.building.branching.steps import by_pairs, counted

_SCOPES = get_args(Scope)  # the weakest first


def find_responders(index: ix.Index, pool: Executor) -> ix.Responders:
    replies = index.replies

    def among(part: slice) -> tuple[Array, Array]:
        rows = part.start + np.flatnonzero(replies.key[part] & 0xFF != Outcome.LATE)
        key = ix.pair_key(ix.high(replies.key[rows]), replies.address[rows])
        once = first_rows(hashed(key, replies.vantage(rows), replies.flow[rows]))
        return counted(key[once], np.ones(len(once), np.int32))

    key, flows = map(np.concatenate, zip(*pool.map(among, by_pairs(replies)), strict=True))
    totals = np.bincount(ix.low(key), flows)
    anywhere = len(index.prefixes.key) << 32 | np.arange(len(totals))
    return ix.Responders(np.append(key, anywhere), np.append(flows, totals).astype(np.int32))


def flows_toward(index: ix.Index, prefixes: Array, addresses: Array) -> Array:
    """How many flows toward each prefix, from any vantage, met each address."""
    rows = find(index.responders.key, ix.pair_key(prefixes, addresses))
    flows = np.zeros(len(rows), np.int64)
    flows[rows != NONE] = index.responders.flows[rows[rows != NONE]]
    return flows


def flows_toward_tree(index: ix.Index, prefixes: Array, addresses: Array) -> Array:
    """The same for the prefixes that its tree and that one's base were traced to."""
    trees = index.prefixes.tree[prefixes]
    bases = np.where(trees == NONE, NONE, index.prefixes.base[trees])
    return np.add(*(flows_toward(index, each, addresses) for each in (trees, bases))).astype(int)


def weakest(index: ix.Index, hops: Array, prefixes: Array, addresses: Array) -> Array:
    """The least support among the addresses of each of the `hops`, which are numbered from 0."""
    flows = np.stack(
        [
            flows_toward(index, np.full_like(prefixes, len(index.prefixes.key)), addresses),
            flows_toward_tree(index, prefixes, addresses),
            flows_toward(index, prefixes, addresses),
        ]
    )
    scope = ((flows > 0) * np.arange(len(_SCOPES))[:, None]).max(axis=0)
    least = np.full(hops.max(initial=NONE) + 1, np.iinfo(np.int64).max)
    np.minimum.at(least, hops, ix.pair_key(scope, scope.choose(flows)))
    kinds, which = np.unique(least, return_inverse=True)
    made = [Support(_SCOPES[kind >> 32], kind & 0xFFFFFFFF) for kind in kinds.tolist()]
    return np.array(made, object).take(which)
