"""Which AS announces an address or a target."""

from functools import cached_property

import numpy as np

from hopfleet.core.arrays import NONE, Array, in_threads, octets
from hopfleet.core.job import Origins
from hopfleet.core.prefix_table import KEY, PrefixTable, prefix_keys
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.walk import chunks

SHORTEST_ROUTE = 16  # no network holds more, so a shorter one is a default route by another name


class Announcements:
    """By longest match in the round's routing table, or else among its targets. 0 is unknown."""

    def __init__(self, index: ix.Index, table: Origins) -> None:
        self._index, prefixes = index, index.prefixes
        self._routes = _routes(table)
        self._targets = PrefixTable(prefixes.key, prefixes.order), prefixes.asn

    def of_addresses(self, ids: Array) -> Array:
        return self.of_values(self._index.addresses.address[ids])

    def of_values(self, addresses: Array) -> Array:
        keys = prefix_keys(octets(addresses), 128)
        return _filled(
            _filled(np.zeros(len(keys), np.uint32), keys, *self._routes), keys, *self._targets
        )

    def of_targets(self, ids: Array) -> Array:
        """The target file's word goes first."""
        return _filled(self._index.prefixes.asn[ids], self._index.prefixes.key[ids], *self._routes)

    def without_origin(self) -> Array:
        """The interfaces that have a route in the table, but no AS. A router's dump may give its
        own routes none."""
        ids = np.flatnonzero(self._index.addresses.seen & (self.of_interfaces == 0))
        table, asns = self._routes
        keys = prefix_keys(octets(self._index.addresses.address[ids]), 128)
        routed = _filled(np.zeros(len(ids), np.uint32), keys, table, np.ones_like(asns))
        return np.asarray(ids[routed > 0])

    @cached_property
    def of_interfaces(self) -> Array:
        """By address, for all that answered as routers."""
        asns = np.zeros(len(self._index.addresses.seen), np.uint32)
        seen = np.flatnonzero(self._index.addresses.seen)
        parts = [seen[chunk] for chunk in chunks(len(seen))]
        for ids, found in zip(parts, in_threads(self.of_addresses, parts), strict=True):
            asns[ids] = found
        return asns


def origins_of(keys: Array, listed: Array, table: Origins) -> Array:
    """As `of_targets`, before there is a map. It fills in the `listed` ones."""
    return _filled(listed, keys, *_routes(table))


def _routes(table: Origins) -> tuple[PrefixTable, Array]:
    return PrefixTable(np.frombuffer(table.keys, KEY)), np.frombuffer(table.asns, ">u4")


def _filled(asns: Array, keys: Array, table: PrefixTable, origins: Array) -> Array:
    unknown = np.flatnonzero(asns == 0)
    rows = table.longest(keys[unknown])
    found = np.flatnonzero(rows != NONE)
    found = found[~table.are_shorter(rows[found], SHORTEST_ROUTE)]
    asns[unknown[found]] = origins[rows[found]]
    return asns
