"""Links that seem parallel, though they served other prefixes or other times of the round."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.branching.steps import tree_ranges
from hopfleet.core.arrays import (
    Array,
    among,
    distinct,
    find,
    hashed,
    in_threads,
    neighbours,
    to_numpy,
)
from hopfleet.core.findings import RECHECK
from hopfleet.core.probes import Outcome
from hopfleet.evidence.sightings import Answers
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under


def changed_answers(hops: pa.Table, heard: Answers) -> Array:
    """The keys (address, other address) that answered one probe, which a check has repeated."""
    probe = hashed(heard.flow, heard.hop)
    repeated = distinct(probe[to_numpy(pc.equal(hops["step"], RECHECK).fill_null(False))])
    rows = np.flatnonzero(among(probe, repeated) & (heard.responder >= 0))
    number = find(repeated, probe[rows])
    _, *changes = neighbours(distinct(ix.pair_key(number, heard.responder[rows])))
    return distinct(ix.pair_key(*changes))


def redealt(index: ix.Index, changes: Array) -> Array:
    """The addresses of each bundle in which a flow has changed links. A balancer deals its flows
    anew when a link comes or goes, and nothing tells which, or for how long."""
    node, links = index.nodes.node, index.links
    old, new = ix.high(changes), ix.low(changes)
    is_steady = ~np.isin(old, links.far[links.doubt == ix.PER_PACKET])
    moved = np.append(*(each[is_steady & (node[old] == node[new])] for each in (old, new)))
    arc, far = ix.high(index.bundles.key), ix.low(index.bundles.key)
    return np.compress(np.isin(arc, arc[np.isin(far, moved)]), far)


def newcomers(index: ix.Index, outdated: pa.Table) -> Array:
    """The addresses that only second traces have met. Their links may have come with a change,
    after other trees were finished."""
    is_retraced = np.zeros(len(index.prefixes.key), bool)
    is_retraced[to_numpy(outdated["prefix"])] = True

    def met_at_first(some: ix.Replies) -> Array:
        is_first = ~is_retraced[ix.high(some.key)] | (some.key & 0xFF == Outcome.LATE)
        return np.compress(is_first, some.address)

    far = ix.low(index.bundles.key)
    return np.setdiff1d(far, index.replies.keys_of(met_at_first)) if len(outdated) else far[:0]


def unbalanced(index: ix.Index) -> Array:
    """The addresses in a bundle that no prefix has met beside another. Routing may choose among
    them by prefix, as between two routers before one loopback."""
    arc, far, key = ix.high(index.bundles.key), ix.low(index.bundles.key), index.responders.key
    links = np.flatnonzero(np.bincount(arc)[arc] > 1)
    links = np.sort(ix.pair_key(far[links], links))
    met = key[: key.searchsorted(len(index.prefixes.key) << 32)]

    def together(some: Array) -> Array:
        owners, rows = rows_under(links, ix.low(some))
        taken = ix.pair_key(ix.high(some[owners]), arc[link := ix.low(links[rows])])
        _, which, counts = np.unique(taken, return_inverse=True, return_counts=True)
        return distinct(link[counts[which] > 1])

    parts = in_threads(together, (met[rows] for rows in tree_ranges(met)[0]))
    found: Array = np.setdiff1d(ix.high(links), far[np.concatenate([*parts])])
    return found


def without_displaced(index: ix.Index, displaced: Array) -> ix.Index:
    """No tree is lent a link into one of these addresses, unless that has answered toward it."""
    if not len(links := np.flatnonzero(np.isin(ix.low(index.bundles.key), displaced))):
        return index
    unused = ix.pair_key(np.full_like(links, len(index.prefixes.tree)), links)
    return replace(index, unused=ix.Unused(np.union1d(index.unused.key, unused)))
