"""Which events concern a map's path, and which paths an event concerns."""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from hopfleet.core import addresses
from hopfleet.core.errors import InputError
from hopfleet.core.events import Event, Kind
from hopfleet.maps.answers import DetailedRoute, Pair
from hopfleet.maps.arrays import NONE
from hopfleet.maps.drains.examples import crossing_pairs, pairs_among
from hopfleet.maps.reader import Map

MAX_TOUCHING = 20  # the latest
BESIDE = 2  # hops from a link, within which its way round parts and rejoins

_OF_LINKS = Kind.LINK_DOWN, Kind.LINK_UP
_OF_REACH = Kind.UNREACHABLE, Kind.REACHABLE


def with_events(map_: Map, route: DetailedRoute, events: Iterable[Event]) -> DetailedRoute:
    """What came before its round began is in the map."""
    if not (events := [each for each in events if each.confirmed >= map_.manifest.started]):
        return route
    ends = {addresses.parse(end) for each in events for end in (each.near, each.far) if end}
    ids = map_.address_ids(np.array([*ends], "S16"))
    router: dict[str | None, str] = {i.address: i.router for i in map_.interfaces(ids[ids != NONE])}
    crossed = {address for hop in route.hops for address in (*hop.addresses, *hop.likely)}
    levels = [{each.router for each in hop.interfaces} for hop in route.hops if hop.interfaces]

    def touches(event: Event) -> bool:
        if (pair := event.example) and (pair.vantage, pair.prefix) == (route.vantage, route.prefix):
            return True
        named = (event.vantage, route.vantage), (event.prefix, route.prefix), (event.asn, route.asn)
        if any(its not in (None, ours) for its, ours in named):
            return False
        near, far = router.get(event.near), router.get(event.far)
        after = event.example.after if event.example and event.kind is Kind.LINK_UP else ()
        if event.far in after and event.far not in router:  # the map has the way round it
            at = after.index(event.far)
            around = after[max(at - BESIDE, 0) : at], after[at + 1 : at + 1 + BESIDE]
            return not any(map(crossed.isdisjoint, around))
        if event.far and event.kind in _OF_LINKS + _OF_REACH:  # a failure cuts both directions
            return event.far in crossed or any(far in a and near in b for a, b in pairwise(levels))
        is_passed = event.near in crossed or any(near in level for level in levels)
        return is_passed or not event.near or (event.kind in _OF_REACH and bool(event.asn))

    return replace(route, events=list(filter(touches, events))[-MAX_TOUCHING:])


def touched_pairs(map_: Map, event: Event, limit: int) -> list[Pair]:
    """Some of them, the event's own example first. The map need not be the event's."""
    try:
        pairs = _pairs_of(map_, event, limit)
    except InputError:  # it was made without that link, vantage or prefix
        pairs = []
    example = event.example
    if example and example.vantage in map_.vantage_ids:
        own = Pair(example.vantage, example.prefix)
        pairs = [own, *(each for each in pairs if each != own)]
    return pairs[:limit]


def _pairs_of(map_: Map, event: Event, limit: int) -> list[Pair]:
    if event.kind not in _OF_LINKS and (event.prefix or event.asn):
        vantages = [map_.vantage_id(event.vantage)] if event.vantage else range(len(map_.vantages))
        if event.prefix:
            prefixes = map_.targets_in(event.prefix)
        else:
            asns = map_.announcements.of_targets(np.arange(len(map_.index.prefixes.key)))
            prefixes = np.flatnonzero(asns == event.asn)
        return pairs_among(map_, np.array(vantages), prefixes, limit)
    far = event.far if event.kind in _OF_LINKS else None
    return crossing_pairs(map_, event.near, far or "", limit) if event.near else []
