"""The test of every link that a path borrows from other trees.

Routers forward by destination, so flows that are on their way to one node leave another by the same
links. A false branch that many paths would list is passed by many flows, of which none takes it.
So the more harm it would do, the surer it is to be found. See journal/paths/borrowed-links.md.
"""

from concurrent.futures import Executor

import numpy as np

from hopfleet.builder.branching.diamonds import Trees, surprise
from hopfleet.builder.branching.steps import added_up, counted
from hopfleet.core.arrays import NONE, Array, distinct, find, run_starts, search
from hopfleet.evidence.nodes import heard_for
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import near_of, rows_under

LEAST_SURPRISE = 4.0  # in nats, had they missed a link. Each path makes several such tests


def find_exits(index: ix.Index, parts: list[Trees], taken: ix.Taken, pool: Executor) -> ix.Exits:
    near, taken = near_of(index.arcs.key[ix.high(index.bundles.key)]), _with_heard(index, taken)

    def among(trees: Trees) -> tuple[Array, Array]:
        """The keys (node ahead on any branch, link), and their flows."""
        _, rows = rows_under(taken.key, distinct(ix.high(trees.key)))
        tree, link = ix.high(taken.key[rows]), ix.low(taken.key[rows])
        ahead = ix.pair_key(search(trees.key, trees.key)[:, None], trees.ahead).ravel()
        ahead = distinct(ahead[ahead >= 0])
        owners, found = rows_under(ahead, search(trees.key, ix.pair_key(tree, near[link])))
        return counted(ix.pair_key(ix.low(ahead[found]), link[owners]), taken.flows[rows[owners]])

    def whole(used: Array, flows: Array) -> Array:
        key = ix.pair_key(near[ix.low(used)], ix.high(used))  # a node's links are numbered in a row
        starts = run_starts(key)
        width = np.diff(starts, append=len(key))
        are_all = surprise(np.add.reduceat(flows, starts), width, 1) >= LEAST_SURPRISE
        return np.stack([key, ix.low(used)]).compress(are_all.repeat(width), axis=1)

    key, link = np.hstack([whole(*each) for each in added_up(pool.map(among, parts))])
    order = key.argsort(kind="stable")
    return ix.Exits(key[order], link[order].astype(np.int32))


def _with_heard(index: ix.Index, taken: ix.Taken) -> ix.Taken:
    """A member's reply is no step of its tree, but shows that a link of a bundle is in use."""
    arc, far = ix.high(index.bundles.key), ix.low(index.bundles.key)
    is_parallel = np.bincount(arc)[arc] > 1
    key = taken.key[is_parallel[ix.low(taken.key)]]
    crossed = distinct(ix.pair_key(ix.high(key), arc[ix.low(key)]))
    owners, links = rows_under(index.bundles.key, ix.low(crossed))
    heard = heard_for(index, np.bincount(far[is_parallel], minlength=len(index.nodes.node)) > 0)
    tree = ix.high(crossed[owners])
    more = ix.pair_key(tree, links)[find(heard, ix.pair_key(tree, far[links])) != NONE]
    return ix.Taken(*counted(np.append(taken.key, more), np.append(taken.flows, 0 * more)))


def find_unused(index: ix.Index, taken: ix.Taken) -> ix.Unused:
    """The same test within one tree, since what passes for one node ahead may be two routers."""
    arc = ix.high(index.bundles.key)
    crossed, flows = counted(ix.pair_key(ix.high(taken.key), arc[ix.low(taken.key)]), taken.flows)
    others = np.bincount(arc)[ix.low(crossed)] - 1
    crossed = crossed[(others > 0) & (surprise(flows, others, 1) >= LEAST_SURPRISE)]
    owners, links = rows_under(index.bundles.key, ix.low(crossed))
    tree, address = ix.high(crossed[owners]), ix.low(index.bundles.key[links])
    heard = heard_for(index, np.bincount(address, minlength=len(index.nodes.node)) > 0)
    return ix.Unused(ix.pair_key(tree, links)[find(heard, ix.pair_key(tree, address)) == NONE])
