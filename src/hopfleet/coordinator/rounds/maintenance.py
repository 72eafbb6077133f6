"""The chore that finds declared work on the latest map."""

import time

from msgspec.structs import replace

from hopfleet.coordinator.config import Config
from hopfleet.core.errors import InputError
from hopfleet.core.labels import tidied
from hopfleet.core.maintenance import LONGEST_S, MAX_ADDRESSES, Window
from hopfleet.maps.queries.drains.flows import places_of
from hopfleet.maps.reader import Map


async def placed(config: Config, replica: str, asked: tuple[int, Window]) -> Window:
    """`asked` has the map's version."""
    (version, window), now = asked, time.time()
    if not (since := max(window.since, now)) < window.until <= now + LONGEST_S:
        days = f"{LONGEST_S / 86400:.0f}"
        raise InputError(f"maintenance must end after it begins, and within {days} days from now")
    if not version:
        raise InputError("routers are known by a map, and there is none yet")
    async with config.store(replica).open_map(version) as directory:
        places = places_of(Map(directory, lazy=True), window.routers, window.links)
    if sum(len(each.far) + len(each.near or ()) for each in places) > MAX_ADDRESSES:
        raise InputError(f"that is more than {MAX_ADDRESSES:,} addresses")
    return replace(window, since=since, note=tidied(window.note), places=places)
