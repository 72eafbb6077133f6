"""What an inferred address rests on: toward which prefixes it answered, and how many flows."""

from concurrent.futures import Executor

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, first_rows, hashed
from hopfleet.maps.building.branching.steps import counted


def find_responders(index: ix.Index, pool: Executor) -> ix.Responders:
    replies = index.replies

    def among(part: slice) -> tuple[Array, Array]:
        rows = part.start + np.flatnonzero(replies.key[part] & 0xFF != Outcome.LATE)
        key = ix.pair_key(ix.high(replies.key[rows]), replies.address[rows])
        once = first_rows(hashed(key, replies.vantage(rows), replies.flow[rows]))
        return counted(key[once], np.ones(len(once), np.int32))

    key, flows = map(np.concatenate, zip(*pool.map(among, replies.ranges()), strict=True))
    totals = np.bincount(ix.low(key), flows)
    anywhere = len(index.prefixes.key) << 32 | np.arange(len(totals))
    return ix.Responders(np.append(key, anywhere), np.append(flows, totals).astype(np.int32))
