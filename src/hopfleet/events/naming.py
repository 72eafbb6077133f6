"""Gives an event the names and labels of what it mentions, so that it can be read by itself."""

import numpy as np
from msgspec.structs import replace

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event
from hopfleet.core.labels import Labels
from hopfleet.maps.reader import Map


def named(event: Event, map_: Map, labels: Labels) -> Event:
    """`labels` may be newer than the map's."""
    ways = (*event.example.before, *event.example.after) if event.example else ()
    addresses = sorted({*event.places, *filter(None, ways)})
    ids = map_.address_ids(np.array([*map(parse, addresses)], "S16"))
    routers = {it.address: it.name for it in map_.interfaces(ids[ids != NONE]) if it.name}
    found = {each: labels.get(each) for each in addresses}
    for vantage, prefix in (
        [(event.example.vantage, event.example.prefix)] if event.example else []
    ) + [(event.vantage, event.prefix)]:
        if vantage:
            found[vantage] = labels.of_vantage(vantage)
        if prefix:
            found[prefix] = labels.of_pair(vantage, prefix)
    found |= {f"AS{asn}": labels.of_origin(asn) for asn in (event.asn, *event.asns)}
    return replace(event, routers=routers, labels={key: it for key, it in found.items() if it})
