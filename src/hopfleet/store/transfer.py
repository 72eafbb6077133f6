"""Moves records and bundles between processes. A broken bundle transfer resumes where it was."""

import asyncio
from asyncio import to_thread
from collections import deque
from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
)
from contextlib import aclosing, suppress
from typing import Any, TypeVar

from hopfleet.net import Client, RpcError
from hopfleet.store import protocol
from hopfleet.store.errors import Corrupt
from hopfleet.store.marks import Bundle, Segment
from hopfleet.store.protocol import (
    INSTALL_S,
    TRANSFER_S,
    Chunk,
    Index,
    Offer,
    Place,
    Progress,
    Remnant,
    Wanted,
)
from hopfleet.store.shelf import Shelf, digest_of

MAX_WANTED = 1024  # records named in one call
CHUNKS_AT_ONCE = 6  # so that reading, round trips and writing overlap

T = TypeVar("T")


async def fetch(
    source: Client, segment: Segment, sequences: list[int]
) -> AsyncIterator[list[tuple[int, bytes]]]:
    """Yield the payloads, by sequence, a chunk at a time."""
    done = 0
    while wanted := sequences[done : done + MAX_WANTED]:
        payloads = await source.call(protocol.FETCH, Wanted(segment, wanted), TRANSFER_S)
        yield list(zip(wanted, payloads, strict=False))
        done += len(payloads)


async def download(source: Client, bundle: Bundle, shelf: Shelf) -> None:
    offer = Offer(bundle, await source.call(protocol.READ_INDEX, bundle, TRANSFER_S))
    await _take_from(source, bundle, offer, shelf)


async def _take_from(source: Client, whole: Bundle, offer: Offer, shelf: Shelf) -> None:
    def read(place: Place) -> Awaitable[bytes]:
        return source.call(protocol.READ_CHUNK, Place(whole, place.path, place.offset), TRANSFER_S)

    try:
        await _take(offer, shelf, read)
    except Corrupt:
        with suppress(RpcError):
            await source.call(protocol.DOUBT, whole)
        raise


async def download_part(
    source: Client, bundle: Bundle, shelf: Shelf, only: Callable[[str], bool]
) -> Bundle:
    """Some of a bundle's files, as a bundle of their own."""
    whole = await source.call(protocol.READ_INDEX, bundle, INSTALL_S)
    folders = [name for name in whole.folders if only(name)]
    index = Index(folders, {name: file for name, file in whole.held.items() if only(name)})
    offer = Offer(bundle._replace(digest=digest_of(index)), index)
    await _take_from(source, bundle, offer, shelf)
    return offer.bundle


async def mend(remnants: list[tuple[Client, Remnant]], bundle: Bundle, shelf: Shelf) -> bool:
    """Put a bundle together from damaged copies, if each of its files is sound in one of them."""
    indexes = (each.index for _, each in remnants if each.index)
    if (index := max(indexes, key=lambda each: each.is_pruned, default=None)) is None:
        return False
    sources = {
        path: (client, remnant.name)
        for client, remnant in remnants
        for path, measure in remnant.found.files.items()
        if index.held.get(path) == measure
    }
    if len(sources) < len(index.held):
        return False

    def read(place: Place) -> Awaitable[bytes]:
        client, name = sources[place.path]
        return client.call(protocol.READ_REMNANT, (name, place), TRANSFER_S)

    await _take(Offer(bundle, index), shelf, read)
    return True


async def _take(offer: Offer, shelf: Shelf, source: Callable[[Place], Awaitable[bytes]]) -> None:
    async def read(place: Place) -> Chunk:
        if not (data := await source(place)):
            raise OSError(f"a replica has a truncated {offer.bundle.name}/{place.path}")
        return Chunk(place, data)

    async def begin(place: Place) -> "asyncio.Task[Chunk]":
        return asyncio.create_task(read(place))

    while unfinished := await to_thread(shelf.install, offer):
        async with aclosing(_in_order(begin, _places(offer, unfinished))) as chunks:
            async for chunk in chunks:
                await to_thread(shelf.write, chunk)


async def upload(shelf: Shelf, offer: Offer, sink: Client) -> Progress:
    async def begin(place: Place) -> "asyncio.Task[None]":
        chunk = Chunk(place, await to_thread(shelf.read, place))
        return asyncio.create_task(sink.call(protocol.WRITE_CHUNK, chunk, TRANSFER_S))

    while (progress := await sink.call(protocol.INSTALL, offer, INSTALL_S)).unfinished:
        async for _ in _in_order(begin, _places(offer, progress.unfinished)):
            pass
    return progress


def _places(offer: Offer, unfinished: dict[str, int]) -> Iterator[Place]:
    """Each file's chunks go in order, so that its size says how much of it has arrived."""
    for path, arrived in unfinished.items():
        for offset in range(arrived, offer.index.held[path][0], protocol.CHUNK_BYTES):
            yield Place(offer.bundle, path, offset)


async def _in_order(
    begin: Callable[[Place], Awaitable["asyncio.Task[T]"]], places: Iterable[Place]
) -> AsyncGenerator[T, None]:
    under_way: deque[asyncio.Task[T]] = deque()
    try:
        for place in places:
            under_way.append(await begin(place))
            if len(under_way) == CHUNKS_AT_ONCE:
                yield await under_way.popleft()
        while under_way:
            yield await under_way.popleft()
    finally:
        for task in under_way:
            if not task.cancel() and not task.cancelled():
                task.exception()  # only the first failure is reported


async def together(work: Iterable[Coroutine[Any, Any, object]]) -> None:
    """Like a task group, but the first failure is raised as it is."""
    tasks = list(map(asyncio.create_task, work))
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
