"""About how many pairs have a branch across a router or a link, in seconds on a map of any size.

A tree's members share their paths, so the unit of work is a vantage and a tree. All branches are
worked out for those whose reference path comes near the subject. If they are too many, that is done
for a sample, which only corrects a count of the reference paths: those are far quicker to count.
Last, a pair that was probed itself can have branches that its tree's other members lack.
"""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, spans
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import far_of, near_of
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.inference.walk import END, answering_before, chunks, walk
from hopfleet.maps.queries.drains.candidates import Candidates, Touches
from hopfleet.maps.queries.drains.subjects import (
    ANY,
    BY_ALIAS,
    REVERSE,
    ROWS,
    SEEN_ROUND,
    SOLE,
    UNDECIDED,
    UNSEARCHED,
    Subject,
    mask,
)

# Each is a second or two of work.
MAX_WALKS = 500_000
MAX_WIDENED = 200_000
MAX_PROBED = 50_000


def estimate(index: ix.Index, vantages: int, subject: Subject) -> tuple[Array, Array]:
    """By vantage and by prefix. A sample may miss a name, but never one that saw the subject."""
    tally = _Tally(index, vantages, subject)
    tally.add_trees()
    tally.add_probed()
    by_prefix = tally.by_prefix + np.where(tally.trees == NONE, 0, tally.by_tree[:, tally.trees])
    tally.draw_doubts()
    return (
        _tidy(tally.by_vantage, ix.low(tally.seen), len(tally.trees)),
        _tidy(by_prefix, ix.high(tally.seen), vantages),
    )


def _tidy(estimates: Array, seen: Array, most: int) -> Array:
    """Samples can stray below what was seen, and past what is possible."""
    estimates[ANY] = np.maximum(estimates[ANY], np.bincount(seen, minlength=estimates.shape[1]))
    counts = estimates.round().clip(0, most)
    nested = [ANY, SOLE, UNSEARCHED]
    counts[nested] = np.minimum.accumulate(counts[nested])
    counts[UNDECIDED] = np.minimum(counts[UNDECIDED], counts[SOLE])
    counts[SEEN_ROUND] = np.minimum(counts[SEEN_ROUND], counts[ANY] - counts[SOLE])
    return counts


class _Tally:
    def __init__(self, index: ix.Index, vantages: int, subject: Subject) -> None:
        self._index, self._vantages, self._subject = index, vantages, subject
        self.trees = trees = np.asarray(index.prefixes.tree)
        joined = np.flatnonzero(trees != NONE)
        self._members = np.bincount(trees[joined], minlength=len(trees))
        # The member that stands for each tree: its own prefix, whose branches all members share.
        self._deputy = np.zeros(len(trees), np.int64)
        self._deputy[trees[joined]] = joined
        founders = joined[trees[joined] == joined]
        self._deputy[founders] = founders
        self._hit = [np.zeros(0, np.int64)]  # (tree, vantage) keys that have a branch across
        self.by_vantage = np.zeros((ROWS, vantages))
        self.by_tree, self.by_prefix = np.zeros((2, ROWS, len(trees)))
        self.seen = subject.seen

    def add_trees(self) -> None:
        near = self._surroundings()

        def comes_near(a: Array, b: Array) -> Array:
            return np.asarray(self._subject.touches(a, b) | near[a] | near[b])

        self._add_lent(comes_near)
        nearby = self._candidates(comes_near, True)
        if len(nearby) <= MAX_WIDENED:
            for vantages, trees, _ in nearby.draw(None):
                for row, found in enumerate(self._uses(vantages, trees)):
                    self._add(row, vantages, trees, found)
            return
        spines = self._reference_paths()
        self._add(ANY, *spines)
        self._estimate_sole(*spines)
        for vantages, trees, weights in nearby.draw(MAX_WIDENED // 2):
            aside = self._uses(vantages, trees)[ANY] & ~self._on_reference_path(
                vantages, trees, self._subject.touches
            )
            self._add(ANY, vantages, trees, weights * aside)

    def _add_lent(self, comes_near: Touches) -> None:
        """A tree's own prefix lends its replies to the members, wherever their reference path
        runs."""
        lenders = self.seen[self.trees[ix.high(self.seen)] == ix.high(self.seen)]
        stride = -(-len(lenders) // MAX_PROBED) or 1
        vantages, trees = ix.low(lenders[::stride]), ix.high(lenders[::stride])
        if (afar := ~self._on_reference_path(vantages, trees, comes_near)).any():
            for row, found in enumerate(self._uses(vantages[afar], trees[afar])):
                self._add(row, vantages[afar], trees[afar], found * stride)

    def add_probed(self) -> None:
        index, seen = self._index, self.seen
        hit = np.sort(np.concatenate(self._hit))
        members = np.flatnonzero(np.isin(self.trees, ix.high(hit)))
        bounds = (index.replies.key.searchsorted(members + n << 32) for n in (0, 1))
        _, rows = spans(*bounds)
        prefixes, vantages = ix.high(index.replies.key[rows]), index.replies.vantage(rows)
        shares = find(hit, ix.pair_key(self.trees[prefixes], vantages)) != NONE
        pairs = distinct(np.concatenate([seen, ix.pair_key(prefixes, vantages)[shares]]))
        stride = -(-len(pairs) // MAX_PROBED) or 1
        for chunk in chunks(len(pairs := pairs[::stride])):
            prefixes, vantages = ix.high(pairs[chunk]), ix.low(pairs[chunk])
            own = self._subject.judge(Pairs(vantages, prefixes)).astype(int)
            trees = self.trees[prefixes]
            own -= self._shared(vantages, trees) & (trees >= 0)
            for row, changes in enumerate(own):
                np.add.at(self.by_vantage[row], vantages, changes * stride)
                np.add.at(self.by_prefix[row], prefixes, changes)

    def draw_doubts(self) -> None:
        """The pairs of which the map cannot tell may lie anywhere, so they are drawn from all."""
        total = self._vantages * len(self.trees)
        drawn = np.random.default_rng(0).choice(total, min(total, MAX_PROBED), replace=False)
        prefixes, vantages = np.divmod(np.sort(drawn), self._vantages)
        found = self._subject.judge(Pairs(vantages, prefixes)) * (total / len(drawn))
        for row in range(BY_ALIAS, ROWS):
            self.by_vantage[row] = np.bincount(vantages, found[row], self._vantages)

    def _surroundings(self) -> Array:
        """The addresses by which a reference path that misses the subject may yet lead to it."""
        index, links = self._index, self._index.links
        near = _forks(index, self._subject)
        ends = self._subject.touches(np.full(len(near), END), np.arange(len(near)))
        touched = self._subject.touches(links.near, links.far)
        ends[links.near[touched]] = ends[links.far[touched]] = True
        # The steps hold one address for a router that shows each vantage, or target, another.
        known = mask(ends | near)
        near[ix.low(index.faces.key)[known[index.faces.face]]] = True
        near[index.stand_ins.address[known[index.stand_ins.shown]]] = True
        return mask(near)

    def _reference_paths(self) -> list[Array]:
        """The vantages, trees and weights of the reference paths that cross the subject."""
        grafts = self._candidates(self._subject.touches, False)
        found = [(ix.low(grafts.crossed), ix.high(grafts.crossed), np.ones(len(grafts.crossed)))]
        for vantages, trees, weights in grafts.draw(MAX_WALKS):
            hit = self._on_reference_path(vantages, trees, self._subject.touches)
            found.append((vantages[hit], trees[hit], weights[hit]))
        return list(map(np.concatenate, zip(*found, strict=True)))

    def _estimate_sole(self, vantages: Array, trees: Array, weights: Array) -> None:
        """Each vantage's and tree's reference paths, times the share of its sampled ones that are
        sole."""
        most = min(len(trees), MAX_WIDENED // 2)
        rows = np.sort(np.random.default_rng(0).choice(len(trees), most, replace=False))
        vantages, trees, weights = vantages[rows], trees[rows], weights[rows]
        pairs, uses = weights * self._members[trees], self._uses(vantages, trees)
        for counts, ids in (self.by_vantage, vantages), (self.by_tree, trees):
            drawn = np.maximum(np.bincount(ids, pairs, counts.shape[1]), 1)
            for row in SOLE, UNSEARCHED, REVERSE, UNDECIDED:
                counts[row] = counts[ANY] * np.bincount(ids, pairs * uses[row], len(drawn)) / drawn

    def _shared(self, vantages: Array, trees: Array) -> Array:
        return self._subject.judge(Pairs(vantages, self._deputy[trees], with_own_results=False))

    def _uses(self, vantages: Array, trees: Array) -> Array:
        uses = self._shared(vantages, trees)
        self._hit.append(ix.pair_key(trees, vantages)[uses[ANY]])
        return uses

    def _candidates(self, subject: Touches, with_crossed: bool) -> Candidates:
        return Candidates(self._index, subject, self._members, self._vantages, with_crossed)

    def _add(self, row: int, vantages: Array, trees: Array, weights: Array) -> None:
        np.add.at(self.by_vantage[row], vantages, weights * self._members[trees])
        np.add.at(self.by_tree[row], trees, weights)

    def _on_reference_path(self, vantages: Array, trees: Array, touches: Touches) -> Array:
        cells = walk(self._index, vantages, self._deputy[trees])
        return np.asarray(touches(answering_before(cells), cells).any(axis=1))


def _forks(index: ix.Index, subject: Subject) -> Array:
    """The addresses at which a branch may leave a reference path for the subject."""
    links, steps, leads = index.links, index.steps, index.leads
    near = np.zeros(len(index.addresses.router), bool)
    near[links.near[subject.touches(links.near, links.far)]] = True
    if not len(index.arcs.key):
        return near
    node, tails, heads = index.nodes.node, near_of(index.arcs.key), far_of(index.arcs.key)
    goals = np.zeros(len(node), bool)
    goals[node[near]] = True
    is_branch = np.zeros(len(index.arcs.key) + 1, bool)  # the last is for NONE
    forked = np.flatnonzero(steps.key[1:] == steps.key[:-1])
    is_branch[index.forks.arc] = is_branch[steps.arc[forked]] = True
    is_branch[steps.arc[forked + 1]] = True
    # Leads reach back a few hops only, and a branch may be of any length. So start from all the
    # nodes that lead nowhere else.
    inner = tails != NONE
    ways = np.bincount(tails[inner], minlength=len(node))
    while True:
        to_goals = np.bincount(tails[inner & goals[heads]], minlength=len(node))
        if not (bound := (ways > 0) & (to_goals == ways) & ~goals).any():
            break
        goals |= bound
    toward = leads.arc[goals[ix.low(leads.key)]]
    goals[tails[np.append(toward[is_branch[toward]], np.flatnonzero(inner & goals[heads]))]] = True
    forking: Array = goals[node]
    return forking
