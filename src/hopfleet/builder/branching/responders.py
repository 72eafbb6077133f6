"""What an inferred address rests on: toward which prefixes it answered, and how many flows."""

import numpy as np

from hopfleet.builder.branching.steps import counted
from hopfleet.core.arrays import Array, first_rows, hashed, in_threads
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix


def find_responders(index: ix.Index) -> ix.Responders:
    replies = index.replies

    def among(part: slice) -> tuple[Array, Array]:
        rows = part.start + np.flatnonzero(replies.key[part] & 0xFF != Outcome.LATE)
        key = ix.pair_key(ix.high(replies.key[rows]), replies.address[rows])
        once = first_rows(hashed(key, replies.vantage(rows), replies.flow[rows]))
        key, flows = counted(key[once], np.ones_like(once))
        return key, flows.astype(np.int32)

    key, flows = map(np.concatenate, zip(*in_threads(among, replies.ranges()), strict=True))
    totals = np.bincount(ix.low(key), flows).astype(np.int32)
    anywhere = len(index.prefixes.key) << 32 | np.arange(len(totals))
    return ix.Responders(np.append(key, anywhere), np.append(flows, totals))
