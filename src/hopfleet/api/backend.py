"""What the API needs from whatever it serves."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from functools import lru_cache
from pathlib import Path
from typing import Protocol

from hopfleet.core.access import Entry
from hopfleet.core.addresses import Address
from hopfleet.core.errors import InputError
from hopfleet.core.events import Monitoring
from hopfleet.core.maintenance import Window
from hopfleet.core.orders import Obeyed, Order, Preview
from hopfleet.core.probes import Repeat, Result
from hopfleet.core.status import FleetStatus
from hopfleet.events.log import EventLog, Page, Query
from hopfleet.mapfile.manifest import Manifest, holds, latest_of, read_manifest
from hopfleet.store import KeptMaps


class Backend(Protocol):
    """An InputError becomes a 400. Any other HopfleetError, an OSError or a timeout becomes a 503.

    The API cancels calls that take too long, so a method may retry for ever.
    """

    async def latest(self) -> Manifest | None:
        """The newest map's manifest: never older than one that any replica has returned."""

    async def versions(self) -> Sequence[int]:
        """The published maps that are still kept, oldest first, and as fresh as `latest`."""

    async def manifest(self, version: int) -> Manifest:
        """Of one of those."""

    def open_map(self, version: int) -> AbstractAsyncContextManager[Path]:
        """A map's directory, safe from pruning while open. Called for every question."""

    async def status(self) -> FleetStatus | None:
        """None when there is no fleet."""

    async def trace(self, vantage: str, target: Address, look: int, flow: int = 0) -> list[Result]:
        """A live traceroute. Unless it is 0, `look` silent hops end it provisionally."""

    async def repeat(
        self, vantage: str, target: Address, repeats: Sequence[Repeat]
    ) -> list[Result]:
        """Some hops of that trace, each about once a second. A tight router gets fewer."""

    async def command(self, order: Order) -> Obeyed: ...

    async def preview(self, order: Order) -> Preview:
        """Of a reload."""

    async def access(self) -> list[Entry]:
        """As a majority of the replicas has it now."""

    async def events(self, query: Query) -> Page: ...

    async def maintain(self, window: Window) -> Window:
        """Declare one or, if it has an id, end that. It is sent once."""

    async def monitoring(self) -> Monitoring | None:
        """None when there is no fleet, or no leader."""


class _NoFleet:
    async def command(self, order: Order) -> Obeyed:
        raise InputError("this is a saved map, with no fleet")

    async def preview(self, order: Order) -> Preview:
        raise InputError("this is a saved map, with no fleet")

    async def maintain(self, window: Window) -> Window:
        raise InputError("this is a saved map, with no fleet")

    async def access(self) -> list[Entry]:
        return []

    async def events(self, query: Query) -> Page:
        return Page()

    async def monitoring(self) -> None:
        return None

    async def status(self) -> None:
        return None

    async def trace(self, vantage: str, target: Address, look: int, flow: int = 0) -> list[Result]:
        raise InputError("a live trace needs a running fleet, and this is a saved map")

    async def repeat(
        self, vantage: str, target: Address, repeats: Sequence[Repeat]
    ) -> list[Result]:
        return await self.trace(vantage, target, 0)


class SavedMaps(_NoFleet):
    """Map directories."""

    def __init__(self, directories: Sequence[Path]) -> None:
        self._maps: dict[int, tuple[Manifest, Path]] = {}
        for directory in directories:
            manifest = read_manifest(directory)
            if manifest.version in self._maps:
                other = self._maps[manifest.version][1]
                raise InputError(f"{other} and {directory} are both version {manifest.version}")
            self._maps[manifest.version] = manifest, directory

    async def latest(self) -> Manifest | None:
        return latest_of(manifest for manifest, _ in self._maps.values())

    async def versions(self) -> list[int]:
        return sorted(self._maps)

    async def manifest(self, version: int) -> Manifest:
        return self._maps[version][0]

    @asynccontextmanager
    async def open_map(self, version: int) -> AsyncIterator[Path]:
        manifest, directory = self._maps[version]
        _require(manifest, directory)
        try:
            yield directory
        finally:
            _require(manifest, directory)


def _require(manifest: Manifest, directory: Path) -> None:
    """`hopfleet map --out` may put the next round in its place, even in mid-question."""
    if not holds(directory, manifest):
        raise OSError(f"{directory} holds another map now; serve it again")


def latest_kept(
    kept: KeptMaps, read: Callable[[Path], Manifest] = read_manifest
) -> Manifest | None:
    """Reading a manifest checks its whole map, so this goes no further back than it must."""
    manifests: list[Manifest] = []
    for version in reversed(kept.versions()):
        manifests.append(read(kept.directory(version)))
        if not manifests[-1].is_empty:
            break
    return latest_of(manifests)


class SavedState(_NoFleet):
    """All the maps in a state directory, and those that later rounds add to it."""

    def __init__(self, kept: KeptMaps, events: Callable[[], EventLog] = EventLog) -> None:
        self._kept, self._events = kept, events
        self._manifest_in = lru_cache(read_manifest)  # as it was when its map was checked

    async def events(self, query: Query) -> Page:
        return (await asyncio.to_thread(self._events)).page(query)

    async def latest(self) -> Manifest | None:
        return await asyncio.to_thread(latest_kept, self._kept, self._manifest_in)

    async def versions(self) -> list[int]:
        return await asyncio.to_thread(self._kept.versions)

    async def manifest(self, version: int) -> Manifest:
        async with self.open_map(version) as directory:
            return self._manifest_in(directory)

    @asynccontextmanager
    async def open_map(self, version: int) -> AsyncIterator[Path]:
        """Pruning may remove it meanwhile, but an open file stays readable."""
        yield await asyncio.to_thread(self._kept.directory, version)
