"""Replies that say nothing of the way to a target, though they were drawn by probes toward it."""

from dataclasses import replace

import numpy as np

from hopfleet.builder.branching.steps import last_hops
from hopfleet.builder.spines import with_further, with_onward
from hopfleet.core.arrays import NONE, Array, among, distinct, find
from hopfleet.core.findings import Ending
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at, rows_under
from hopfleet.maps.inference.walk import chunks, walk


def withdraw_replies_past_targets(index: ix.Index, looks: Array) -> ix.Index:
    """A target that answers may be a router, and the prefix's other addresses then lead on past
    the end of its path. Their replies from there are no sign that the path is cut short.
    `looks` is from `OwnResults.past_targets`."""
    prefixes, replies, refusals = index.prefixes, index.replies, index.refusals
    tree = np.where(prefixes.ending == Ending.REACHED, prefixes.tree, NONE)
    if not len(past := _past_targets(index, tree, *looks[:, tree[looks[0]] != NONE])):
        return index
    is_past = find(past, ix.pair_key(tree[ix.high(refusals.key)], refusals.address)) != NONE
    kept = refusals.is_listed | ~is_past
    return replace(
        _without_steps_into(index, past),
        replies=replies.drop(_replies_of(replies, tree, past)),
        refusals=ix.Refusals(*(column[kept] for column in vars(refusals).values())),
    )


def _past_targets(index: ix.Index, tree: Array, prefix: Array, near: Array, far: Array) -> Array:
    """The keys (tree, address) beyond the ends of those trees in which a flow went on from one."""
    router, links = index.addresses.router, index.links.take(index.links.were_travelled())
    onward, ends = distinct(ix.pair_key(router[links.near], links.far)), last_hops(index)
    near, far = (ix.pair_key(tree[prefix], each) for each in (near, far))
    met = far[np.isin(_routers(index, near), _routers(index, ends))]
    ends = ends[np.isin(ix.high(ends), ix.high(met))]
    met = np.intersect1d(_past_ends(index, onward, ends), met)
    ends = ends[np.isin(ix.high(ends), ix.high(met))]
    past = _past_ends(index, onward, np.append(ends, _beside(index, tree, ends)))
    # Flows that come by another last hop end at another address of the target's router.
    is_final = ~np.isin(far, near) & ~np.isin(router[ix.low(far)], ix.high(onward))
    is_final &= np.isin(prefix, prefix[np.isin(far, met)])
    past = np.union1d(past, np.setdiff1d(far[is_final], _last_hops(index.prefixes)))
    # Behind branches of two lengths, the last hop itself follows a router `_beside` it.
    return np.setdiff1d(past, np.setdiff1d(near[np.isin(far, met)], met))


def _last_hops(prefixes: ix.Prefixes) -> Array:
    """The keys (tree, address) of those that the census found."""
    ended = (prefixes.tree != NONE) & (prefixes.last_hop != NONE)
    return np.compress(ended, ix.pair_key(prefixes.tree, prefixes.last_hop))


def _routers(index: ix.Index, keys: Array) -> Array:
    return ix.pair_key(ix.high(keys), index.addresses.router[ix.low(keys)])


def _without_steps_into(index: ix.Index, past: Array) -> ix.Index:
    """A walk that comes by another last hop than its tree's goes on, into the target's router."""
    steps = index.onward
    is_cut = (steps.far != NONE) & among(ix.pair_key(ix.high(steps.key), steps.far), past)
    far, gap = np.where(is_cut, NONE, steps.far), np.where(is_cut, 0, steps.gap)
    kept = ~among(steps.key, past)
    joins, ways = index.crossings, index.approaches
    ends = [past[:0]]
    rows = np.flatnonzero(np.isin(joins.address, ix.low(past)))
    while len(rows):  # a vantage may have joined its tree only there
        is_past = np.isin(ix.pair_key(ix.high(joins.key[rows]), joins.address[rows]), past)
        rows = rows[is_past & (joins.approach[rows] != NONE)]
        rows = rows[ways.near[joins.approach[rows]] != NONE]
        way = joins.approach[rows]
        joins.address[rows], joins.approach[rows] = ways.near[way], ways.previous[way]
        joins.hop[rows] -= 1 + ways.gap[way]
        ends.append(ix.pair_key(ix.high(joins.key[rows]), ways.near[way]))
    new = np.setdiff1d(np.concatenate(ends), past)
    new = new[find(steps.key, new) == NONE]
    index = with_onward(index, steps.key[kept], far[kept], gap[kept])
    return with_further(index, new, np.full(len(new), NONE), np.zeros(len(new), int))


def _replies_of(replies: ix.Replies, tree: Array, keys: Array) -> Array:
    """The rows of some sorted keys (tree, address)."""
    met = replies.sent_by(ix.low(keys))
    own = ix.pair_key(tree[ix.high(replies.key[met])], replies.address[met])
    rows: Array = met[find(keys, own) != NONE]
    return rows


def _beside(index: ix.Index, tree: Array, ends: Array) -> Array:
    """The keys (tree, address) that some pair met at the hop of one of these ends. A target's
    router may have several ways in."""
    replies = index.replies
    _, rows = rows_at(replies.key, distinct(replies.key[_replies_of(replies, tree, ends)]))
    return distinct(ix.pair_key(tree[ix.high(replies.key[rows])], replies.address[rows]))


def _past_ends(index: ix.Index, onward: Array, ends: Array) -> Array:
    """The keys (tree, address) of what follows the ends, up to the first router of another tree.
    `onward` has the links' keys (router, far end)."""
    router, steps, prefixes = index.addresses.router, index.onward, index.prefixes
    # Not every end of a tree: a walk that came by a shorter branch may have gone past its target.
    passed = np.append(steps.key[steps.far != NONE], _last_hops(prefixes))
    planned = distinct(_routers(index, passed))
    is_on_paths = np.zeros(len(router), bool)
    is_on_paths[ix.low(planned)] = is_on_paths[router[ix.low(index.approaches.key)]] = True
    past = ends[:0]
    while len(ends):
        owners, rows = rows_under(onward, router[ix.low(ends)])
        trees, fars = ix.high(ends[owners]), ix.low(onward[rows])
        is_new = find(planned, ix.pair_key(trees, router[fars])) == NONE
        after = np.setdiff1d(ix.pair_key(trees, fars)[is_new], past)
        after = after[~_leads_back(index, onward, planned, after)]
        past, ends = np.union1d(past, after), after[~is_on_paths[router[ix.low(after)]]]
    return past


def _leads_back(index: ix.Index, onward: Array, planned: Array, keys: Array) -> Array:
    """For keys (tree, address): whether a link leads on to a router of that tree. The address may
    then lie before the end, and be that of a router which answers from it both ways."""
    router = index.addresses.router
    owners, rows = rows_under(onward, router[ix.low(keys)])
    is_on = find(planned, ix.pair_key(ix.high(keys[owners]), router[ix.low(onward[rows])])) != NONE
    return np.bincount(owners[is_on], minlength=len(keys)) > 0


def withdraw_proxied_arrivals(index: ix.Index) -> ix.Index:
    """A box on the way may answer every SYN in the target's name. Where the census got no answer,
    another vantage's counts only if its path comes as far as the prefix's last hop."""
    key, prefixes, node = index.arrivals.key, index.prefixes, index.nodes.node
    odd = key[prefixes.ending[ix.high(key)] != Ending.REACHED]
    odd = odd[prefixes.last_hop[ix.high(odd)] != NONE]
    is_short = np.zeros(len(odd), bool)
    for chunk in chunks(len(odd)):
        cells = walk(index, ix.low(odd[chunk]), ix.high(odd[chunk]))
        last_hop = node[prefixes.last_hop[ix.high(odd[chunk])], None]
        is_short[chunk] = ~((cells >= 0) & (node[cells.clip(0)] == last_hop)).any(axis=1)
    return replace(index, arrivals=ix.Arrivals(np.setdiff1d(key, odd[is_short])))
