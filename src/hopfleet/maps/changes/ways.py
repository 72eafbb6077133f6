"""All the ways that one map knows for a pair. Another prefix's balancer is none of them."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct
from hopfleet.maps.changes.alignment import Path, Side, Step
from hopfleet.maps.listed import listed
from hopfleet.maps.passing import Branches
from hopfleet.maps.paths import infer, replies_of
from hopfleet.maps.walk import WIDTH, chunks


class Ways(NamedTuple):
    routers: set[int]
    steps: set[Step]

    def has(self, path: Path, start: int, stop: int) -> bool:
        """Whether they include the way through these places of a path, and on to the next.

        A silence, or a way without a router, is known only by its step.
        """
        steps = path.steps()[start : stop + 1]
        telling = [step for step in steps if step.gap or start == stop]
        routers = path.routers[start:stop]
        return bool(steps) and self.routers.issuperset(routers) and self.steps.issuperset(telling)


def ways_of(side: Side, vantages: Array, prefixes: Array, paths: list[Path]) -> Iterator[Ways]:
    """What each pair lists, what a silence hides from that list, and what answered it."""
    index, replies = side.index, side.index.replies
    router = np.append(side.router, NONE)  # the vantage's is NONE too
    for chunk in chunks(len(prefixes)):
        pairs = vantages[chunk], prefixes[chunk]
        places, addresses = listed(infer(index, *pairs))
        owners, rows = replies_of(replies, *pairs)
        current = replies.outcome(rows) != Outcome.LATE
        none = np.zeros(0, np.int64)
        path, near, far, gap = (
            Branches(index, *pairs).steps() if len(index.arcs.key) else [none] * 4
        )
        met = distinct(
            ix.pair_key(
                np.concatenate([places // WIDTH, owners[current], path]),
                router[np.concatenate([addresses, replies.address[rows[current]], far])],
            )
        )
        steps = np.stack([router[near], router[far], gap])
        numbers = np.arange(len(pairs[0]) + 1)
        for own, (a, b), (c, d) in zip(
            paths[chunk],
            pairwise(ix.high(met).searchsorted(numbers).tolist()),
            pairwise(path.searchsorted(numbers).tolist()),
            strict=True,
        ):
            routers = {*ix.low(met[a:b]).tolist(), *own.routers}
            yield Ways(routers, {*map(Step, *steps[:, c:d].tolist()), *own.steps()})
