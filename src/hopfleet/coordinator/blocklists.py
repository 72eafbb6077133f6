"""Hands the blocklist to agents, and hears which other blocks they keep.

One that a restore has made the fleet forget is handed back, and passed on to all other agents.
"""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeAlias

import msgspec

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.seals import Seals
from hopfleet.coordinator.view import View
from hopfleet.core import durable
from hopfleet.core.history import MAX_KEPT, History, Kept
from hopfleet.core.job import Edition
from hopfleet.net import Peer, Server, Unavailable
from hopfleet.relay.calls import BLOCKS, KEPT, SWAP, Blocks, Enquiry, Swap
from hopfleet.store import NotKept

PIECE_BYTES = 1 << 20
PATIENCE_S = 3.0  # then an agent tries another replica, while this one goes on reading
FORGOTTEN = "forgotten"  # a file in a replica's directory

_Stored: TypeAlias = tuple[
    Edition, list[Blocks]
]  # the fleet's edition, and what that has forgotten


async def read_blocks(config: Config, replica: str, round: int) -> Blocks | None:
    with suppress(NotKept):
        if job := await config.store(replica).load_job(round):
            return Blocks(job.blocklist_edition, msgspec.msgpack.encode(job.blocklist))
    return None


def _signed_part(blocks: Blocks) -> bytes:
    return b"%d " % blocks.edition.id + blocks.prefixes


class Blocklists:
    """`read` gives a round's blocklist. The forgotten ones outlast this process in `path`."""

    def __init__(
        self,
        view: View,
        read: Callable[[int], Coroutine[Any, Any, Blocks | None]],
        seals: Seals,
        path: Path | None = None,
    ) -> None:
        self.forgotten: dict[int, Blocks] = {}  # by edition
        self._view, self._read, self._seals, self._path = view, read, seals, path
        self._edition: Edition | None = None  # the last that was read
        self._history: History | None = None  # that the next two belong to
        self._reading: asyncio.Task[Blocks | None] | None = None
        self._kept: dict[str, tuple[Kept, ...]] = {}  # by vantage
        self._saving = asyncio.Lock()
        if path:
            with suppress(OSError, ValueError):  # agents have them too
                self._edition, lists = msgspec.msgpack.decode(path.read_bytes(), type=_Stored)
                self.forgotten = {each.edition.id: each for each in filter(self._is_ours, lists)}

    def mount(self, server: Server) -> None:
        server.handle(BLOCKS, self._answer)
        server.handle(KEPT, self._tell)
        server.handle(SWAP, self._swap)

    def _is_ours(self, blocks: Blocks) -> bool:
        return self._seals.has_signed(_signed_part(blocks), blocks.signature)

    async def _swap(self, theirs: Swap, _: Peer) -> Swap:
        if self._view.state.history is None:
            raise Unavailable("no leader has taken office yet")
        await self._in_force()  # which may have settled those from before a restart
        ours, edition = self.forgotten, self._edition
        if (given := theirs.given) and edition and len(ours) < MAX_KEPT:
            is_known = given.edition.id in (edition.id, *edition.replaces, *ours)
            if not is_known and self._is_ours(given):
                ours[given.edition.id] = given
                await self._save()
        return Swap(set(ours), next((ours[id] for id in ours.keys() - theirs.has), None))

    async def _save(self) -> None:
        async with self._saving:
            content = msgspec.msgpack.encode((self._edition, [*self.forgotten.values()]))
            with suppress(OSError):
                if self._path:
                    await asyncio.to_thread(durable.replace, self._path, content)

    async def _read_and_sign(self, round: int) -> Blocks | None:
        if blocks := await self._read(round):
            blocks.signature = self._seals.signature(_signed_part(blocks))
            if blocks.edition != self._edition:  # agents hand back what it has not settled
                had, self._edition, self.forgotten = self.forgotten, blocks.edition, {}
                if had:
                    await self._save()
        return blocks

    async def _in_force(self) -> Blocks | None:
        state, reading = self._view.state, self._reading
        if state.history != self._history:
            if reading:
                reading.cancel()
            self._history, self._kept, reading = state.history, {}, None
        if reading is None or (reading.done() and reading.exception()):
            reading = self._reading = asyncio.create_task(self._read_and_sign(state.latest_round))
        if not (await asyncio.wait([reading], timeout=PATIENCE_S))[0] or reading.cancelled():
            raise Unavailable("the blocklist is being read")
        return reading.result()

    def _tell(self, history: History, _: Peer) -> set[Kept]:
        return set().union(*self._kept.values()) if history == self._history else set()

    async def _answer(self, enquiry: Enquiry, peer: Peer) -> Blocks | None:
        if enquiry.history != self._view.state.history:
            raise Unavailable("the inputs are changing")
        held = enquiry.edition if enquiry.is_signed else None
        if (blocks := await self._in_force()) and blocks.edition.id != held:
            piece = blocks.prefixes[enquiry.offset : (end := enquiry.offset + PIECE_BYTES)]
            return Blocks(blocks.edition, piece, end >= len(blocks.prefixes), blocks.signature)
        self._kept[peer.name] = enquiry.kept
        return None
