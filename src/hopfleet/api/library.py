"""Published maps by version, and the threads that answer questions about them."""

import asyncio
from collections.abc import AsyncIterator, Callable, Hashable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

from aiohttp import web

from hopfleet.api.backend import Backend
from hopfleet.core.errors import HopfleetError
from hopfleet.maps.checksums import stamp
from hopfleet.maps.contents import check_files
from hopfleet.maps.manifest import ID_DIGITS, Manifest, baseline_among, read_manifest
from hopfleet.maps.reader import Map
from hopfleet.store import NotKept

T = TypeVar("T")

OPEN_MAPS = 3  # an open map keeps its files on disk even after pruning
KEPT_ANSWERS = 32
CHECKED_FILES = 1024
LOOKUP_TIMEOUT_S = 3.0
NO_MAP_YET = "no map has been published yet"


class MapName(NamedTuple):
    version: int
    id: str


class Lane:
    """Threads and a bounded queue, so that slow questions hold up only each other."""

    def __init__(self, threads: int, max_waiting: int) -> None:
        self._threads = ThreadPoolExecutor(threads)
        self._room = asyncio.Semaphore(max_waiting)

    async def run(self, work: Callable[[], T]) -> T:
        if self._room.locked():
            raise HopfleetError("too many questions are waiting")
        async with self._room:
            return await asyncio.wrap_future(self._threads.submit(work))

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)


class Library:
    def __init__(self, backend: Backend) -> None:
        self._quick = Lane(threads=3, max_waiting=1024)
        self._slow = Lane(threads=1, max_waiting=16)
        self._backend = backend
        self._load = lru_cache(OPEN_MAPS)(Map)
        self._kept = lru_cache(KEPT_ANSWERS)(self._work_out)
        self._checked = lru_cache(CHECKED_FILES)(lambda at, name, _stamp: check_files(at, [name]))

    async def versions(self) -> list[int]:
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            return list(await self._backend.versions())

    async def latest(self) -> Manifest:
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            latest = await self._backend.latest()
        if latest is None:
            raise web.HTTPNotFound(reason=NO_MAP_YET)
        return latest

    async def resolve(self, name: str) -> int:
        return (await self.identify(name)).version

    async def identify(self, name: str) -> MapName:
        """A published map, from its number, its id or `latest`."""
        if name == "latest":
            latest = await self.latest()
            return MapName(latest.version, latest.id)
        if not (versions := await self.versions()):
            raise web.HTTPNotFound(reason=NO_MAP_YET)
        if len(name) == ID_DIGITS:
            for version in reversed(versions):
                with suppress(NotKept):
                    if await self._backend.map_id(version) == name:
                        return MapName(version, name)
        elif int(name) in versions:
            return MapName(int(name), await self._backend.map_id(int(name)))
        raise web.HTTPNotFound(reason=f"map {name} is not published, or no longer kept")

    async def manifest(self, version: int) -> Manifest:
        async with self._backend.open_map(version) as directory:
            return read_manifest(directory)

    async def before(self, version: int) -> int:
        earlier: list[Manifest] = []
        for each in reversed(await self.versions()):
            if each < version and not any(manifest.is_baseline for manifest in earlier):
                earlier.append(await self.manifest(each))
        if baseline := baseline_among(earlier):
            return baseline.version
        raise web.HTTPNotFound(reason=f"no map before map {version} is kept")

    async def check(self, directory: Path, name: str) -> None:
        """Of a file that is about to be handed out."""
        await self._quick.run(lambda: self._checked(directory, name, stamp(directory / name)))

    async def ask(self, question: Callable[..., T], version: int, *arguments: object) -> T:
        """`question(map, *arguments)`, for one that takes milliseconds."""
        async with self._backend.open_map(version) as directory:
            answer = await self._quick.run(lambda: self._work_out(question, [directory], arguments))
        return cast(T, answer)

    async def study(
        self, question: Callable[..., T], versions: Sequence[int], *arguments: Hashable
    ) -> T:
        """`question(*maps, *arguments)`, for one that takes seconds. Maps never change, so its
        answer is kept."""
        async with self._opened(versions) as opened:
            return cast(T, await self._slow.run(lambda: self._kept(question, opened, arguments)))

    async def work_through(self, question: Callable[..., T], versions: Sequence[int]) -> T:
        """`question(*maps)`, for one that takes seconds, and whose answer is too large to keep."""
        async with self._opened(versions) as opened:
            return cast(T, await self._slow.run(lambda: self._work_out(question, opened, ())))

    async def leaf_through(
        self, question: Callable[..., T], versions: Sequence[int], *arguments: object
    ) -> T:
        """`question(maps, *arguments)`, for one that reads a little of each of many maps."""
        async with self._opened(versions) as opened:
            maps = (Map(directory, lazy=True) for directory in opened)
            return await self._slow.run(lambda: question(list(maps), *arguments))

    @asynccontextmanager
    async def _opened(self, versions: Sequence[int]) -> AsyncIterator[tuple[Path, ...]]:
        async with AsyncExitStack() as pins:
            open_map = self._backend.open_map
            yield tuple([await pins.enter_async_context(open_map(each)) for each in versions])

    def _work_out(
        self, question: Callable[..., object], maps: Sequence[Path], arguments: Sequence[object]
    ) -> object:
        """A map that was written to since it was checked is opened, and checked, again."""
        while True:
            opened = list(map(self._load, maps))
            if not any(each.files.have_changed() for each in opened):
                answer = question(*opened, *arguments)
                if not any(each.files.have_changed() for each in opened):
                    return answer
            self._load.cache_clear()

    def close(self) -> None:
        self._quick.close()
        self._slow.close()
