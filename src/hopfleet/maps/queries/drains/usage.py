"""How many pairs have a known branch across some routers or links, or replies that show them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import Array
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.maps.inference.classes import Batch, Classes
from hopfleet.maps.queries.drains.sampled_usage import estimate
from hopfleet.maps.queries.drains.subjects import ROWS, SOLE, Subject

MAX_PATHS = 2_000_000  # to work out unasked, which takes a core some seconds


class SolePairs(NamedTuple):
    classes: Array  # by prefix
    shared: Array  # by class, a bit for each vantage
    exceptions: Array  # the sorted keys (prefix, vantage) that differ from their class

    def toward(self, prefixes: Array) -> tuple[Array, Array]:
        """The vantages and prefixes of those that lead to these."""
        is_sole = np.unpackbits(self.shared[self.classes[prefixes]], axis=1)
        owners, rows = rows_under(self.exceptions, prefixes)
        is_sole[owners, ix.low(self.exceptions[rows])] ^= 1
        owners, vantages = is_sole.nonzero()
        return vantages, prefixes[owners]


@dataclass(frozen=True)
class Counts:
    """Pairs, in the rows of `subjects.ROWS`."""

    by_vantage: Array
    by_prefix: Array
    sole: SolePairs | None  # unless they are estimates
    unmet: Sequence[str] = ()  # this and the next two as in `answers.Doubts`
    aliases: Sequence[str] = ()
    untied: Sequence[str] = ()


def count(index: ix.Index, vantages: int, subject: Subject, exact: bool) -> Counts:
    """A count over all paths, unless the map is large and `exact` is not asked for."""
    origins = subject.unseen.origins if subject.unseen else None
    classes = Classes(index, np.arange(vantages), apart=origins)
    if not exact and classes.most_paths > MAX_PATHS:
        by_vantage, by_prefix = estimate(index, vantages, subject)
        return Counts(by_vantage.astype(np.int64), by_prefix.astype(np.uint16), None)
    by_class = np.zeros((ROWS, len(classes.sizes)), np.int32)
    by_prefix = np.zeros((ROWS, len(classes.numbers)), np.int32)
    sole = np.zeros((len(classes.sizes), -(-vantages // 8)), np.uint8)
    exceptions = [np.zeros(0, np.int64)]

    def add(batch: Batch) -> Array:
        shared = subject.judge(batch.shared)
        changes = subject.judge(batch.probed).astype(np.int32) - shared[:, batch.replaced]
        shared = shared.reshape(ROWS, -1, vantages)
        by_class[:, batch.classes] = shared.sum(axis=2)
        senders = classes.sizes[batch.classes] @ shared
        rows, pairs = changes.nonzero()
        np.add.at(senders, (rows, batch.probed.vantages[pairs]), changes[rows, pairs])
        np.add.at(by_prefix, (rows, batch.probed.prefixes[pairs]), changes[rows, pairs])
        sole[batch.classes] = np.packbits(shared[SOLE], axis=1)
        probed = ix.pair_key(batch.probed.prefixes, batch.probed.vantages)
        exceptions.append(probed[pairs[rows == SOLE]])
        return np.asarray(senders)

    by_vantage = sum(classes.map(add), np.zeros((ROWS, vantages), np.int64))
    by_prefix += by_class[:, classes.numbers]
    pairs = SolePairs(classes.numbers.astype(np.int32), sole, np.sort(np.concatenate(exceptions)))
    return Counts(by_vantage, by_prefix.astype(np.uint16), pairs)
