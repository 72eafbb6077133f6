"""Hands the blocklist to agents, and hears which other blocks they keep.

One that a restore has made the fleet forget is handed back, and passed on to all other agents.
"""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

import msgspec

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.seals import Seals
from hopfleet.coordinator.view import View
from hopfleet.core.history import MAX_KEPT, History, Kept
from hopfleet.core.job import Edition
from hopfleet.net import Peer, Server, Unavailable
from hopfleet.relay.calls import BLOCKS, KEPT, SWAP, Blocks, Enquiry, Swap
from hopfleet.store import NotKept

PIECE_BYTES = 1 << 20
PATIENCE_S = 3.0  # then an agent tries another replica, while this one goes on reading


async def read_blocks(config: Config, replica: str, round: int) -> Blocks | None:
    with suppress(NotKept):
        if job := await config.store(replica).load_job(round):
            return Blocks(job.blocklist_edition, msgspec.msgpack.encode(job.blocklist))
    return None


def _signed_part(blocks: Blocks) -> bytes:
    return b"%d " % blocks.edition.id + blocks.prefixes


class Blocklists:
    """`read` gives a round's blocklist."""

    def __init__(
        self, view: View, read: Callable[[int], Coroutine[Any, Any, Blocks | None]], seals: Seals
    ) -> None:
        self.forgotten: dict[int, Blocks] = {}  # by edition
        self._view, self._read, self._seals = view, read, seals
        self._edition: Edition | None = None  # the last that was read
        self._history: History | None = None  # that the next two belong to
        self._reading: asyncio.Task[Blocks | None] | None = None
        self._kept: dict[str, tuple[Kept, ...]] = {}  # by vantage

    def mount(self, server: Server) -> None:
        server.handle(BLOCKS, self._answer)
        server.handle(KEPT, self._tell)
        server.handle(SWAP, self._swap)

    def _swap(self, theirs: Swap, _: Peer) -> Swap:
        ours, edition = self.forgotten, self._edition
        if (given := theirs.given) and edition and len(ours) < MAX_KEPT:
            is_known = given.edition.id in (edition.id, *edition.replaces)
            if not is_known and self._seals.has_signed(_signed_part(given), given.signature):
                ours[given.edition.id] = given
        return Swap(set(ours), next((ours[id] for id in ours.keys() - theirs.has), None))

    async def _read_and_sign(self, round: int) -> Blocks | None:
        if blocks := await self._read(round):
            blocks.signature = self._seals.signature(_signed_part(blocks))
            if blocks.edition != self._edition:  # agents hand back what it has not settled
                self._edition, self.forgotten = blocks.edition, {}
        return blocks

    def _tell(self, history: History, _: Peer) -> set[Kept]:
        return set().union(*self._kept.values()) if history == self._history else set()

    async def _answer(self, enquiry: Enquiry, peer: Peer) -> Blocks | None:
        state, reading = self._view.state, self._reading
        if enquiry.history != state.history:
            raise Unavailable("the inputs are changing")
        if state.history != self._history:
            if reading:
                reading.cancel()
            self._history, self._kept, reading = state.history, {}, None
        if reading is None or (reading.done() and reading.exception()):
            reading = self._reading = asyncio.create_task(self._read_and_sign(state.latest_round))
        if not (await asyncio.wait([reading], timeout=PATIENCE_S))[0]:
            raise Unavailable("the blocklist is being read")
        held = enquiry.edition if enquiry.is_signed else None
        if (blocks := reading.result()) and blocks.edition.id != held:
            piece = blocks.prefixes[enquiry.offset : (end := enquiry.offset + PIECE_BYTES)]
            return Blocks(blocks.edition, piece, end >= len(blocks.prefixes), blocks.signature)
        self._kept[peer.name] = enquiry.kept
        return None
