"""Published maps by version, and the threads that answer questions about them."""

import asyncio
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from functools import lru_cache
from typing import TypeVar

from aiohttp import web

from hopfleet.api.backend import Backend
from hopfleet.core.errors import HopfleetError
from hopfleet.maps.reader import Map

T = TypeVar("T")

OPEN_MAPS = 3  # an open map keeps its files on disk even after pruning
LOOKUP_TIMEOUT_S = 3.0


class Lane:
    """One thread and a bounded queue, so that slow questions hold up only each other."""

    def __init__(self, max_waiting: int) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._room = asyncio.Semaphore(max_waiting)

    async def run(self, work: Callable[[], T]) -> T:
        if self._room.locked():
            raise HopfleetError("too many questions are waiting")
        async with self._room:
            return await asyncio.wrap_future(self._thread.submit(work))

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)


class Library:
    def __init__(self, backend: Backend) -> None:
        self.quick = Lane(max_waiting=1024)
        self.slow = Lane(max_waiting=16)
        self._backend = backend
        self._load = lru_cache(OPEN_MAPS)(Map)

    async def versions(self) -> list[int]:
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            return list(await self._backend.versions())

    async def resolve(self, version: str) -> int:
        """The number of a published map, from a number or `latest`."""
        versions = await self.versions()
        if not versions:
            raise web.HTTPNotFound(reason="no map has been published yet")
        if version == "latest":
            return versions[-1]
        if int(version) not in versions:
            raise web.HTTPNotFound(reason=f"map {version} is not published, or no longer kept")
        return int(version)

    @asynccontextmanager
    async def open(self, version: int) -> AsyncIterator[Map]:
        async with self._backend.open_map(version) as directory:
            yield self._load(directory)

    def close(self) -> None:
        self.quick.close()
        self.slow.close()
