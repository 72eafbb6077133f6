"""Revocations as agents keep them for the fleet, which a restore onto empty disks makes forget.

They are signed, so an agent can only repeat what the fleet has once said.
"""

import asyncio
import hmac
import logging
import zlib
from collections.abc import Iterable
from typing import NoReturn

import msgspec

from hopfleet.core.access import FOLLOW_S, Entry
from hopfleet.net import Peer, Server
from hopfleet.relay.calls import REVOCATIONS
from hopfleet.store import Store

_SIGNATURE_BYTES = 32

log = logging.getLogger(__name__)


class Revocations:
    """`key` is a secret that all replicas have, and that is in no backup."""

    def __init__(self, store: Store, key: bytes) -> None:
        self.checksum: int | None = None  # of what an agent should have
        self._store, self._key = store, key

    def mount(self, server: Server) -> None:
        server.handle(REVOCATIONS, self._exchange)

    async def run(self) -> NoReturn:
        while True:
            self.checksum = zlib.crc32(self._signed((await self._store.access()).values()))
            await asyncio.sleep(FOLLOW_S)

    async def _exchange(self, kept: bytes, peer: Peer) -> bytes:
        signature, body = kept[:_SIGNATURE_BYTES], kept[_SIGNATURE_BYTES:]
        entries = await self._store.access()
        if hmac.compare_digest(signature, hmac.digest(self._key, body, "sha256")):
            known = msgspec.msgpack.decode(body, type=list[Entry])
            lost = [e for e in known if e.key not in entries or e[:2] > entries[e.key][:2]]
            for each in lost:
                log.warning("%s is revoked again, as agent %s remembers", each.key, peer.name)
            entries = await self._store.access(*lost) if lost else entries
        return self._signed(entries.values())

    def _signed(self, entries: Iterable[Entry]) -> bytes:
        """A token whose name has been granted anew was revoked in the turn before."""
        revoked = sorted(
            Entry(each.turn - (not each.revoked), True, each.kind, each.name, time=each.time)
            for each in entries
            if each.revoked or (each.kind == "token" and each.turn > 1)
        )
        body = msgspec.msgpack.encode(revoked)
        return hmac.digest(self._key, body, "sha256") + body if revoked else b""
