"""Published maps by version, and the threads that answer questions about them."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar, cast

from aiohttp import web

from hopfleet.api.backend import Backend
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.mapfile.checksums import Damaged
from hopfleet.mapfile.contents import check_files
from hopfleet.mapfile.manifest import ID_DIGITS, MANIFEST, Manifest, baseline_among, holds
from hopfleet.maps.reader import Map
from hopfleet.store import NotKept

T = TypeVar("T")

OPEN_MAPS = 3  # an open map keeps its files on disk even after pruning
KEPT_ANSWERS = 32
LOOKUP_TIMEOUT_S = 3.0
GATHER_S = 0.25  # the longest that a lookup waits for the one before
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


class SharedLookup(Generic[T]):
    """One quorum read serves all who asked before it began, so nobody gets a stale answer."""

    def __init__(self, read: Callable[[], Awaitable[T]]) -> None:
        self._read = read
        self._next: asyncio.Task[T] | None = None
        self._running: asyncio.Task[T] | None = None

    async def __call__(self) -> T:
        self._next = self._next or asyncio.create_task(self._take_turn())
        return await asyncio.shield(self._next)

    async def _take_turn(self) -> T:
        if self._running and not self._running.done():
            await asyncio.wait([self._running], timeout=GATHER_S)
        self._running, self._next = self._next, None
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            return await self._read()


class Library:
    def __init__(self, backend: Backend) -> None:
        self._quick = Lane(threads=3, max_waiting=1024)
        self._slow = Lane(threads=1, max_waiting=16)
        self._backend = backend
        self._load = lru_cache(OPEN_MAPS)(partial(Map, lazy=True))
        self._kept = lru_cache(KEPT_ANSWERS)(self._work_out)
        self._versions, self._latest = SharedLookup(backend.versions), SharedLookup(backend.latest)

    async def versions(self) -> list[int]:
        return list(await self._versions())

    async def latest(self) -> Manifest:
        if (latest := await self._latest()) is None:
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
                    if (await self.manifest(version)).id == name:
                        return MapName(version, name)
        elif int(name) in versions:
            return MapName(int(name), (await self.manifest(int(name))).id)
        raise web.HTTPNotFound(reason=f"map {name} is not published, or no longer kept")

    async def manifest(self, version: int) -> Manifest:
        return await self._backend.manifest(version)

    @asynccontextmanager
    async def open_map(self, version: int) -> AsyncIterator[Path]:
        """Its manifest vouches for all other files, and has no checksum there itself."""
        async with self._backend.open_map(version) as directory:
            if not holds(directory, manifest := await self.manifest(version)):
                raise Damaged(directory / MANIFEST, "it is not as published")
            try:
                yield directory
            except InputError:
                if holds(directory, manifest):
                    raise
                raise HopfleetError(f"map {version} was removed meanwhile") from None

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
        await self._quick.run(lambda: check_files(directory, [name]))

    async def ask(self, question: Callable[..., T], version: int, *arguments: object) -> T:
        """`question(map, *arguments)`, for one that takes milliseconds. Each block that it reads
        is checked after it was asked, so a burst shares its checks."""
        asked_at = time.monotonic()

        def look_up(directory: Path) -> T:
            while True:
                if not (map_ := self._load(directory)).files.have_changed():
                    map_.files.forget_checks(before=asked_at)
                    answer = question(map_, *arguments)
                    if not map_.files.have_changed():
                        return answer
                self._load.cache_clear()

        async with self.open_map(version) as directory:
            return await self._quick.run(partial(look_up, directory))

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
            yield tuple([await pins.enter_async_context(self.open_map(each)) for each in versions])

    def _work_out(
        self, question: Callable[..., object], maps: Sequence[Path], arguments: Sequence[object]
    ) -> object:
        """The maps are checked whole, both when they are opened and after the work."""
        opened = list(map(Map, maps))
        answer = question(*opened, *arguments)
        for each in opened:
            each.files.check_again()
        return answer

    def close(self) -> None:
        self._quick.close()
        self._slow.close()
