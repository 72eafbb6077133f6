"""From what users call a router, an AS, a block or a link to the parts of a subject."""

import re
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, TypeAlias

import numpy as np

from hopfleet.core.arrays import Array, distinct
from hopfleet.core.errors import InputError
from hopfleet.mapfile import index as ix
from hopfleet.maps.queries.drains.kin import Kin
from hopfleet.maps.queries.drains.subjects import Part, Subject
from hopfleet.maps.queries.drains.unseen import Unseen
from hopfleet.maps.reader import Map
from hopfleet.maps.wires import Wires

Ends: TypeAlias = tuple[str, str]

_AS = re.compile(r"AS([0-9]{1,10})", re.IGNORECASE)


class Names:
    """A router has its listed and confirmed addresses or, with its `kin`, all that may be its."""

    def __init__(self, map_: Map, kin: Kin | None = None) -> None:
        self._map, self._index, self._kin = map_, map_.index, kin
        self._router = map_.possible_routers if kin else map_.index.addresses.router
        self._listed = {router.name for router in map_.inventory}

    def addresses(self, name: str) -> Array:
        """Those of a router, of an AS's routers or within a block, with all reply sources."""
        if not self.is_group(name):
            own = np.flatnonzero(self._router == self._router[self._map.router_id(name)])
            own = self._kin.with_twins(own) if self._kin else own
        elif number := _AS.fullmatch(name):
            own = self._map.operated_by(int(number[1]))
        else:
            return self.with_reply_sources(self._map.interfaces_in(name))
        return self.with_reply_sources(np.flatnonzero(np.isin(self._router, self._router[own])))

    def subjects(self, routers: Sequence[str], links: Sequence[Ends]) -> list[Part]:
        parts = [Part(self.addresses(name)) for name in routers]
        parts += [part for ends in links for part in self.link(*ends)]
        return sorted(parts, key=lambda part: part.is_back)

    def with_reply_sources(self, ids: Array) -> Array:
        """A tree holds one reply source of a router for all vantages."""
        held, shown = self._reply_sources
        ids = np.union1d(ids, held[np.isin(shown, ids)])
        return np.union1d(ids, shown[np.isin(held, ids)])

    def link(self, near: str, far: str) -> list[Part]:
        """In both directions. Where `far` is an address, it means that one interface."""
        before = self.addresses(near)
        is_one = not (far in self._listed or self.is_group(far))
        if is_one and self._kin:
            is_one = self._kin.tells_links_apart(before, self._map.address_id(far))
        after = np.array([self._map.address_id(far)]) if is_one else self.addresses(far)
        there = self.between(before, after)
        back = (
            self._wires.back(before, after)
            if not self.is_group(far)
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

    def is_group(self, name: str) -> bool:
        return name not in self._listed and bool("/" in name or _AS.fullmatch(name))

    @cached_property
    def _wires(self) -> Wires:
        index = self._index
        return Wires(index, np.arange(len(index.links.far)), self._router)

    @cached_property
    def _reply_sources(self) -> tuple[Array, Array]:
        keys = distinct(ix.pair_key(ix.low(self._index.faces.key), self._index.faces.face))
        return ix.high(keys), ix.low(keys)


class Named(NamedTuple):
    subject: Subject
    unmet: list[str]  # the routers that answered no trace
    aliases: list[str]  # further addresses that may be the subject's
    untied: list[str]  # the routers whose further addresses nothing would show


def named_subject(map_: Map, routers: Sequence[str], links: Sequence[Ends]) -> Named:
    index = map_.index
    names, kin = Names(map_), Kin(index, map_.possible_routers)
    sure, wide = (each.subjects(routers, links) for each in (names, Names(map_, kin)))
    is_met = index.replies.counts(len(index.addresses.router)) > 0
    others = np.setdiff1d(_addresses_of(wide), _addresses_of(sure))
    aliases = map_.texts(others[is_met[others]])
    wider = Subject(index, wide) if aliases or len(wide) != len(sure) else None
    own = zip(routers, sure, strict=False)
    unmet = [name for name, part in own if not is_met[part.far].any()]
    ends = np.concatenate([part.far if part.near is None else part.near for part in sure])
    is_kin = kin.possible(ends[is_met[ends]])
    fars = np.array([part.far[0] for part in sure if part.near is not None], np.int64)
    is_twin = np.isin(np.arange(len(is_kin)), kin.with_twins(fars))
    asns = [int(name[2:]) for name in routers if names.is_group(name) and "/" not in name]
    subject = Subject(index, sure, wider, is_kin, is_twin, Unseen(map_, asns) if asns else None)
    single = dict.fromkeys([*routers, *(near for near, _ in links)])
    untied = [n for n in single if not (names.is_group(n) or kin.would_tie(names.addresses(n)))]
    return Named(subject, unmet, aliases, untied)


def _addresses_of(parts: Sequence[Part]) -> Array:
    return np.concatenate([ends for part in parts for ends in part[:2] if ends is not None])
