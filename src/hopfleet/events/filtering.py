"""The events that concern a router, a prefix or an AS."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cached_property
from ipaddress import IPv6Address, IPv6Network

import numpy as np

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import NONE, Array, first_rows
from hopfleet.core.errors import InputError
from hopfleet.core.events import Event
from hopfleet.events.log import Query
from hopfleet.inputs.fields import parse_prefix
from hopfleet.maps.inference.walk import chunks
from hopfleet.maps.listed import listed
from hopfleet.maps.paths import infer
from hopfleet.maps.queries.drains.naming import Names
from hopfleet.maps.reader import Map

MOST_PAIRS = 50_000  # whose paths stand for all to a prefix or an AS


def check(query: Query, latest: Map | None) -> None:
    """A slip in a name must not read as a quiet night."""
    if query.prefix:
        _network(query.prefix)
    if ":" in query.router:
        _network(query.router)
    elif query.router and latest:
        Names(latest).addresses(query.router)


def by_map(events: Iterable[Event], kept: Sequence[int]) -> dict[int, list[Event]]:
    """Each is judged by its own map or, once that is pruned, by the oldest. 0 stands for none."""
    groups: dict[int, list[Event]] = {}
    for event in events:
        groups.setdefault(event.map if event.map in kept else min(kept, default=0), []).append(
            event
        )
    return groups


def concerning(map_: Map | None, events: Sequence[Event], query: Query) -> list[Event]:
    """Those that fit all that the query names."""
    tests: list[Callable[[Event], bool]] = []
    if query.router:
        tests.append(_Router(map_, query.router).has)
    if query.prefix:
        tests.append(_Targets(map_, _network(query.prefix), 0).has)
    if query.asn:
        own, targets = _Router(map_, f"AS{query.asn}"), _Targets(map_, None, query.asn)
        tests.append(lambda event: own.has(event) or targets.has(event))
    return [event for event in events if all(test(event) for test in tests)]


class _Router:
    """Or a block, or an AS's routers."""

    def __init__(self, map_: Map | None, name: str) -> None:
        self._name, self._block = name, _network(name) if ":" in name else None
        self._addresses = set[str]()
        with suppress(InputError):
            self._addresses = {*map_.texts(Names(map_).addresses(name))} if map_ else set()

    def has(self, event: Event) -> bool:
        return any(
            each in self._addresses
            or event.routers.get(each) == self._name
            or (self._block and IPv6Address(each) in self._block)
            for each in event.places
        )


class _Targets:
    """Those in a block, or of an origin."""

    def __init__(self, map_: Map | None, block: IPv6Network | None, asn: int) -> None:
        self._map, self._block, self._asn = map_, block, asn

    def has(self, event: Event) -> bool:
        shown = [event.prefix, *(it.prefix for it in (event.example, *event.witnesses) if it)]
        if self._block and any(self._block.overlaps(IPv6Network(it)) for it in shown if it):
            return True
        if self._asn and self._asn in (event.asn, *event.asns):
            return True
        if not self._map or ((event.asn or event.prefix) and not event.is_at_link):
            return not event.prefix and event.asn in self._origins
        ends = [(event.near, event.far), *((it.near, it.far) for it in event.links)]
        return any(self._crosses(self._map, *each) for each in ends)

    def _crosses(self, map_: Map, near: str | None, far: str | None) -> bool:
        """A path enters the near router by any of its interfaces."""
        ids = map_.address_ids(np.array([parse(each or "::") for each in (near, far)], "S16"))
        is_passed = ids[0] != NONE and bool(self._passed[1][map_.possible_routers[ids[0]]])
        if not far:
            return is_passed
        return ids[1] != NONE and bool(self._passed[0][ids[1]]) and (is_passed or not near)

    @cached_property
    def _ids(self) -> Array:
        if not self._map:
            return np.zeros(0, int)
        if self._block:
            return self._map.targets_in(str(self._block))
        return np.flatnonzero(self._map.origins == self._asn)

    @cached_property
    def _origins(self) -> set[int]:
        return {*self._map.announcements.of_targets(self._ids).tolist()} if self._map else set()

    @cached_property
    def _passed(self) -> tuple[Array, Array]:
        """By address: whether any vantage's path lists it, and what may be its router."""
        assert self._map
        table, vantages, ids = self._map.index.prefixes, len(self._map.vantages), self._ids
        ids = ids[first_rows(table.tree[ids].astype(np.int64) << 32 | table.last_hop[ids] + 1)]
        total = len(ids) * vantages
        drawn = np.random.default_rng(0).choice(total, min(total, MOST_PAIRS), replace=False)
        rows, sources = np.divmod(np.sort(drawn), vantages)
        addresses, routers = np.zeros((2, len(self._map.possible_routers)), bool)
        for chunk in chunks(len(rows)):
            addresses[listed(infer(self._map.index, sources[chunk], ids[rows[chunk]]))[1]] = True
        routers[self._map.possible_routers[addresses]] = True
        return addresses, routers


def _network(text: str) -> IPv6Network:
    try:
        return IPv6Network(str(parse_prefix(text)))
    except ValueError as error:
        raise InputError(str(error)) from None
