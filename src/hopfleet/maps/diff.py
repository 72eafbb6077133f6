"""What changed between two maps.

Two rounds rarely probe the same flows, so a difference counts only where a balancer, an alias or a
gap in the probing cannot explain it.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from hopfleet.maps.answers import Diff, LinkChanges, Move, Reroute
from hopfleet.maps.arrays import NONE, Array
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.links import missing_links
from hopfleet.maps.changes.reroutes import Parting, contradiction, partings
from hopfleet.maps.changes.scope import Only, Scope
from hopfleet.maps.labels import is_traced
from hopfleet.maps.reader import Map

EVERYTHING = Only()


def diff(old: Map, new: Map, limit: int = 100, offset: int = 0, only: Only = EVERYTHING) -> Diff:
    """Each list has `limit` entries at most, from `offset` on."""
    both, page = Alignment(old, new), slice(offset, offset + limit)
    scope = Scope(both, only)
    gone, not_looked_at = missing_links(both, both.old, both.new)
    appeared, first_seen = missing_links(both, both.new, both.old)

    counterparts = new.exact(old.index.prefixes.key)
    common = np.flatnonzero((counterparts != NONE) & scope.old_targets)
    common = common[scope.new_targets[counterparts[common]]]
    was = is_traced(old.index.prefixes.ending[common])
    now = is_traced(new.index.prefixes.ending[counterparts[common]])
    moved = _moved(both, common[was & now], counterparts[common[was & now]])
    before = old.index.prefixes.last_hop[moved]
    after = new.index.prefixes.last_hop[counterparts[moved]]
    moves = scope.moves(counterparts[moved], both.old.router[before], both.new.router[after])
    shown = moves[page]
    ends = old.interfaces(before[shown]), new.interfaces(after[shown])

    parted = partings(both, scope.pairs)
    proven = _by_place(both, (parting for parting in parted if parting.proof))
    unconfirmed = _by_place(both, (parting for parting in parted if not parting.proof))

    def changes(side: Side, rows: Array) -> LinkChanges:
        rows = scope.links(side, rows)
        return LinkChanges(len(rows), side.map.links(rows[page]))

    return Diff(
        old=old.manifest.version,
        new=new.manifest.version,
        appeared=changes(both.new, appeared),
        first_seen=changes(both.new, first_seen),
        gone=changes(both.old, gone),
        not_looked_at=changes(both.old, not_looked_at),
        moved_count=len(moves),
        moved=list(map(Move, old.prefix_texts(moved[shown]), *ends)),
        targets_added=int(scope.new_targets.sum()) - len(common),
        targets_removed=int(scope.old_targets.sum()) - len(common),
        newly_unfinished=int((was & ~now).sum()),
        newly_traced=int((~was & now).sum()),
        pairs_compared=len(scope.pairs),
        pairs_rerouted=sum(map(len, proven)),
        reroute_count=len(proven),
        reroutes=[_reroute(both, group) for group in proven[page]],
        pairs_unconfirmed=sum(map(len, unconfirmed)),
        unconfirmed_count=len(unconfirmed),
        unconfirmed=[_reroute(both, group) for group in unconfirmed[page]],
    )


def _moved(both: Alignment, old_ids: Array, new_ids: Array) -> Array:
    """The old ids of the prefixes whose last router is another one."""
    old, new = both.old.index.prefixes, both.new.index.prefixes
    named = _names_router(both.old, old_ids) & _names_router(both.new, new_ids)
    old_ids, new_ids = old_ids[named], new_ids[named]
    was, now = both.old.router[old.last_hop[old_ids]], both.new.router[new.last_hop[new_ids]]
    rows = np.flatnonzero(was != now)
    # Two vantages may meet one router on different interfaces, so compare from the same vantage.
    vantages = both.old.vantages_in(both.new, old.vantage[old_ids[rows]])
    has_left = vantages == NONE
    vantages = np.where(has_left, new.vantage[new_ids[rows]], vantages)
    successors = both.new.vantages_in(both.old, new.vantage[new_ids[rows]])
    successors = np.where(successors == NONE, old.vantage[old_ids[rows]], successors)
    paths = both.new.paths(vantages, new_ids[rows]), both.old.paths(successors, old_ids[rows])
    moved = []
    for before, after, gone, later, earlier in zip(
        was[rows].tolist(), now[rows].tolist(), has_left.tolist(), *paths, strict=True
    ):
        if later and not gone:
            is_same = both.alike(before, later.routers[-1])
        else:
            is_same = bool(earlier and both.alike(earlier.routers[-1], after))
        moved.append(not (is_same or both.alike(before, after)))
    # Before a silent last router, another vantage's flow may end at another branch.
    is_other = (vantages != new.vantage[new_ids[rows]]).tolist()
    branches = zip(
        was[rows].tolist(), is_other, both.new.listed(vantages, new_ids[rows]), strict=True
    )
    is_branch = [other and before in listed for before, other, listed in branches]
    ids: Array = old_ids[rows[np.array(moved, bool) & ~np.array(is_branch, bool)]]
    return ids


def _names_router(side: Side, prefixes: Array) -> Array:
    """Some routers answer from the probe's target, and refuse from an address of their own."""
    table = side.index.prefixes
    last_hops = table.last_hop[prefixes]
    named: Array = last_hops != NONE
    named[named] = side.index.addresses.address[last_hops[named]] != table.address[prefixes[named]]
    return named


def _by_place(both: Alignment, parted: Iterable[Parting]) -> list[list[Parting]]:
    """Grouped by the routers at which the paths part, the largest group first."""
    groups = defaultdict(list)
    for parting in parted:
        routers = both.old.router[parting.before], both.new.router[parting.after]
        groups[routers, parting.gaps].append(parting)
    return sorted(groups.values(), key=len, reverse=True)


def _reroute(both: Alignment, group: list[Parting]) -> Reroute:
    pair, at, before, after, gaps, proof = group[0]
    old, new = both.old.map, both.new.map
    return Reroute(
        at=None if at == NONE else old.interfaces(np.array([at]))[0],
        before=old.interfaces(np.array([before]))[0],
        after=new.interfaces(np.array([after]))[0],
        pairs=len(group),
        vantage=new.vantages[pair.vantage].name,
        prefix=new.prefix_texts(np.array([pair.prefix]))[0],
        proof=contradiction(both, proof) if proof else None,
        gap_before=gaps[0],
        gap_after=gaps[1],
    )
