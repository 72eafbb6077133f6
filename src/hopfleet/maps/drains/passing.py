"""Whether a pair's branches pass a router or a link, and whether they all do."""

from dataclasses import dataclass

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arcs import arc_key, arcs_between, rows_at, rows_under
from hopfleet.maps.arrays import NONE, Array, distinct, find, search, spans
from hopfleet.maps.drains.detours import Bearings, Inlets, Neighbours, Sides
from hopfleet.maps.inference.listed import listed, steps
from hopfleet.maps.inference.walk import (
    END,
    UNKNOWN,
    WIDTH,
    answering,
    chunks,
    follow_traces,
    is_complete,
    unmask,
    walk_masked,
)
from hopfleet.maps.inference.widening import widen
from hopfleet.maps.paths import Paths, infer, replies_of
from hopfleet.maps.support import flows_toward_tree
from hopfleet.topology.rules import flows_needed

# The rows of what is counted: pairs with a branch across; with no other; with no other looked for;
# and with a way round that a flow of their own took.
ROWS = 4
ANY, SOLE, UNSEARCHED, SEEN_ROUND = range(ROWS)
SEARCHED_FLOWS = flows_needed(1, 0.05)  # across the subject, after which an even fork would show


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


class Judge:
    """Tells for any pairs whether they have a branch across one subject, and no other."""

    def __init__(self, index: ix.Index, subject: Subject) -> None:
        self._index, self._subject, self._inlets = index, subject, Inlets(index)
        self._barred = subject
        if subject.near is None:
            # A router's other interface is no way round it, be the alias confirmed or not.
            node = self._inlets.node
            self._barred = Subject(mask(np.isin(node, node[subject.far[: len(node)]])))
        self._sides = Sides(index.links, self._barred.far, self._barred.near)
        self.seen = _seen_crossing(index, subject)
        self._is_terminal = np.zeros(len(index.addresses.router), bool)
        self._is_terminal[index.siblings.a[index.siblings.terminal]] = True

    def uses(self, vantages: Array, prefixes: Array, own: bool = True) -> Array:
        """In the ROWS. Without `own`, a pair's replies count only if it lists them."""
        found = np.zeros((ROWS, len(prefixes)), bool)
        if own:
            found[ANY] = find(self.seen, ix.pair_key(prefixes, vantages)) != NONE
        for chunk in chunks(len(prefixes)):
            self._judge(vantages[chunk], prefixes[chunk], found[:, chunk])
        found[SEEN_ROUND] &= own
        return found

    def _judge(self, vantages: Array, prefixes: Array, verdicts: Array) -> None:
        index, subject = self._index, self._subject
        paths = infer(index, vantages, prefixes)
        verdicts[ANY, _listing(paths, subject)] = True
        places, addresses = listed(paths)
        pairs, rows = replies_of(index.replies, vantages, prefixes)
        met = [
            (ix.pair_key(places // WIDTH, addresses), places % WIDTH + 1),
            (ix.pair_key(pairs, index.replies.address[rows]), index.replies.hop(rows)),
        ]
        # A list hides the routers of one branch behind another's silence, and the graph does not.
        ways = Branches(index, vantages, prefixes) if len(index.arcs.key) else None
        if ways:
            verdicts[ANY, ix.high(ways.keys[ways.crossing(subject)])] = True
            met.append((ways.keys, np.zeros_like(ways.keys)))
        keys, hops = map(np.concatenate, zip(*met, strict=True))
        crossing = verdicts[ANY, ix.high(keys)]
        neighbours = Neighbours(self._inlets, keys[crossing], hops[crossing])
        bearings = Bearings(neighbours, self._sides)
        verdicts[SOLE] = verdicts[ANY]
        detours = bearings.with_detours(self._are_last(bearings.keys, prefixes))
        verdicts[SOLE, ix.high(detours)] = False
        is_current = index.replies.outcome(rows) != Outcome.LATE
        verdicts[SEEN_ROUND, pairs[is_current & np.isin(met[1][0], detours)]] = True
        if ways:
            verdicts[SOLE, ways.avoiding(self._barred, bearings)] = False
        across = bearings.keys[subject.far[ix.low(bearings.keys)]]
        flows = flows_toward_tree(index, prefixes[ix.high(across)], ix.low(across))
        is_searched = np.bincount(ix.high(across), flows, len(prefixes)) >= SEARCHED_FLOWS
        verdicts[UNSEARCHED] = verdicts[SOLE] & ~is_searched

    def _are_last(self, keys: Array, prefixes: Array) -> Array:
        """Whether each (pair, address) is its prefix's last router, or a balancer's other one."""
        node, last_hop = self._inlets.node, self._index.prefixes.last_hop[prefixes[ix.high(keys)]]
        is_own = (last_hop != NONE) & (node[last_hop] == node[ix.low(keys)])
        return np.asarray(is_own | self._is_terminal[ix.low(keys)])


class Branches:
    """The graphs of some pairs' branches. `keys` are (pair, address) at the edges' far ends."""

    def __init__(self, index: ix.Index, vantages: Array, prefixes: Array) -> None:
        cells = walk_masked(index, vantages, prefixes)
        cells[_off_their_trees(index, cells, vantages, prefixes), 0] = UNKNOWN
        self._graphs = graphs = widen(index, cells, vantages, prefixes)
        self._near, self._far = near, far = graphs.near[graphs.edge], graphs.far[graphs.edge]
        address = unmask(index, graphs.address, prefixes[graphs.path[far]])
        self.keys = ix.pair_key(graphs.path[far], address)
        arcs = arc_key(graphs.node[near], graphs.node[far], graphs.gap[graphs.edge])
        self._is_proved = find(index.arcs.key, arcs) != NONE

    def steps(self) -> tuple[Array, Array, Array, Array]:
        """(pair, near address, far address, gap), in order of pair. The vantage is NONE."""
        graphs, address = self._graphs, ix.low(self.keys)
        starts = np.flatnonzero(graphs.node == NONE)
        ends = np.append(ix.pair_key(self._far, address + 1), starts << 32)
        rows, before = rows_under(ends := distinct(ends), self._near)
        gap = graphs.gap[graphs.edge[rows]]
        return ix.high(self.keys[rows]), ix.low(ends[before]) - 1, address[rows], gap

    def crossing(self, subject: Subject) -> Array:
        """A link crosses if it does so from any address of its near place: one router's."""
        address, order = ix.low(self.keys), self._far.argsort()
        links, rows = rows_at(self._far[order], self._near)
        crosses = subject(np.full_like(address, END), address)
        crosses[links[subject(address[order[rows]], address[links])]] = True
        return crosses

    def avoiding(self, subject: Subject, bearings: Bearings) -> Array:
        """The pairs with a whole way that avoids the subject."""
        graphs, rows = self._graphs, find(bearings.keys, self.keys)
        is_before = np.zeros(len(graphs.node), bool)
        is_before[self._far[np.append(bearings.before, False)[rows]]] = True
        # Behind a per-packet balancer, a spine may mix branches and so skip a router.
        skips = ~self._is_proved & is_before[self._near] & np.append(bearings.after, False)[rows]
        is_clear = ~(self.crossing(subject) | skips)
        near, far, reached = self._near[is_clear], self._far[is_clear], graphs.node == NONE
        while (fresh := reached[near] & ~reached[far]).any():
            reached[far[fresh]] = True
        # A flow that was last heard before the subject has not gone round it.
        pairs: Array = graphs.path[reached & graphs.is_end & ~is_before]
        return pairs


def _off_their_trees(index: ix.Index, cells: Array, vantages: Array, prefixes: Array) -> Array:
    """The pairs with a trace of their own that is none of their tree's ways, of any length."""
    traces = cells.copy()
    pairs = np.flatnonzero(follow_traces(index.traces, traces, vantages, prefixes))
    if not len(pairs):
        return pairs
    graphs = widen(index, cells[pairs], vantages[pairs], prefixes[pairs])
    arcs = arc_key(graphs.node[graphs.near], graphs.node[graphs.far], graphs.gap)
    known = ix.pair_key(graphs.path[graphs.far], find(index.arcs.key, arcs) + 1)
    path, column, address = answering(traces[pairs])
    is_step = path[1:] == path[:-1]
    arcs = arcs_between(index, address[:-1], address[1:], np.diff(column) - 1)
    is_known = (arcs != NONE) & np.isin(ix.pair_key(path[1:], arcs + 1), known)
    is_off = ~is_complete(traces[pairs])
    is_off[path[1:][is_step & ~is_known]] = True
    ends = ix.pair_key(graphs.path, graphs.node)[graphs.is_end]
    last = np.flatnonzero(np.diff(path, append=NONE))
    is_off[path[last]] |= ~np.isin(ix.pair_key(path, index.nodes.node[address])[last], ends)
    return np.compress(is_off, pairs)


def _seen_crossing(index: ix.Index, subject: Subject) -> Array:
    """The sorted (prefix, vantage) keys of the pairs whose own replies show the subject."""
    replies, passages = index.replies, index.passages
    rows = np.flatnonzero(subject.far[replies.address])
    rows = rows[replies.outcome(rows) != Outcome.LATE]  # from before a route change
    if subject.near is not None:
        gaps = index.links.gap[subject(index.links.near, index.links.far)]
        rows = _following(replies, rows if len(replies.flow) else rows[:0], subject.near, gaps)
    answered = ix.pair_key(ix.high(replies.key[rows]), replies.vantage(rows))
    # A passage may be from before a route changed, so only a map without flows falls back on them.
    rows = np.flatnonzero(subject(passages.near, passages.far) & (not len(replies.flow)))
    rows = rows[passages.prefix[rows] < len(index.prefixes.key)]
    return distinct(np.append(answered, ix.pair_key(passages.prefix[rows], passages.vantage[rows])))


def _following(replies: ix.Replies, rows: Array, near: Array, gaps: Array) -> Array:
    """Those replies whose flow was last answered by a `near` address, one of the gaps before."""
    found = [rows[:0]]
    for gap in range(int(gaps.max(initial=0)) + 1):
        rows = rows[replies.hop(rows) > gap + 1]
        stop = (replies.key[rows] & ~0xFF) - (gap << 8)
        owners, before = spans(search(replies.key, stop - 0x100), search(replies.key, stop))
        same_flow = replies.flow[before] == replies.flow[rows[owners]]
        if gap in gaps:
            found.append(rows[owners[same_flow & near[replies.address[before]]]])
        rows = np.delete(rows, owners[same_flow])
    return np.concatenate(found)


def _listing(paths: Paths, subject: Subject) -> Array:
    """The paths that list it, with repeats."""
    if subject.near is None:
        places, addresses = listed(paths)
        return np.compress(subject.far[addresses], places // WIDTH)
    rows, near, _ = steps(paths, np.zeros(0, int), subject.far)
    return np.compress(subject.near[near], rows)
