"""What changed between two maps.

Two rounds rarely probe the same flows, so a difference counts only where a balancer, an alias or a
gap in the probing cannot explain it.
"""

from collections import Counter

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.alignment import Alignment, Side
from hopfleet.maps.answers import Diff, LinkChanges, Move, Reroute
from hopfleet.maps.arrays import NONE, Array, find, first_rows, spans
from hopfleet.maps.labels import is_traced
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import chunks, walk

PAIRS_COMPARED = 20_000
WITNESSES = 4  # pairs that saw a link, asked again in the other map
# Flows past a balancer, after which a branch that none of them took is called gone.
ENOUGH_FLOWS = 16


def diff(old: Map, new: Map, limit: int = 100) -> Diff:
    both = Alignment(old, new)
    gone, not_looked_at = _missing_links(both, both.old, both.new)
    appeared, first_seen = _missing_links(both, both.new, both.old)

    counterparts = new.exact(old.index.prefixes.key)
    common = np.flatnonzero(counterparts != NONE)
    was = is_traced(old.index.prefixes.ending[common])
    now = is_traced(new.index.prefixes.ending[counterparts[common]])
    traced = common[was & now]
    moved = _moved(both, traced, counterparts[traced])
    compared, rerouted, reroutes = _reroutes(both, traced, limit)

    def changes(map_: Map, rows: Array) -> LinkChanges:
        return LinkChanges(len(rows), map_.links(rows[:limit]))

    shown = moved[:limit]
    before = old.interfaces(old.index.prefixes.last_hop[shown])
    after = new.interfaces(new.index.prefixes.last_hop[counterparts[shown]])
    return Diff(
        old=old.manifest.version,
        new=new.manifest.version,
        appeared=changes(new, appeared),
        first_seen=changes(new, first_seen),
        gone=changes(old, gone),
        not_looked_at=changes(old, not_looked_at),
        moved_count=len(moved),
        moved=list(map(Move, old.prefix_texts(shown), before, after)),
        targets_added=new.manifest.targets - len(common),
        targets_removed=old.manifest.targets - len(common),
        newly_unfinished=int((was & ~now).sum()),
        newly_traced=int((~was & now).sum()),
        pairs_compared=compared,
        pairs_rerouted=rerouted,
        reroutes=reroutes,
    )


def _missing_links(both: Alignment, here: Side, there: Side) -> tuple[Array, Array]:
    """The rows of links that only `here` has: those that `there` looked for, and the rest."""
    links = here.index.links
    rows = np.flatnonzero((links.doubt == 0) & (find(there.forward, here.links) == NONE))
    rows = rows[first_rows(here.links[rows])]
    near, far = ix.high(here.links[rows]), ix.low(here.links[rows])
    absent = ~np.array(list(map(there.joins, near.tolist(), far.tolist())), bool)
    rows, near, far = rows[absent], near[absent], far[absent]
    if there.map.manifest.cancelled:  # perhaps before it had looked for balancers' branches
        return rows[:0], rows

    owners, vantages, prefixes = _witnesses(here, rows)
    other_vantages, other_prefixes = (
        here.vantages_in(there, vantages),
        here.prefixes_in(there, prefixes),
    )
    # An interface that still answers is still reached, whichever router the trace came by.
    asked = (other_vantages != NONE) & (other_prefixes != NONE) & ~there.saw(far)[owners]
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
            looked[link] = both.parting(was, now) is not None
    return rows[looked], rows[~looked]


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


def _moved(both: Alignment, old_ids: Array, new_ids: Array) -> Array:
    """The old ids of the prefixes whose last router is another one."""
    old, new = both.old.index.prefixes, both.new.index.prefixes
    named = (old.last_hop[old_ids] != NONE) & (new.last_hop[new_ids] != NONE)
    old_ids, new_ids = old_ids[named], new_ids[named]
    was, now = both.old.router[old.last_hop[old_ids]], both.new.router[new.last_hop[new_ids]]
    rows = np.flatnonzero(was != now)
    # Two vantages may meet one router on different interfaces, so compare from the same vantage.
    vantages = both.old.vantages_in(both.new, old.vantage[old_ids[rows]])
    vantages = np.where(vantages == NONE, new.vantage[new_ids[rows]], vantages)
    paths = both.new.paths(vantages, new_ids[rows])
    moved = [
        not (both.alike(before, after) or (path and both.alike(before, path.routers[-1])))
        for before, after, path in zip(was[rows].tolist(), now[rows].tolist(), paths, strict=True)
    ]
    ids: Array = old_ids[rows[np.array(moved, bool)]]
    return ids


def _reroutes(both: Alignment, traced: Array, limit: int) -> tuple[int, int, list[Reroute]]:
    """Compare the paths of random pairs, and group the changed ones by where they part."""
    old, new = both.old, both.new
    total = len(old.map.vantages) * len(traced)
    drawn = np.random.default_rng(0).choice(total, min(total, PAIRS_COMPARED), replace=False)
    places, vantages = np.divmod(np.sort(drawn), len(old.map.vantages))
    kept = old.vantages_in(new, vantages) != NONE
    vantages, prefixes = vantages[kept], traced[places[kept]]
    later = new.paths(old.vantages_in(new, vantages), old.prefixes_in(new, prefixes))
    compared, counts, examples = 0, Counter[tuple[int, int]](), {}
    for pair, (was, now) in enumerate(zip(old.paths(vantages, prefixes), later, strict=True)):
        if was is None or now is None:
            continue
        compared += 1
        if was.routers != now.routers and (parting := both.parting(was, now)):
            i, j = parting
            key = was.routers[i], now.routers[j]
            counts[key] += 1
            examples[key] = pair, was.addresses[max(i - 1, 0) : i + 1], now.addresses[j]
    reroutes = []
    for key, count in counts.most_common(limit):
        pair, left, taken = examples[key]
        *at, before = old.map.interfaces(np.array(left))
        (after,) = new.map.interfaces(np.array([taken]))
        vantage = old.map.vantages[vantages[pair]].name
        (prefix,) = old.map.prefix_texts(prefixes[pair : pair + 1])
        reroutes.append(Reroute(at[0] if at else None, before, after, count, vantage, prefix))
    return compared, counts.total(), reroutes
