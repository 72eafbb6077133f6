"""Which events concern a map's path, and which paths an event concerns."""

from collections.abc import Iterable
from contextlib import suppress
from itertools import chain, islice, pairwise, zip_longest

import numpy as np
from msgspec.structs import replace

from hopfleet.core import addresses
from hopfleet.core.arrays import NONE, Array
from hopfleet.core.errors import InputError
from hopfleet.core.events import RETURNS, Event, Kind
from hopfleet.core.prefix_table import keys_of
from hopfleet.inputs.fields import parse_prefix
from hopfleet.maps.answers import DetailedRoute, Pair
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.drains.examples import crossing_pairs, pairs_among
from hopfleet.maps.reader import Map

MAX_TOUCHING = 20  # the latest
BESIDE = 2  # hops from a link, within which its way round parts and rejoins
DRAWS = 5  # for each pair that is wanted
MOST_LINKS = 8  # of one event, across which those are drawn
ANYWHERE = "::/0"

_OF_REACH = Kind.UNREACHABLE, Kind.REACHABLE


def with_events(map_: Map, route: DetailedRoute, events: Iterable[Event]) -> DetailedRoute:
    """What came before its round began is in the map."""
    if not (events := [each for each in events if each.confirmed >= map_.manifest.started]):
        return route
    return replace(route, events=_Path(map_, route).touching(events)[-MAX_TOUCHING:])


def touched_pairs(map_: Map, event: Event, limit: int) -> list[Pair]:
    """Some of them, the event's own example first. The map need not be the event's."""
    try:
        drawn = _drawn(map_, event, DRAWS * limit)
    except InputError:  # it was made without that link, vantage or prefix
        drawn = []
    own = [each for each in _shown(event)[:1] if each.vantage in map_.vantage_ids]
    others = (
        each
        for each in drawn
        if each not in own
        and _Path(map_, detailed_route(map_, each.vantage, each.prefix)).touching([event])
    )
    return own + list(islice(others, limit - len(own)))


class _Path:
    def __init__(self, map_: Map, route: DetailedRoute) -> None:
        self._map, self._route = map_, route
        self._crossed = {each for hop in route.hops for each in (*hop.addresses, *hop.likely)}
        self._levels = [{i.router for i in hop.interfaces} for hop in route.hops if hop.interfaces]

    def touching(self, events: list[Event]) -> list[Event]:
        places = [(event, _places(event)) for event in events]
        ids = self._ids({end for _, some in places for it in some for end in it if end})
        router: dict[str | None, str] = {i.address: i.router for i in self._map.interfaces(ids)}
        return [
            event
            for event, some in places
            if any(
                self._is_touched(replace(event, near=near, far=far), *map(router.get, (near, far)))
                for near, far in some
            )
        ]

    def _is_touched(self, event: Event, near: str | None, far: str | None) -> bool:
        """`near` and `far` are its ends' routers."""
        route, crossed = self._route, self._crossed
        if Pair(route.vantage, route.prefix) in _shown(event):
            return True
        named = (event.vantage, route.vantage), (event.prefix, route.prefix), (event.asn, route.asn)
        if not event.is_at_link and any(its not in (None, ours) for its, ours in named):
            return False
        after = event.example.after if event.example and event.kind in RETURNS else ()
        if event.far in after and not far:  # the map has the way round it
            at = after.index(event.far)
            around = after[max(at - BESIDE, 0) : at], after[at + 1 : at + 1 + BESIDE]
            return not any(map(crossed.isdisjoint, around))
        if event.far and (
            event.is_at_link or event.kind in _OF_REACH
        ):  # a failure cuts both directions
            is_back = any(far in a and near in b for a, b in pairwise(self._levels))
            # A loopback answers for all links into its router, so the near end counts too.
            is_untold = not near or any(hop.evidence == "unknown" for hop in route.hops)
            return is_back or (event.far in crossed and (is_untold or self._passes(event.near)))
        is_passed = self._passes(event.near)
        if event.near and not is_passed and not (event.kind in _OF_REACH and event.asn):
            return False
        lost = {each.vantage for each in _shown(event)}
        names_all = 0 < event.vantages <= len(lost) < event.of_vantages and not event.is_shared
        if names_all and route.vantage not in lost and not is_passed:
            return False
        if event.is_shared or event.prefix or not _shown(event):
            return True
        return self._is_among(event, is_passed)

    def _passes(self, address: str | None) -> bool:
        """Whether it may pass that router. Each vantage enters one by another interface, and most
        of those are never confirmed as aliases."""
        index, ours = self._map.index, self._ids(self._crossed)
        theirs = self._ids({address} if address else set())
        groups = index.addresses.router, index.nodes.node, index.identities.identity
        return any(np.isin(each[theirs], each[ours]).any() for each in groups if len(each))

    def _is_among(self, event: Event, is_passed: bool) -> bool:
        """Whether an event about some prefixes of one origin may be about this one."""
        map_, own = self._map, np.array([self._map.prefix_id(self._route.prefix)])
        if _are_alike(map_, event, own).any():
            return True
        if event.asn is None and not is_passed:  # then only the trees tell the origin
            return bool(np.isin(_roots(map_, own), _roots(map_, _prefixes(map_, event))).any())
        is_elsewhere = not is_passed and event.example and event.near in event.example.before
        return not is_elsewhere and _known_in_full(map_, event) is None

    def _ids(self, texts: set[str]) -> Array:
        ids = self._map.address_ids(np.array([*map(addresses.parse, texts)], "S16"))
        return np.asarray(ids[ids != NONE])


def _places(event: Event) -> list[tuple[str | None, str | None]]:
    """Each near and far end. An earlier release has named only one direction of a link."""
    return [(each.near, each.far) for each in event.links] or [(event.near, event.far)]


def _shown(event: Event) -> list[Pair]:
    """The pairs on which it was measured."""
    probes = [event.example, *event.witnesses]
    return [Pair(each.vantage, each.prefix) for each in probes if each and each.prefix]


def _prefixes(map_: Map, event: Event) -> Array:
    """Those of its measured pairs that the map has."""
    ids = map_.exact(keys_of([parse_prefix(each.prefix) for each in _shown(event)]))
    return np.asarray(ids[ids != NONE])


def _are_alike(map_: Map, event: Event, prefixes: Array) -> Array:
    """Whether each shares its tree or its last hop with a prefix on which it was measured."""
    table, shown = map_.index.prefixes, _prefixes(map_, event)
    found = np.isin(prefixes, shown)
    for column in table.tree, table.last_hop:
        found |= np.isin(column[prefixes], np.setdiff1d(column[shown], NONE))
    return found


def _known_in_full(map_: Map, event: Event) -> Array | None:
    """Those prefixes, if they are as many as it touches. A sample that ends at several routers may
    stand for further ones, however many healthy prefixes end beside it."""
    if event.is_shared or not len(shown := np.unique(_prefixes(map_, event))):
        return None
    if len(shown) < event.prefixes and len(np.unique(map_.index.prefixes.last_hop[shown])) > 1:
        return None
    alike = np.flatnonzero(_are_alike(map_, event, np.arange(len(map_.index.prefixes.key))))
    return alike if len(alike) >= max(event.prefixes, 1) else None


def _roots(map_: Map, prefixes: Array) -> Array:
    table = map_.index.prefixes
    trees = np.setdiff1d(table.tree[prefixes], NONE)
    return np.where(table.base[trees] == NONE, trees, table.base[trees])


def _across(map_: Map, event: Event, count: int) -> list[Pair]:
    """A link from a silent router is named after one way into that, and may count the others."""
    near, far, links = event.near or "", event.far or "", map_.index.links
    named = crossing_pairs(map_, near, far, count)
    is_own = (links.near == map_.address_id(near)) & (links.far == map_.address_id(far))
    if links.gap[is_own].any() and len({each.vantage for each in named}) < event.vantages:
        return crossing_pairs(map_, ANYWHERE, far, count)
    return named


def _drawn(map_: Map, event: Event, count: int) -> list[Pair]:
    """Pairs that it may touch."""
    if event.is_at_link:
        drawn = []
        for near, far in _places(event)[:MOST_LINKS]:
            with suppress(InputError):
                drawn.append(_across(map_, replace(event, near=near, far=far), count))
        mixed = filter(None, chain(*zip_longest(*drawn)))
        return [*{(each.vantage, each.prefix): each for each in mixed}.values()]
    prefixes = map_.targets_in(event.prefix) if event.prefix else _known_in_full(map_, event)
    if prefixes is None and event.asn:
        asns = map_.announcements.of_targets(np.arange(len(map_.index.prefixes.key)))
        prefixes = np.flatnonzero(asns == event.asn)
    if prefixes is None and event.near:
        return crossing_pairs(map_, event.near, "", count)
    if prefixes is None:
        prefixes = _prefixes(map_, event)
    vantages = [map_.vantage_id(event.vantage)] if event.vantage else range(len(map_.vantages))
    return pairs_among(map_, np.array(vantages), prefixes, count)
