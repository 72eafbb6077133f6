"""Moves records and bundles between processes. A broken bundle transfer resumes where it was."""

import asyncio
from asyncio import to_thread
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any

from hopfleet.net import Client
from hopfleet.store import protocol
from hopfleet.store.marks import Bundle, Segment
from hopfleet.store.protocol import INSTALL_S, TRANSFER_S, Chunk, Offer, Place, Progress, Wanted
from hopfleet.store.shelf import Shelf

MAX_WANTED = 1024  # records named in one call
FILES_AT_ONCE = 4  # so that reading, round trips and writing overlap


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
    async def copy(place: Place) -> None:
        data = await source.call(protocol.READ_CHUNK, place, TRANSFER_S)
        if not data:
            raise OSError(f"{source.address} has a truncated {bundle.name}/{place.path}")
        await to_thread(shelf.write, Chunk(place, data))

    offer = Offer(bundle, await source.call(protocol.READ_INDEX, bundle, TRANSFER_S))
    while unfinished := await to_thread(shelf.install, offer):
        await _finish(offer, unfinished, copy)


async def upload(shelf: Shelf, offer: Offer, sink: Client) -> Progress:
    async def copy(place: Place) -> None:
        chunk = Chunk(place, await to_thread(shelf.read, place))
        await sink.call(protocol.WRITE_CHUNK, chunk, TRANSFER_S)

    while (progress := await sink.call(protocol.INSTALL, offer, INSTALL_S)).unfinished:
        await _finish(offer, progress.unfinished, copy)
    return progress


async def _finish(
    offer: Offer, unfinished: dict[str, int], copy: Callable[[Place], Awaitable[None]]
) -> None:
    """Each file's chunks go in order, so that its size says how much of it has arrived."""
    sizes = {path: offer.index.files[path][0] for path in unfinished}
    queue = iter(sorted(sizes, key=sizes.__getitem__, reverse=True))

    async def copy_files() -> None:
        for path in queue:
            for offset in range(unfinished[path], sizes[path], protocol.CHUNK_BYTES):
                await copy(Place(offer.bundle, path, offset))

    await together(copy_files() for _ in range(FILES_AT_ONCE))


async def together(work: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Like a task group, but the first failure is raised as it is."""
    tasks = list(map(asyncio.create_task, work))
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
