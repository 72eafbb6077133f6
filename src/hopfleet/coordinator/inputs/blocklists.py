"""Hands the blocklist to agents, and hears which other blocks they keep."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

import msgspec

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.view import View
from hopfleet.core.history import History, Kept
from hopfleet.net import Peer, Server, Unavailable
from hopfleet.relay.calls import BLOCKS, KEPT, Blocks, Enquiry
from hopfleet.store import NotKept

PIECE_BYTES = 1 << 20
PATIENCE_S = 3.0  # then an agent tries another replica, while this one goes on reading


async def read_blocks(config: Config, replica: str, round: int) -> Blocks | None:
    with suppress(NotKept):
        if job := await config.store(replica).load_job(round):
            return Blocks(job.blocklist_edition, msgspec.msgpack.encode(job.blocklist))
    return None


class Blocklists:
    """`read` gives a round's blocklist."""

    def __init__(
        self, view: View, read: Callable[[int], Coroutine[Any, Any, Blocks | None]]
    ) -> None:
        self._view, self._read = view, read
        self._history: History | None = None  # that the next two belong to
        self._reading: asyncio.Task[Blocks | None] | None = None
        self._kept: dict[str, tuple[Kept, ...]] = {}  # by vantage

    def mount(self, server: Server) -> None:
        server.handle(BLOCKS, self._answer)
        server.handle(KEPT, self._tell)

    async def _in_force(self) -> Blocks | None:
        state, reading = self._view.state, self._reading
        if state.history != self._history:
            if reading:
                reading.cancel()
            self._history, self._kept, reading = state.history, {}, None
        if reading is None or (reading.done() and reading.exception()):
            reading = self._reading = asyncio.create_task(self._read(state.latest_round))
        if not (await asyncio.wait([reading], timeout=PATIENCE_S))[0] or reading.cancelled():
            raise Unavailable("the blocklist is being read")
        return reading.result()

    def _tell(self, history: History, _: Peer) -> set[Kept]:
        return set().union(*self._kept.values()) if history == self._history else set()

    async def _answer(self, enquiry: Enquiry, peer: Peer) -> Blocks | None:
        if enquiry.history != self._view.state.history:
            raise Unavailable("the inputs are changing")
        if (blocks := await self._in_force()) and blocks.edition.id != enquiry.edition:
            piece = blocks.prefixes[enquiry.offset : (end := enquiry.offset + PIECE_BYTES)]
            return Blocks(blocks.edition, piece, end >= len(blocks.prefixes))
        self._kept[peer.name] = enquiry.kept
        return None
