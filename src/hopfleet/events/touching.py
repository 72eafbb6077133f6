"""Which events concern a path that a map shows."""

from collections.abc import Iterable

from msgspec.structs import replace

from hopfleet.core.events import Event, Kind
from hopfleet.maps.answers import DetailedRoute

MAX_TOUCHING = 20  # the latest


def with_events(route: DetailedRoute, events: Iterable[Event], began: float) -> DetailedRoute:
    """`began` is when the map's round did: what came earlier is in the map."""
    crossed = {address for hop in route.hops for address in (*hop.addresses, *hop.likely)}
    found = [each for each in events if each.confirmed >= began and _touches(each, route, crossed)]
    return replace(route, events=found[-MAX_TOUCHING:])


def _touches(event: Event, route: DetailedRoute, crossed: set[str]) -> bool:
    if (pair := event.example) and (pair.vantage, pair.prefix) == (route.vantage, route.prefix):
        return True
    if event.kind in (Kind.LINK_DOWN, Kind.LINK_UP):
        return event.far in crossed  # a router answers from the interface at the link's end
    named = (event.vantage, route.vantage), (event.prefix, route.prefix), (event.asn, route.asn)
    is_placed = event.near is None or event.near in crossed
    is_everywhere = event.kind in (Kind.UNREACHABLE, Kind.REACHABLE) and (event.asn or event.prefix)
    return all(its in (None, ours) for its, ours in named) and bool(is_placed or is_everywhere)
