"""What a drain would touch: the vantages and prefixes with a branch across a router or a link."""

import numpy as np
from msgspec.structs import asdict

from hopfleet.core.errors import InputError
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Share, Traffic, Users, WayRound
from hopfleet.maps.arrays import Array
from hopfleet.maps.drains.subjects import ANY, REVERSE, SEEN_ROUND, SOLE, Part, Subject
from hopfleet.maps.drains.usage import Counts, count
from hopfleet.maps.listing import matching_names, matching_prefixes
from hopfleet.maps.reader import Map
from hopfleet.maps.wires import Wires


def through_router(
    map_: Map, name_or_address: str, limit: int = 100, exact: bool = False
) -> Traffic:
    return listed(map_, name_or_address, count_router(map_, name_or_address, exact), limit)


def through_link(map_: Map, near: str, far: str, limit: int = 100, exact: bool = False) -> Traffic:
    """Both directions between `near`'s router and `far`, which is one interface, or a router's
    name for all of its."""
    return listed(map_, f"{near} <> {far}", count_link(map_, near, far, exact), limit)


def count_router(map_: Map, name_or_address: str, exact: bool = False) -> Counts:
    return count(
        map_.index,
        len(map_.vantages),
        Subject(map_.index, [Part(_router(map_, name_or_address))]),
        exact,
    )


def count_link(map_: Map, near: str, far: str, exact: bool = False) -> Counts:
    links, before = map_.index.links, _router(map_, near)
    if any(router.name == far for router in map_.inventory):
        after = _router(map_, far)
    else:
        after = np.array([map_.address_id(far)])
    index = map_.index
    wires = Wires(index, np.arange(len(links.far)), index.addresses.router)
    back = wires.back(before, after)
    if not ((np.isin(links.near, before) & np.isin(links.far, after)).any() or len(back)):
        raise InputError(f"map {map_.manifest.version} has no link between {near} and {far}")
    senders = np.flatnonzero(np.isin(wires.router, wires.router[links.near[back]]))
    parts = Part(after, before), Part(links.far[back], senders, is_back=True)
    return count(index, len(map_.vantages), Subject(index, parts), exact)


def users(map_: Map, addresses: Array) -> tuple[Array, Array]:
    """The vantages and the prefixes of the pairs that cross any of the chosen addresses."""
    counts = count(
        map_.index,
        len(map_.vantages),
        Subject(map_.index, [Part(np.flatnonzero(addresses))]),
        exact=False,
    )
    return np.flatnonzero(counts.by_vantage[ANY]), np.flatnonzero(counts.by_prefix[ANY])


def listed(
    map_: Map, subject: str, counts: Counts, limit: int = 100, offset: int = 0, match: str = ""
) -> Traffic:
    """One page of each list. `match` filters the lists and their counts, but not the pairs."""
    names = [vantage.name for vantage in map_.vantages]
    matching = matching_names(names, match), matching_prefixes(map_, match)

    def part(by_vantage: Array, by_prefix: Array) -> Users:
        total, page = len(by_vantage) * len(by_prefix), slice(offset, offset + limit)
        return users_of(map_, by_vantage, by_prefix, total, page, matching)

    tables = counts.by_vantage, counts.by_prefix
    some, sole, unsearched, seen = map(part, *(each[:REVERSE] for each in tables))
    inferred = part(
        *(each[ANY] - np.minimum(each[SOLE] + each[SEEN_ROUND], each[ANY]) for each in tables)
    )
    way_round = WayRound(seen, inferred, unsearched)
    return Traffic(
        **asdict(some),
        subject=subject,
        exact=counts.exact,
        sole=sole,
        way_round=way_round,
        reverse=int(counts.by_vantage[REVERSE].sum()),
    )


def users_of(
    map_: Map,
    by_vantage: Array,
    by_prefix: Array,
    total: int,
    page: slice,
    matching: tuple[Array | bool, Array | bool] = (True, True),
) -> Users:
    """From the counts of some pairs, among `total`."""
    vantages, prefixes = map(_busiest, (by_vantage, by_prefix), matching)
    shown = prefixes[page]
    return Users(
        pairs=int(by_vantage.sum()),
        share=float(by_vantage.sum() / max(total, 1)),
        vantage_count=len(vantages),
        prefix_count=len(prefixes),
        vantages=[Share(map_.vantages[v].name, int(by_vantage[v])) for v in vantages[page]],
        prefixes=list(map(Share, map_.prefix_texts(shown), by_prefix[shown].tolist())),
    )


def _router(map_: Map, name_or_address: str) -> Array:
    """Its interfaces, and the other faces of those: a tree holds one face for all vantages."""
    own = map_.index.addresses.router == map_.router_id(name_or_address)
    held, shown = ix.low(map_.index.faces.key), map_.index.faces.face
    own[held[own[shown]]] = True
    own[shown[own[held]]] = True
    return np.flatnonzero(own)


def _busiest(pairs: Array, matching: Array | bool) -> Array:
    rows = np.flatnonzero((pairs > 0) & matching)
    return rows[np.argsort(pairs.max(initial=0) - pairs[rows], kind="stable")]
