"""What a drain would touch: the vantages and prefixes with a branch across a router or a link."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
from msgspec.structs import asdict

from hopfleet.core.arrays import Array
from hopfleet.core.errors import InputError
from hopfleet.mapfile.spelling import prefix_column
from hopfleet.maps.answers import Doubts, Drain, OriginShare, Pair, Share, Traffic, Users, WayRound
from hopfleet.maps.queries.drains.naming import Ends, named_subject
from hopfleet.maps.queries.drains.subjects import (
    ANY,
    BY_ALIAS,
    REVERSE,
    SEEN_ROUND,
    SOLE,
    SOLE_BY_ALIAS,
    UNDECIDED,
    UNSEEN,
    UNTOLD,
)
from hopfleet.maps.queries.drains.usage import Counts, count
from hopfleet.maps.queries.listing import matching_names, matching_prefixes
from hopfleet.maps.reader import Map

MAX_DRAINED = 1000


def through_router(
    map_: Map, name_or_address: str, limit: int = 100, exact: bool = False
) -> Traffic:
    """Or through all routers of an AS, such as AS64500, or all interfaces in a block."""
    return listed(map_, name_or_address, count_router(map_, name_or_address, exact), limit)


def through_link(map_: Map, near: str, far: str, limit: int = 100, exact: bool = False) -> Traffic:
    """Both directions between `near`'s router and `far`, which is one interface, or a router's
    name for all of its."""
    return listed(map_, f"{near} <> {far}", count_link(map_, near, far, exact), limit)


def drain(
    map_: Map, routers: Sequence[str] = (), links: Sequence[Ends] = (), limit: int = 100
) -> Drain:
    """Of all at once, and exact. They are named as for `through_router` and `through_link`."""
    return listed_drain(map_, routers, links, count_all(map_, routers, links, True), limit)


def count_router(map_: Map, name_or_address: str, exact: bool = False) -> Counts:
    return count_all(map_, [name_or_address], [], exact)


def count_link(map_: Map, near: str, far: str, exact: bool = False) -> Counts:
    return count_all(map_, [], [(near, far)], exact)


def count_all(map_: Map, routers: Sequence[str], links: Sequence[Ends], exact: bool) -> Counts:
    if not 0 < len(routers) + len(links) <= MAX_DRAINED:
        raise InputError(f"a drain takes from 1 to {MAX_DRAINED:,} routers and links")
    subject, unmet, aliases, untied = named_subject(map_, routers, links)
    counts = count(map_.index, len(map_.vantages), subject, exact)
    return replace(counts, unmet=unmet, aliases=aliases, untied=untied)


def listed_drain(
    map_: Map,
    routers: Sequence[str],
    links: Sequence[Ends],
    counts: Counts,
    limit: int,
    offset: int = 0,
    match: str = "",
) -> Drain:
    subject = ", ".join([*routers, *map(" <> ".join, links)])
    traffic = listed(map_, subject, counts, limit, offset, match)
    pairs = [Pair(**row) for row in stranded(map_, counts, limit, offset).to_pylist()]
    return Drain(**asdict(traffic), stranded=pairs)


def stranded(map_: Map, counts: Counts, limit: int, offset: int = 0) -> pa.Table:
    """One page of the pairs with no other known way, from an exact count."""
    assert counts.sole
    prefixes = np.flatnonzero(counts.by_prefix[SOLE])
    starts = np.append(0, counts.by_prefix[SOLE, prefixes].cumsum(dtype=np.int64))
    first, last = starts.searchsorted([offset, offset + limit], "right") - 1
    page = slice(offset - starts[first], offset - starts[first] + limit)
    vantages, prefixes = (ids[page] for ids in counts.sole.toward(prefixes[first : last + 1]))
    names = pa.array(list(map_.vantage_ids)).take(vantages)
    return pa.table({"vantage": names, "prefix": prefix_column(map_.index.prefixes.key[prefixes])})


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
    totals = counts.by_vantage.sum(axis=1).tolist()
    return Traffic(
        **asdict(some),
        subject=subject,
        exact=counts.sole is not None,
        sole=sole,
        way_round=way_round,
        reverse=totals[REVERSE],
        doubts=Doubts(
            unmet=list(counts.unmet),
            aliases=list(counts.aliases),
            untied=list(counts.untied),
            pairs_by_alias=totals[BY_ALIAS],
            sole_by_alias=totals[SOLE_BY_ALIAS],
            pairs_unknown=totals[UNTOLD],
            pairs_unseen=totals[UNSEEN],
            sole_undecided=totals[UNDECIDED],
        ),
        **map_.source,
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
    shown, labels = map_.prefix_texts(prefixes[page]), map_.labels
    names = [map_.vantages[each].name for each in vantages[page]]
    asns, groups, sizes = np.unique(map_.origins[prefixes], return_inverse=True, return_counts=True)
    by_origin = np.bincount(groups, by_prefix[prefixes], len(asns)).astype(np.int64)
    origins = (each[_busiest(by_origin, True)[page]].tolist() for each in (asns, by_origin, sizes))
    return Users(
        pairs=int(by_vantage.sum()),
        share=float(by_vantage.sum() / max(total, 1)),
        vantage_count=len(vantages),
        prefix_count=len(prefixes),
        vantages=[
            *map(Share, names, by_vantage[vantages[page]].tolist(), map(labels.of_vantage, names))
        ],
        prefixes=[*map(Share, shown, by_prefix[prefixes[page]].tolist(), map(labels.get, shown))],
        origin_count=len(asns),
        origins=[
            OriginShare(asn or None, pairs, size, labels.of_origin(asn))
            for asn, pairs, size in zip(*origins, strict=True)
        ],
    )


def _busiest(pairs: Array, matching: Array | bool) -> Array:
    rows = np.flatnonzero((pairs > 0) & matching)
    return rows[np.argsort(pairs.max(initial=0) - pairs[rows], kind="stable")]
