"""Links that only one of two maps has, and whether the other round's packets show them absent."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, first_rows, hashed, search, spans
from hopfleet.evidence.hops import flow_steps
from hopfleet.evidence.rules import flows_needed
from hopfleet.evidence.sightings import link_key, link_of
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, far_of, near_of, rows_at, rows_under
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.moves import have_moved
from hopfleet.maps.changes.repeats import Repeats
from hopfleet.maps.changes.ways import Ways
from hopfleet.maps.inference.walk import chunks, is_complete, walk

# A link that so many pairs met in one round is not missed by chance in the other.
ENOUGH_PAIRS = 8
SEARCHED_FLOWS = flows_needed(1, 0.05)  # at a router, after which an even fork would show
MOST_WITNESSES = 32  # pairs that met an interface, whose path is looked up in the other map


class Missing:
    """The links of one side that the other lacks, as rows of its table."""

    def __init__(self, both: Alignment, repeats: Repeats, side: Side) -> None:
        links, there = side.index.links, side.other
        rows = _lacking(side)
        near, far = links.near[rows], links.far[rows]
        keys = link_key(side.node[near], far, links.gap[rows])
        is_dead = ~side.answers_other[far]
        proofs = _proofs(side, keys, repeats.moved[side])
        # Across another number of silent hops, its far end answers at another hop.
        shifted = np.flatnonzero((proofs == NONE) & np.isin(side.links[rows], there.links))
        instead = there.shared[repeats.senders[there]]
        first = first_rows(instead)
        proofs[shifted] = np.append(first, NONE)[find(instead[first], side.shared[far[shifted]])]
        # If only its far end still answers, what now precedes that may be the same router.
        has_near = np.isin(side.router[near], there.router[there.answers])
        is_missed, self.witnesses = _would_have_shown(both, side, keys, is_dead)
        is_missed &= ~_differ_by_silence(side, rows)
        is_absent = ((proofs != NONE) | is_missed) & (is_dead | has_near)
        # It may not have come to look for balancers' branches.
        is_absent &= not there.map.manifest.cancelled
        self.absent, self.unsought = rows[is_absent], rows[~is_absent]
        self.proofs = proofs[is_absent]  # a flow that has left each, or NONE
        self._keys, self._unsought = keys[is_absent], keys[~is_absent]  # in order
        self._side, self._sides = side, _other_sides(side, self.absent)
        self._bundles = distinct(
            link_key(side.node[near], side.node[far], links.gap[rows])[is_absent]
        )
        self._balanced, self._sprayers = _balanced_with(side, self.absent), _sprayed_from(side)

    def may_have_served(self, ways: Ways) -> Array:
        """By pair: whether an absent link may have been a branch of it, as no map has them all."""
        is_parallel = find(self._bundles, link_key(ways.near, ways.node, ways.gap)) != NONE
        is_beside = self._takes_other_side(ways) | self._passes_unsearched_fork(ways)
        is_sprayed = np.isin(ways.node, self._sprayers)
        return np.asarray(ways.pairs_with(is_parallel | is_sprayed) | is_beside)

    def _passes_unsearched_fork(self, ways: Ways) -> Array:
        """Where others were balanced over its link and a way to an absent one, and its trees had
        too few flows to show that it was not."""
        steps = np.flatnonzero(find(self._balanced, ix.pair_key(ways.near, ways.node)) != NONE)
        table, taken = self._side.index.prefixes, self._side.index.steps
        trees, flows = table.tree[ways.prefixes[ways.pair[steps]]], np.zeros(len(steps))
        for each in (trees, table.base[trees]) if len(taken.flows) else ():
            owners, rows = rows_at(taken.key, ix.pair_key(each, ways.near[steps]))
            flows += np.bincount(owners, taken.flows[rows], len(steps))
        return ways.pairs_with(steps[flows < SEARCHED_FLOWS])

    def _takes_other_side(self, ways: Ways) -> Array:
        """Of a diamond that has an absent link on the other."""
        router, (firsts, ends) = self._side.map.possible_routers, self._sides
        passed = distinct(ix.pair_key(ways.pair, router[ways.address]))
        steps, rows = rows_at(firsts, ix.pair_key(router[ways.near], router[ways.address]))
        return ways.pairs_with(
            steps[find(passed, ix.pair_key(ways.pair[steps], ends[rows])) != NONE]
        )

    def places(self, ways: Ways) -> Array:
        """For each step, the position of its link in `absent`, or NONE."""
        return find(self._keys, link_key(ways.near, ways.address, ways.gap))

    def are_unsought(self, ways: Ways) -> Array:
        return np.asarray(find(self._unsought, link_key(ways.near, ways.address, ways.gap)) != NONE)


def _other_sides(side: Side, rows: Array) -> Array:
    """Of the diamonds that begin with one of these links: the key of the first two routers, in
    order, above the last."""
    index, router, links = side.index, side.map.possible_routers, side.index.links.take(rows)
    if not len(index.forks.key):
        return np.zeros((2, 0), np.int64)
    arcs = arcs_between(index, links.near, links.far, links.gap)
    keys = index.forks.key[np.isin(index.forks.arc, arcs)]
    first = index.arcs.key[ix.high(keys)]
    first = ix.pair_key(router[near_of(first)], router[far_of(first)])
    return np.unique([first, router[ix.low(keys)]], axis=1)


def _balanced_with(side: Side, rows: Array) -> Array:
    """The sorted keys (node, next node) that flows toward one tree took beside these links, or
    beside those just before them. A fork further back lies on too many other ways."""
    index, steps, links = side.index, side.index.steps, side.index.links.take(rows)
    if not (len(rows) and len(steps.key)):
        return np.zeros(0, np.int64)
    arcs = np.setdiff1d(arcs_between(index, links.near, links.far, links.gap), NONE)
    starts = distinct(steps.key[np.isin(steps.arc, arcs)])  # keys (tree, node)
    _, own = rows_under(steps.key, distinct(ix.high(starts)))
    own = own[(steps.arc[own] != NONE) & ~np.isin(steps.arc[own], arcs)]
    tails, keys = steps.key[own], index.arcs.key[steps.arc[own]]
    leads_in = find(starts, ix.pair_key(ix.high(tails), far_of(keys))) != NONE
    others = keys[np.isin(tails, starts) | (np.isin(tails, tails[leads_in]) & ~leads_in)]
    return distinct(ix.pair_key(near_of(others), far_of(others)))


def _sprayed_from(side: Side) -> Array:
    """The nodes before an interface that answered often in this round and never in the other,
    behind a per-packet balancer. No link is proved there, so none can be shown absent."""
    links = side.index.links
    is_gone = side.answers & ~side.answers_other & (side.index.addresses.replies[:] >= ENOUGH_PAIRS)
    return distinct(side.node[links.near[(links.doubt == ix.PER_PACKET) & is_gone[links.far]]])


def _lacking(side: Side) -> Array:
    """One row for each link that the other map does not have with the same gap, in order of key."""
    links, there = side.index.links, side.other
    rows = np.flatnonzero((links.doubt == 0) & side.lasted)
    keys = link_key(side.node[links.near[rows]], links.far[rows], links.gap[rows])
    is_kept = np.zeros(len(rows), bool)
    for gap in distinct(links.gap[rows]).tolist():
        own, theirs = links.gap[rows] == gap, there.lasted & (there.index.links.gap == gap)
        is_kept[own] = np.isin(side.links[rows[own]], there.links[theirs])
    ends = ix.high(side.links[rows]), ix.low(side.links[rows]), links.gap[rows]
    is_kept[~is_kept] = list(map(there.joins, *(column[~is_kept].tolist() for column in ends)))
    # The interface by which a path entered the near router makes no other link.
    is_lacking = ~np.isin(keys, keys[is_kept])
    return np.asarray(rows[is_lacking][first_rows(keys[is_lacking])])


def _differ_by_silence(side: Side, rows: Array) -> Array:
    """Whether each link is at a router that the other map has as a silence, or across a silence
    that it has as a router. That router may just have stopped answering, or begun to."""
    links, there = side.index.links, side.other
    first, second, spanned = _by_own_routers(side)
    is_bridged = np.isin(spanned, hashed(there.links, there.index.links.gap))
    is_bridge = np.isin(hashed(side.links[rows], links.gap[rows]), _by_own_routers(there)[2])
    bridged = side.links[np.append(first[is_bridged], second[is_bridged])]
    return is_bridge | np.isin(side.links[rows], bridged)


def _by_own_routers(side: Side) -> tuple[Array, Array, Array]:
    """Each link into an interface that only this side met, one out of it, and a hash of the one
    link that they would make if it were silent."""
    links = side.index.links
    into = np.flatnonzero(~side.answers_other[links.far])
    owners, second = rows_at(np.asarray(links.near), links.far[into])
    first = into[owners]
    ends = ix.pair_key(ix.high(side.links[first]), ix.low(side.links[second]))
    return first, second, hashed(ends, links.gap[first] + links.gap[second] + 1)


def _steps(side: Side, rows: Array) -> tuple[Array, Array, Array]:
    """Each two replies in succession to the flows of these, and the key of the link between."""
    replies = side.index.replies
    pairs = distinct(replies.key[rows if len(replies.flow) else rows[:0]] >> 16) << 16
    _, rows = spans(search(replies.key, pairs), search(replies.key, pairs + (1 << 16)))
    near, far, gap, *_ = flow_steps(replies, rows)
    return near, far, link_key(side.node[replies.address[near]], replies.address[far], gap)


def _proofs(side: Side, keys: Array, moved: Array) -> Array:
    """For each link, the position in `moved` of a reply from either end to a flow across it."""
    near, far, crossed = _steps(side, moved)
    order, proofs = moved.argsort(), np.full(len(keys) + 1, NONE)
    for end in near, far:
        found = find(moved[order], end)
        proofs[find(keys, crossed[found != NONE])] = order[found[found != NONE]]
    return proofs[:-1]


def _would_have_shown(
    both: Alignment, side: Side, keys: Array, is_dead: Array
) -> tuple[Array, Array]:
    """For each link, whether the other round traced many of the pairs that met it, or found another
    last hop for one, and no longer its far end. Then those pairs' keys in the new map."""
    replies, (near, far, gap) = side.index.replies, link_of(keys)
    rows = np.flatnonzero(np.isin(np.arange(len(side.router)), far)[replies.address])
    rows = rows[first_rows(hashed(replies.address[rows], replies.key[rows] >> 16))]
    rows = rows[replies.address[rows].argsort(kind="stable")]
    senders = replies.address[rows]
    rows = rows[np.arange(len(rows)) - senders.searchsorted(senders) < MOST_WITNESSES]
    # A far end that still answers has other links, so the pair must have come by this one.
    dead, heard = rows_at(replies.address[rows], np.where(is_dead, far, NONE))
    _, ends, crossed = _steps(side, rows[side.answers_other[replies.address[rows]]])
    links, rows = np.append(dead, find(keys, crossed)), np.append(rows[heard], ends)
    kept = first_rows(hashed(links, replies.key[rows] >> 16))
    links, rows = links[kept[links[kept] != NONE]], rows[kept[links[kept] != NONE]]

    ours = ix.high(replies.key[rows])
    vantages, theirs = side.other_vantages(replies.vantage(rows)), side.other_prefixes(ours)
    is_known = (vantages != NONE) & (theirs != NONE)
    shared = np.flatnonzero(is_known)
    for some in map(shared.__getitem__, chunks(len(shared))):
        is_known[some] = is_complete(walk(side.other.index, vantages[some], theirs[some]))
    links, ids = links[is_known], [ours[is_known], theirs[is_known]]
    # Parallel links share out the flows between two routers, and are judged together.
    bundle = np.unique(link_key(near, side.node[far], gap), return_inverse=True)[1]
    is_told = np.bincount(bundle[links], minlength=len(keys))[bundle] >= ENOUGH_PAIRS
    has_moved = have_moved(both, *(ids if side is both.old else ids[::-1]))
    is_told[links[has_moved & is_dead[links]]] = True
    pairs = (theirs, vantages) if side is both.old else (ours, replies.vantage(rows))
    return is_told, ix.pair_key(*pairs)[is_known]
