"""What alias probes showed for the last map, which spares a warm round most of them."""

import zlib
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.maps.arrays import packed
from hopfleet.maps.reader import Map
from hopfleet.planner.constants import ROTATION
from hopfleet.planner.probing import Row
from hopfleet.shard.notebook import to_rows


class KnownAliases:
    """An address that has moved to another router leads elsewhere, so its rows are given out only
    once a link from it has been seen again; or one to it, where nothing followed it.

    Each router takes its turn to be probed anew.
    """

    def __init__(self, last: Map) -> None:
        index, links = last.index, last.index.links
        addresses = packed(index.addresses.address)
        routers = index.addresses.router[index.aliases.address].tolist()
        self._rows: defaultdict[Address, list[Row]] = defaultdict(list)
        for row, router in zip(to_rows(last.findings("aliases")), routers, strict=True):
            if (zlib.crc32(addresses[router]) + last.manifest.version) % ROTATION:
                self._rows[row[0]].append(row)
        is_last = np.bincount(links.near, minlength=len(addresses))[links.far] == 0
        self._ends_paths = {
            (addresses[near], addresses[far]): ends
            for near, far, ends in zip(
                links.near.tolist(), links.far.tolist(), is_last.tolist(), strict=True
            )
        }

    def __contains__(self, address: Address) -> bool:
        return address in self._rows

    def take(self, links: Iterable[Row]) -> list[Row]:
        """The rows that these `links` findings bear out."""
        rows: list[Row] = []
        for near, far, *_ in links:
            if (ends := self._ends_paths.get((near, far))) is not None:
                rows += self._rows.pop(near, ())
                rows += self._rows.pop(far, ()) if ends else ()
        return rows

    def forget(self, address: Address) -> None:
        self._rows.pop(address, None)
