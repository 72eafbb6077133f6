"""The last check before a probe, from a disk that is in none of the fleet's backups.

An agent keeps the blocklist, and how far the fleet had come. It lets go of a block only for an
edition of the list that names the one it has. A fleet that has gone back in time knows none such.
The agent then hands its list back, for the agents that never heard of it.
"""

import asyncio
import logging
import zlib
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from hopfleet.core import durable
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.history import MAX_KEPT, History, Kept, Memory
from hopfleet.core.job import Edition, Prefix
from hopfleet.net import Client, RpcError, Unavailable
from hopfleet.relay.calls import BLOCKS, CHECKSUM_BYTES, REVOCATIONS, SWAP, Blocks, Enquiry, Swap

RETRY_S, REWRITE_S = 0.5, 60.0  # after a failed call, and a failed write
REPORT_S = 5.0  # between reports of blocks that the fleet lacks
FETCH_S, SWAP_S = 10.0, 60.0  # for a piece of a list, and for a whole one

log = logging.getLogger(__name__)


class _Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    memory: Memory = Memory()
    blocks: dict[int, Sequence[Prefix]] = {}  # by the edition that last had them
    revocations: bytes = b""  # for a fleet that has forgotten them
    signed: dict[int, Blocks] = {}  # the whole lists that `blocks` come from


class Guard:
    """Without a `path`, it remembers only while the agent runs."""

    def __init__(self, path: Path | None) -> None:
        self._path, stored = path, _read(path) if path else _Stored()
        self.memory, self._blocks = stored.memory, stored.blocks
        self.blocked = _union(stored.blocks)
        self._revocations, self._has_other_revocations = stored.revocations, asyncio.Event()
        self._signed, self._taking = stored.signed, asyncio.Lock()
        self._list: Blocks | None = None  # the fleet's
        self._settled: set[int] = set()  # editions that it has lifted, or was compared with
        self._must_swap = asyncio.Event()
        self._heard: History | None = None
        self._checked: History | None = None  # under which `_list` was the fleet's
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

    def hear_of_revocations(self, checksum: int | None) -> None:
        if checksum not in (None, int.from_bytes(self._revocations[:CHECKSUM_BYTES])):
            self._has_other_revocations.set()

    def knows(self, history: History | None) -> bool:
        """Whether it has that fleet's blocklist. If not, a block may have been lifted."""
        return history == self._checked

    def lacks(self, forgotten: Collection[int]) -> bool:
        """Whether it has yet to fetch one of those editions. If so, any probe may be blocked."""
        if is_lacking := not self._settled.issuperset(forgotten):
            self._must_swap.set()
        return is_lacking

    async def run(self, relays: Callable[[], Sequence[Client]]) -> None:
        await asyncio.gather(
            self._follow(relays), self._compare(relays), self._keep_saving(), self._swap_all(relays)
        )

    async def _swap_all(self, relays: Callable[[], Sequence[Client]]) -> NoReturn:
        """A growth adds to them."""
        known: Sequence[Client] = ()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for relay in (each for each in relays() if each not in known):
                    tasks.create_task(self._keep_swapping(relay))
                known = relays()
                await asyncio.sleep(REPORT_S)

    async def _keep_swapping(self, relay: Client) -> NoReturn:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._must_swap.wait(), REPORT_S if self._kept() else None)
            self._must_swap.clear()
            with suppress(RpcError):
                await self._swap(relay)
            await asyncio.sleep(RETRY_S)

    async def _swap(self, relay: Client) -> None:
        if self._list is None:
            return
        theirs = await relay.call(SWAP, Swap(self._settled), SWAP_S)
        if theirs.given:
            await self._take(theirs.given, is_forgotten=True)
        for id in {each.edition for each in self._kept()} - theirs.has:
            await relay.call(SWAP, Swap(self._settled, self._signed.get(id)), SWAP_S)

    async def _take(self, blocks: Blocks, *, is_forgotten: bool) -> None:
        async with self._taking:
            id, held = blocks.edition.id, self._blocks
            if is_forgotten:
                held = held | {id: _prefixes(blocks)}
            in_force = self._list if is_forgotten and self._list else blocks
            merged = await asyncio.to_thread(_merged, held, in_force)
            self.blocked = await asyncio.to_thread(_union, merged)
            signed = self._signed | {id: replace(blocks, edition=Edition(id))}
            self._signed = {each: signed[each] for each in signed.keys() & merged.keys()}
            self._blocks, self._list = merged, in_force
            self._settled |= {id, *held, *in_force.edition.replaces}
        self._has_changed.set()
        if self._kept():
            self._has_news.set()
            self._must_swap.set()
        for kept in self._kept():
            log.warning("the fleet has forgotten a block of %s, which this agent keeps", kept)

    async def _compare(self, relays: Callable[[], Sequence[Client]]) -> NoReturn:
        while True:
            await self._has_other_revocations.wait()
            await _with_any(relays(), self._exchange, self._has_other_revocations)

    async def _exchange(self, relay: Client) -> None:
        self._revocations = await relay.call(REVOCATIONS, self._revocations, FETCH_S)
        self._has_changed.set()

    async def _follow(self, relays: Callable[[], Sequence[Client]]) -> NoReturn:
        while True:
            keeps_asking = self._kept() or not self._is_signed
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), REPORT_S if keeps_asking else None)
            await _with_any(relays(), self._ask, self._has_news)

    async def _ask(self, relay: Client) -> None:
        if (history := self._heard) is None:
            return
        enquiry = Enquiry(history, self._list.edition.id if self._list else None, self._kept())
        enquiry.is_signed = self._is_signed
        if blocks := await _fetch(relay, enquiry):
            await self._take(blocks, is_forgotten=False)
        self._checked = history

    @property
    def _is_signed(self) -> bool:
        return self._list is None or bool(self._list.signature)

    def _kept(self) -> tuple[Kept, ...]:
        if self._list is None:
            return ()
        others = [each for each in self._blocks.items() if each[0] != self._list.edition.id]
        return tuple(Kept(id, len(blocks), blocks[0]) for id, blocks in others[:MAX_KEPT])

    async def _keep_saving(self) -> None:
        while self._path:
            await self._has_changed.wait()
            self._has_changed.clear()
            stored = _Stored(self.memory, self._blocks, self._revocations, self._signed)
            try:
                await asyncio.to_thread(_write, self._path, stored)
            except OSError as error:
                log.warning("the blocklist will not outlast this process yet: %s", error)
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_changed.wait(), REWRITE_S)
                self._has_changed.set()


async def _with_any(
    relays: Sequence[Client], ask: Callable[[Client], Awaitable[None]], is_due: asyncio.Event
) -> None:
    """It stays due unless one of them answers."""
    is_due.clear()
    for relay in relays:
        with suppress(RpcError):
            return await ask(relay)
    await asyncio.sleep(RETRY_S)
    is_due.set()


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
