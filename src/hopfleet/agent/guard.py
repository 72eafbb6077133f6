"""The last check before a probe, from a disk that is in none of the fleet's backups.

An agent keeps the blocklist, and how far the fleet had come. It lets go of a block only for an
edition of the list that names the one it has. A fleet that has gone back in time knows none such.
"""

import asyncio
import logging
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from hopfleet.core import durable
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.history import MAX_KEPT, History, Kept, Memory
from hopfleet.core.job import Prefix
from hopfleet.net import Client, RpcError, Unavailable
from hopfleet.relay.calls import BLOCKS, Blocks, Enquiry

RETRY_S, REWRITE_S = 0.5, 60.0  # after a failed call, and a failed write
REPORT_S = 5.0  # between reports of blocks that the fleet lacks
FETCH_S = 10.0  # for a piece of a list

log = logging.getLogger(__name__)


class _Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    memory: Memory = Memory()
    blocks: dict[int, Sequence[Prefix]] = {}  # by the edition that last had them


class Guard:
    """Without a `path`, it remembers only while the agent runs."""

    def __init__(self, path: Path | None) -> None:
        self._path, stored = path, _read(path) if path else _Stored()
        self.memory, self._blocks = stored.memory, stored.blocks
        self.blocked = _union(stored.blocks)
        self._edition: int | None = None  # of the fleet's list
        self._heard: History | None = None
        self._checked: History | None = None  # under which that was the fleet's
        self._has_news, self._has_changed = asyncio.Event(), asyncio.Event()

    def hear(self, history: History) -> None:
        if (memory := history.added_to(self.memory)) != self.memory:
            self.memory = memory
            self._has_changed.set()
        self._heard = history
        if not self.knows(history):
            self._has_news.set()

    def hear_of_event(self, id: int) -> None:
        if id > self.memory.event:
            self.memory = replace(self.memory, event=id)
            self._has_changed.set()

    def knows(self, history: History | None) -> bool:
        """Whether it has that fleet's blocklist. If not, a block may have been lifted."""
        return history == self._checked

    async def run(self, relays: Callable[[], Sequence[Client]]) -> None:
        await asyncio.gather(self._follow(relays), self._keep_saving())

    async def _follow(self, relays: Callable[[], Sequence[Client]]) -> NoReturn:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), REPORT_S if self._kept() else None)
            self._has_news.clear()
            for relay in relays():
                with suppress(RpcError):
                    await self._ask(relay)
                    break
            else:
                await asyncio.sleep(RETRY_S)
                self._has_news.set()

    async def _ask(self, relay: Client) -> None:
        if (history := self._heard) is None:
            return
        if blocks := await _fetch(relay, Enquiry(history, self._edition, self._kept())):
            await self._take(blocks)
        self._checked = history

    async def _take(self, blocks: Blocks) -> None:
        merged = await asyncio.to_thread(_merged, self._blocks, blocks)
        self.blocked = await asyncio.to_thread(_union, merged)
        self._blocks, self._edition = merged, blocks.edition.id
        self._has_changed.set()
        for kept in self._kept():
            log.warning("the fleet has forgotten a block of %s, which this agent keeps", kept)
            self._has_news.set()

    def _kept(self) -> tuple[Kept, ...]:
        if self._edition is None:
            return ()
        others = [each for each in self._blocks.items() if each[0] != self._edition]
        return tuple(Kept(id, len(blocks), blocks[0]) for id, blocks in others[:MAX_KEPT])

    async def _keep_saving(self) -> None:
        while self._path:
            await self._has_changed.wait()
            self._has_changed.clear()
            stored = _Stored(self.memory, self._blocks)
            try:
                await asyncio.to_thread(_write, self._path, stored)
            except OSError as error:
                log.warning("the blocklist will not outlast this process yet: %s", error)
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_changed.wait(), REWRITE_S)
                self._has_changed.set()


async def _fetch(relay: Client, enquiry: Enquiry) -> Blocks | None:
    pieces: list[Blocks] = []
    while piece := await relay.call(BLOCKS, enquiry, FETCH_S):
        pieces.append(piece)
        if piece.edition != pieces[0].edition:
            raise Unavailable("the blocklist has changed meanwhile")
        if piece.is_whole:
            return replace(piece, prefixes=b"".join(each.prefixes for each in pieces))
        enquiry.offset += len(piece.prefixes)
    return None


def _prefixes(blocks: Blocks) -> list[Prefix]:
    return msgspec.msgpack.decode(blocks.prefixes, type=list[Prefix])


def _merged(held: dict[int, Sequence[Prefix]], new: Blocks) -> dict[int, Sequence[Prefix]]:
    prefixes = _prefixes(new)
    blocked, lifted = Blocklist(prefixes), set(new.edition.replaces)
    left = {id: blocked.lacks(Blocklist(each)) for id, each in held.items() if id not in lifted}
    left[new.edition.id] = prefixes
    return {id: each for id, each in left.items() if each}


def _union(blocks: dict[int, Sequence[Prefix]]) -> Blocklist:
    return Blocklist(prefix for each in blocks.values() for prefix in each)


def _read(path: Path) -> _Stored:
    try:
        content = path.read_bytes()
        if content[:4] != zlib.crc32(content[4:]).to_bytes(4):
            raise ValueError("it is damaged")
        return msgspec.msgpack.decode(content[4:], type=_Stored)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("%s is of no use, and will be made again: %s", path, error)
    return _Stored()


def _write(path: Path, stored: _Stored) -> None:
    body = msgspec.msgpack.encode(stored)
    durable.make_folder(path.parent)
    durable.replace(path, zlib.crc32(body).to_bytes(4) + body)
