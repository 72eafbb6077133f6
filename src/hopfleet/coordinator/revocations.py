"""Revocations as agents keep them for the fleet, which a restore onto empty disks makes forget.

They are signed, so an agent can only repeat what the fleet has once said.
"""

import asyncio
import logging
import zlib
from collections.abc import Callable, Iterable
from typing import NoReturn

import msgspec

from hopfleet.coordinator.seals import Seals
from hopfleet.core.access import FOLLOW_S, Entry
from hopfleet.net import Peer, Server
from hopfleet.relay.calls import CHECKSUM_BYTES, REVOCATIONS
from hopfleet.store import Store

RETURN_S = 7.0  # within which a running agent is in touch with a fleet that has started

log = logging.getLogger(__name__)


class Revocations:
    def __init__(self, store: Store, seals: Seals) -> None:
        self.checksum: int | None = None  # of what an agent should have
        self._store, self._seals = store, seals

    def mount(self, server: Server) -> None:
        server.handle(REVOCATIONS, self._exchange)

    async def run(self, is_announced: Callable[[], bool]) -> NoReturn:
        announced_s = 0.0
        while True:
            self.checksum = zlib.crc32(_revoked((await self._store.access()).values()))
            if (announced_s := announced_s + FOLLOW_S * is_announced()) > RETURN_S:
                await self._store.settle_access()
            await asyncio.sleep(FOLLOW_S)

    async def _exchange(self, kept: bytes, peer: Peer) -> bytes:
        entries = await self._store.access()
        if body := self._seals.opened(kept[CHECKSUM_BYTES:]):
            known = msgspec.msgpack.decode(body, type=list[Entry])
            lost = [e for e in known if e.key not in entries or e[:2] > entries[e.key][:2]]
            for each in lost:
                log.warning("%s is revoked again, as agent %s remembers", each.key, peer.name)
            entries = await self._store.access(*lost) if lost else entries
        elif kept:
            log.warning("agent %s keeps revocations that this fleet has not signed", peer.name)
        body = _revoked(entries.values())
        return zlib.crc32(body).to_bytes(CHECKSUM_BYTES) + self._seals.sealed(body) if body else b""


def _revoked(entries: Iterable[Entry]) -> bytes:
    """A token whose name has been granted anew was revoked in the turn before."""
    revoked = sorted(
        Entry(each.turn - (not each.revoked), True, each.kind, each.name, time=each.time)
        for each in entries
        if each.revoked or (each.kind == "token" and each.turn > 1)
    )
    return msgspec.msgpack.encode(revoked) if revoked else b""
