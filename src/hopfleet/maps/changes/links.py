"""Links that only one of two maps has, and whether the other one looked for them."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, spans
from hopfleet.maps.changes.alignment import Alignment, Side, Step
from hopfleet.maps.changes.reroutes import pairs_of, partings
from hopfleet.maps.paths import replies_of
from hopfleet.maps.walk import chunks, walk

WITNESSES = 4  # pairs that saw a link, asked again in the other map
# Flows past a balancer, after which a branch that none of them took is called gone.
ENOUGH_FLOWS = 16


def missing_links(both: Alignment, here: Side, there: Side) -> tuple[Array, Array]:
    """The rows of links that only `here` has: those that `there` looked for, and the rest."""
    links = here.index.links
    rows = np.flatnonzero((links.doubt == 0) & here.lasted)
    rows = _distinct_and_lacking(here, there, rows)
    near, far = ix.high(here.links[rows]), ix.low(here.links[rows])
    joined = map(there.joins, near.tolist(), far.tolist(), links.gap[rows].tolist())
    absent = ~np.array(list(joined), bool)
    rows, near, far = rows[absent], near[absent], far[absent]
    if there.map.manifest.cancelled:  # perhaps before it had looked for balancers' branches
        return rows[:0], rows

    owners, vantages, prefixes = _witnesses(here, rows)
    other_vantages, other_prefixes = (
        here.vantages_in(there, vantages),
        here.prefixes_in(there, prefixes),
    )
    is_shared = (other_vantages != NONE) & (other_prefixes != NONE)
    # An interface that still answers is still reached, whichever router the trace came by.
    asked = is_shared & ~there.saw(far)[owners]
    replies = np.bincount(there.router, there.index.addresses.replies, near.max(initial=0) + 1)
    looked = np.zeros(len(rows), bool)
    for link, ours, theirs in zip(
        owners[asked].tolist(),
        here.paths(vantages[asked], prefixes[asked]),
        there.paths(other_vantages[asked], other_prefixes[asked]),
        strict=True,
    ):
        if ours is None or theirs is None or looked[link]:
            continue
        if near[link] in theirs.routers:
            beyond = int(here.router[links.far[rows[link]]])
            balanced = beyond in theirs.routers or len(both.branches(beyond)) > 1
            looked[link] = not balanced or replies[near[link]] >= ENOUGH_FLOWS
        else:
            was, now = (ours, theirs) if here is both.old else (theirs, ours)
            looked[link] = both.are_apart(was, now)

    # Its ends are still joined, across another number of silent hops.
    asked = is_shared & (find(there.forward, here.links[rows]) != NONE)[owners]
    ids = (other_vantages, other_prefixes) if here is both.old else (vantages, prefixes)
    proven = _displaced_steps(both, here, ids[0][asked], ids[1][asked])
    steps = np.column_stack([near, here.router[links.far[rows]], links.gap[rows]]).tolist()
    looked |= np.array([Step(*step) in proven for step in steps], bool)
    return rows[looked], rows[~looked]


def _distinct_and_lacking(here: Side, there: Side, rows: Array) -> Array:
    """One row for each link that `there` does not have with the same gap."""
    gaps, found = here.index.links.gap[rows], [rows[:0]]
    for gap in distinct(gaps).tolist():
        own, theirs = rows[gaps == gap], there.lasted & (there.index.links.gap == gap)
        own = own[~np.isin(here.links[own], there.links[theirs])]
        found.append(own[first_rows(here.links[own])])
    rows = np.concatenate(found)
    return rows[here.links[rows].argsort(kind="stable")]


def _displaced_steps(both: Alignment, here: Side, vantages: Array, prefixes: Array) -> set[Step]:
    """The steps in `here` where a probe proves that one of these pairs now has another
    silence between the same routers. The pairs are by the new map's ids."""
    found = set()
    for parting in partings(both, pairs_of(both, vantages, prefixes)):
        far = int(both.old.router[parting.before])
        if parting.proof and parting.at != NONE and far == both.new.router[parting.after]:
            found.add(Step(int(both.old.router[parting.at]), far, parting.gaps[here is both.new]))
    return found


def _witnesses(side: Side, rows: Array) -> tuple[Array, Array, Array]:
    """(position in `rows`, vantage, prefix) of a few pairs that saw each link."""
    index = side.index
    replies, far = index.replies, index.links.far[rows]
    wanted = np.zeros(len(side.router), bool)
    wanted[far] = True
    seen = np.flatnonzero(wanted[replies.address])
    seen = seen[replies.address[seen].argsort(kind="stable")]
    start = replies.address[seen].searchsorted(far)
    sizes = replies.address[seen].searchsorted(far, "right") - start
    counts = np.minimum(sizes, WITNESSES)
    owners, nth = spans(np.zeros_like(counts), counts)
    picked = seen[start[owners] + nth * sizes[owners] // counts[owners]]
    vantages, prefixes = replies.vantage(picked), ix.high(replies.key[picked])

    # The far end may have several routers before it: the pair must have passed this one.
    near = side.router[index.links.near[rows[owners]]]
    passed = np.zeros(len(owners), bool)
    pairs, own = replies_of(replies, vantages, prefixes)
    passed[pairs[side.router[replies.address[own]] == near[pairs]]] = True
    for chunk in chunks(len(owners)):
        cells = walk(index, vantages[chunk], prefixes[chunk])
        pairs, columns = np.nonzero(cells >= 0)
        passed[chunk][pairs[side.router[cells[pairs, columns]] == near[chunk][pairs]]] = True
    return owners[passed], vantages[passed], prefixes[passed]
