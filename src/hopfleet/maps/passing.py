"""Whether a pair's branches pass a router or a link, and whether they all do."""

from dataclasses import dataclass

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, search, spans
from hopfleet.maps.branching.arcs import rows_at
from hopfleet.maps.branching.layers import lay_out
from hopfleet.maps.branching.widening import Graphs, widen
from hopfleet.maps.listed import listed, steps
from hopfleet.maps.paths import Paths, infer
from hopfleet.maps.walk import (
    END,
    SILENT,
    UNKNOWN,
    WIDTH,
    answering_before,
    chunks,
    unmask,
    walk_masked,
)

ANY, SOLE = 0, 1  # the rows of what is counted: pairs with a branch across, and with no other


def mask(chosen: Array) -> Array:
    """Addresses, padded so that a path's negative markers index False."""
    return np.pad(chosen, (0, -UNKNOWN))


@dataclass(frozen=True)
class Subject:
    """The router with the addresses `far`, or the links to those from `near`. Both are masks."""

    far: Array
    near: Array | None = None

    def __call__(self, near: Array, far: Array) -> Array:
        """Whether each step touches it."""
        touches: Array = (
            self.far[near] | self.far[far] if self.near is None else self.near[near] & self.far[far]
        )
        return touches


def uses(index: ix.Index, vantages: Array, prefixes: Array, subject: Subject) -> Array:
    """By pair: whether its path lists the subject, and whether no branch avoids it."""
    found = np.zeros((2, len(prefixes)), bool)
    gaps = distinct(index.links.gap[subject(index.links.near, index.links.far)])
    for chunk in chunks(len(prefixes)):
        vantage, prefix, verdicts = vantages[chunk], prefixes[chunk], found[:, chunk]
        paths = infer(index, vantage, prefix)
        rows = _listing(paths, subject, gaps[:0])
        verdicts[ANY, rows], verdicts[SOLE, rows] = True, _sole_by_hop(paths, subject)[rows]
        # Another branch's router hides a silent hop, so only the graph shows a link across it.
        if len(index.arcs.key) and len(rows := distinct(_listing(paths, subject, gaps))):
            pairs = vantage[rows], prefix[rows]
            graphs = widen(index, walk_masked(index, *pairs), *pairs)
            layers = lay_out(graphs, len(rows))
            whole = layers.paths
            some, sole = _by_graph(index, graphs, pairs[1], subject)[:, whole]
            verdicts[ANY, rows[whole]] |= some
            verdicts[SOLE, rows[whole]] = sole
            # A pair's own reply may show a branch beside it that the graph lacks.
            places = rows[layers.places // WIDTH] * WIDTH + layers.places % WIDTH
            shown = unmask(index, layers.addresses, prefix[places // WIDTH])
            own = ~np.isin(
                ix.pair_key(paths.branch_cells, paths.branches), ix.pair_key(places, shown)
            )
            beside = paths.branch_cells[own & ~subject.far[paths.branches]]
            verdicts[SOLE, beside[subject.far[paths.cells.ravel()[beside]]] // WIDTH] = False
    return found


def seen_crossing(index: ix.Index, subject: Subject) -> Array:
    """The sorted (prefix, vantage) keys of the pairs whose own replies show the subject."""
    replies, passages = index.replies, index.passages
    rows = np.flatnonzero(subject.far[replies.address])
    if subject.near is not None:
        stop = replies.key[rows] & ~0xFF
        owners, before = spans(search(replies.key, stop - 0x100), search(replies.key, stop))
        rows = rows[owners]
        same_flow = replies.flow[before] == replies.flow[rows] if len(replies.flow) else False
        rows = rows[same_flow & subject.near[replies.address[before]]]
    answered = ix.pair_key(ix.high(replies.key[rows]), replies.vantage(rows))
    # A passage may be from before a route changed, so only a map without flows falls back on them.
    rows = np.flatnonzero(subject(passages.near, passages.far) & (not len(replies.flow)))
    rows = rows[passages.prefix[rows] < len(index.prefixes.key)]
    return distinct(np.append(answered, ix.pair_key(passages.prefix[rows], passages.vantage[rows])))


def _listing(paths: Paths, subject: Subject, gaps: Array) -> Array:
    """The paths that list it, with repeats."""
    if subject.near is None:
        places, addresses = listed(paths)
        return np.compress(subject.far[addresses], places // WIDTH)
    rows, near, _ = steps(paths, gaps, subject.far)
    return np.compress(subject.near[near], rows)


def _by_graph(index: ix.Index, graphs: Graphs, prefixes: Array, subject: Subject) -> Array:
    """A link crosses if it does so from any address of its near place, which are one router's."""
    near, far = graphs.near[graphs.edge], graphs.far[graphs.edge]
    address = unmask(index, graphs.address, prefixes[graphs.path[far]])
    order = far.argsort()
    links, rows = rows_at(far[order], near)
    crosses = subject(np.full_like(address, END), address)
    crosses[links[subject(address[order[rows]], address[links])]] = True

    crossing, clear = np.zeros((2, len(graphs.near)), bool)
    crossing[graphs.edge[crosses]] = clear[graphs.edge[~crosses]] = True
    reached = graphs.node == NONE
    while (fresh := clear & reached[graphs.near] & ~reached[graphs.far]).any():
        reached[graphs.far[fresh]] = True
    is_open = np.bincount(graphs.near, minlength=len(reached)) == 0  # where it rejoins is unknown
    found = np.zeros((2, len(prefixes)), bool)
    found[:, graphs.path[graphs.far[crossing]]] = True
    found[SOLE, graphs.path[reached & (graphs.is_end | is_open)]] = False
    return found


def _sole_by_hop(paths: Paths, subject: Subject) -> Array:
    """For paths that have no graph: the subject is all that a hop lists."""
    cells = paths.cells.copy()
    cells.flat[paths.doubted] = SILENT  # either way, its two ends follow one another
    before = answering_before(cells).ravel()
    every = subject(before, cells.ravel())
    every[paths.branch_cells[~subject(before[paths.branch_cells], paths.branches)]] = False
    every &= ~np.isin(np.arange(len(every)) - 1, paths.branch_cells)
    return np.asarray(every.reshape(cells.shape).any(axis=1))
