"""An AS's neighbours, the links to and from each, and the paths across those."""

import numpy as np

from hopfleet.core.arrays import NONE, Array
from hopfleet.mapfile import index as ix
from hopfleet.maps.answers import AsNeighbour, AutonomousSystem, Border, BorderLink
from hopfleet.maps.queries.drains.loads import count_loads
from hopfleet.maps.queries.drains.naming import Names
from hopfleet.maps.queries.drains.subjects import Part
from hopfleet.maps.reader import Map


def autonomous_system(
    map_: Map, asn: int, limit: int = 100, offset: int = 0, exact: bool = False
) -> AutonomousSystem:
    """One page of its neighbours, each with `limit` links at most in either direction."""
    index, names, own = map_.index, Names(map_), map_.operated_by(asn)
    near, far = map_.owners[index.links.near], map_.owners[index.links.far]
    is_border, other = (near == asn) != (far == asn), np.where(near == asn, far, near)
    crossing, rows = (
        np.flatnonzero(is_border),
        map_.physical_links(is_border & (index.links.doubt == 0)),
    )
    others = np.unique(other[rows])
    # A side is twice a neighbour's position, and one more for the links from it.
    sides = np.where(np.isin(other, others), 2 * others.searchsorted(other) + (far == asn), NONE)

    # The groups are the sides, the neighbours, the listed links and the AS itself.
    first_link, side = 3 * len(others), sides[crossing]
    groups = np.full((3, len(crossing) + 1), NONE)
    groups[:2, :-1] = side, np.where(side == NONE, NONE, 2 * len(others) + side // 2)
    groups[2, [*crossing.searchsorted(rows), -1]] = first_link + np.arange(len(rows) + 1)
    parts = [*names.parts(crossing), Part(names.with_reply_sources(own))]
    behind = _behind(index, own)
    pairs, exact, unknown = count_loads(index, len(map_.vantages), parts, groups, exact, behind)

    def border(side: int) -> Border:
        found = np.flatnonzero(sides[rows] == side)
        shown = found[np.argsort(-pairs[first_link + found], kind="stable")[:limit]]
        links = map(BorderLink, map_.links(rows[shown]), pairs[first_link + shown].tolist())
        return Border(int(pairs[side]), len(found), list(links))

    either = pairs[2 * len(others) : first_link]
    neighbours = [
        AsNeighbour(int(others[n]) or None, int(either[n]), border(2 * n), border(2 * n + 1))
        for n in np.argsort(-either, kind="stable")[offset : offset + limit].tolist()
    ]
    return AutonomousSystem(
        asn,
        routers=len(np.unique(index.addresses.router[own])),
        prefixes=int((map_.origins == asn).sum()),
        pairs=int(pairs[-1]),
        share=float(pairs[-1] / (len(map_.vantages) * map_.manifest.targets)),
        exact=exact,
        neighbour_count=len(others),
        neighbours=neighbours,
        pairs_unknown=unknown,
        **map_.source,
    )


def _behind(index: ix.Index, addresses: Array) -> Array:
    """By prefix: whether one of these answered toward it, its tree or that one's base."""
    keys, prefixes = index.responders.key, index.prefixes
    has_met = np.zeros(len(prefixes.key) + 2, bool)  # the last is for NONE
    has_met[ix.high(keys[np.isin(ix.low(keys), addresses)])] = True
    return np.asarray(has_met[:-2] | has_met[prefixes.tree] | has_met[prefixes.base[prefixes.tree]])
