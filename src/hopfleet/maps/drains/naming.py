"""From what users call a router, an AS, a block or a link to the parts of a subject."""

import re
from collections.abc import Iterator
from functools import cached_property

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, distinct
from hopfleet.maps.drains.subjects import Part
from hopfleet.maps.reader import Map
from hopfleet.maps.wires import Wires

_AS = re.compile(r"AS([0-9]{1,10})", re.IGNORECASE)


class Names:
    def __init__(self, map_: Map) -> None:
        self._map, self._index = map_, map_.index
        self._listed = {router.name for router in map_.inventory}

    def addresses(self, name: str) -> Array:
        """Those of a router, of an AS's routers or within a block, with all reply sources."""
        router = self._index.addresses.router
        if not self._is_group(name):
            return self.with_reply_sources(np.flatnonzero(router == self._map.router_id(name)))
        number = _AS.fullmatch(name)
        own = self._map.operated_by(int(number[1])) if number else self._map.interfaces_in(name)
        return self.with_reply_sources(own)

    def with_reply_sources(self, ids: Array) -> Array:
        """A tree holds one reply source of a router for all vantages."""
        held, shown = self._reply_sources
        ids = np.union1d(ids, held[np.isin(shown, ids)])
        return np.union1d(ids, shown[np.isin(held, ids)])

    def link(self, near: str, far: str) -> list[Part]:
        """In both directions. Where `far` is an address, it means that one interface."""
        before = self.addresses(near)
        is_one = not (far in self._listed or self._is_group(far))
        after = np.array([self._map.address_id(far)]) if is_one else self.addresses(far)
        there = self.between(before, after)
        back = (
            self._wires.back(before, after)
            if not self._is_group(far)
            else self.between(after, before)
        )
        if not (len(there) or len(back)):
            version = self._map.manifest.version
            raise InputError(f"map {version} has no link between {near} and {far}")
        return [*self.parts(there), *self.parts(back, is_back=True)]

    def between(self, near: Array, far: Array) -> Array:
        """The rows of the links from some addresses to others."""
        links = self._index.links
        return np.flatnonzero(np.isin(links.near, near) & np.isin(links.far, far))

    def parts(self, rows: Array, is_back: bool = False) -> Iterator[Part]:
        """One for each link, by whichever interface a path enters its near router."""
        links, router = self._index.links, self._wires.router
        order = router.argsort()
        bounds = (
            router[order].searchsorted(router[links.near[rows]], s) for s in ("left", "right")
        )
        for far, start, stop in zip(links.far[rows][:, None], *bounds, strict=True):
            yield Part(far, order[start:stop], is_back)

    def _is_group(self, name: str) -> bool:
        return name not in self._listed and bool("/" in name or _AS.fullmatch(name))

    @cached_property
    def _wires(self) -> Wires:
        index = self._index
        return Wires(index, np.arange(len(index.links.far)), index.addresses.router)

    @cached_property
    def _reply_sources(self) -> tuple[Array, Array]:
        keys = distinct(ix.pair_key(ix.low(self._index.faces.key), self._index.faces.face))
        return ix.high(keys), ix.low(keys)
