"""Moves records and bundles between processes. A broken bundle transfer resumes where it was."""

from asyncio import to_thread
from collections.abc import AsyncIterator, Iterator

from hopfleet.net import Client
from hopfleet.store import protocol
from hopfleet.store.marks import Bundle, Segment
from hopfleet.store.protocol import INSTALL_S, TRANSFER_S, Chunk, Offer, Place, Progress, Wanted
from hopfleet.store.shelf import Shelf

MAX_WANTED = 1024  # records named in one call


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
    while unfinished := await to_thread(shelf.install, offer):
        for place in _places(offer, unfinished):
            data = await source.call(protocol.READ_CHUNK, place, TRANSFER_S)
            if not data:
                raise OSError(f"{source.address} has a truncated {bundle.name}/{place.path}")
            await to_thread(shelf.write, Chunk(place, data))


async def upload(shelf: Shelf, offer: Offer, sink: Client) -> Progress:
    while (progress := await sink.call(protocol.INSTALL, offer, INSTALL_S)).unfinished:
        for place in _places(offer, progress.unfinished):
            chunk = Chunk(place, await to_thread(shelf.read, place))
            await sink.call(protocol.WRITE_CHUNK, chunk, TRANSFER_S)
    return progress


def _places(offer: Offer, unfinished: dict[str, int]) -> Iterator[Place]:
    for path, arrived in unfinished.items():
        size, _ = offer.index.files[path]
        for offset in range(arrived, size, protocol.CHUNK_BYTES):
            yield Place(offer.bundle, path, offset)
