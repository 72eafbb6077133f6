"""One read of the control store, shared by everything in a process that watches it."""

import math
import time

from hopfleet.control.store import ControlStore, Prefix, Values
from hopfleet.net import Unavailable

STALE_S = 0.5


class Mirror:
    """A `ControlStore` whose reads may be STALE_S old. Swaps go to the real one.

    That is enough to wait for a vacancy on, because the claim is a swap that checks it again.
    """

    def __init__(self, store: ControlStore, prefix: Prefix = "") -> None:
        self._store, self._prefix = store, prefix
        self._records: dict[str, bytes] = {}
        self._asked_at = self._answered_at = -math.inf

    async def refresh(self) -> None:
        asked_at = time.monotonic()
        records = await self._store.get_all(self._prefix)
        if asked_at >= self._asked_at:  # or a slow answer would undo a newer one
            self._records, self._asked_at, self._answered_at = records, asked_at, time.monotonic()

    @property
    def fresh(self) -> bool:
        return time.monotonic() < self._answered_at + STALE_S

    async def get(self, key: str) -> bytes | None:
        return (await self.get_all(key)).get(key)

    async def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        if not self.fresh:
            raise Unavailable("the control store has not answered lately")
        return {key: value for key, value in self._records.items() if key.startswith(prefix)}

    async def swap(self, expect: Values, write: Values) -> bool:
        return await self._store.swap(expect, write)

    async def close(self) -> None:
        await self._store.close()
