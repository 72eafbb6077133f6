"""The control store for one machine: an SQLite file that one process owns and serves."""

import asyncio
import secrets
import sqlite3
from pathlib import Path
from typing import cast

import msgspec

from hopfleet.control.store import TIMEOUT_S, Prefix, Values, check_swap, each_prefix
from hopfleet.control.tenure import ERA_KEY
from hopfleet.core.errors import InputError
from hopfleet.net import Client, Method, Network, Server, Unavailable

FORMAT_VERSION = 1
MAX_LISTING_BYTES = 64 << 20


class Swap(msgspec.Struct):
    expect: dict[str, bytes | None]
    write: dict[str, bytes | None]


_GET = Method("control.get", str, list[bytes])
_GET_ALL: Method[Prefix, dict[str, bytes]] = Method(
    "control.get_all", cast(type, Prefix), dict[str, bytes], max_bytes=MAX_LISTING_BYTES
)
_SWAP = Method("control.swap", Swap, bool)


class EmbeddedStore:
    """A `ControlStore` that calls the process running `serve`."""

    def __init__(self, network: Network, address: str) -> None:
        self._client = Client(network, address)

    async def get(self, key: str) -> bytes | None:
        return next(iter(await self._client.call(_GET, key, TIMEOUT_S)), None)

    async def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        return await self._client.call(_GET_ALL, prefix, TIMEOUT_S)

    async def swap(self, expect: Values, write: Values) -> bool:
        check_swap(expect, write)
        return await self._client.call(_SWAP, Swap(dict(expect), dict(write)), TIMEOUT_S)

    async def close(self) -> None:
        self._client.close()


async def serve(path: Path, network: Network, address: str, *, fleet_stopped: bool = False) -> None:
    """Serve the file until cancelled.

    The file may be an old copy, or new in place of a lost one, so a start opens a new era, in
    which no role is taken without a wait. `fleet_stopped` saves that wait by vouching that
    nothing is running which holds a tenure or a lease.
    """
    database = _Database(path)
    server = Server(network)
    try:
        if not fleet_stopped:
            database.swap({}, {ERA_KEY: secrets.token_hex(8).encode()})
        server.handle(_GET, lambda key, _: database.get(key))
        server.handle(_GET_ALL, lambda prefix, _: database.get_all(prefix))
        server.handle(_SWAP, lambda swap, _: database.swap(swap.expect, swap.write))
        await server.listen(address)
        await asyncio.Event().wait()
    finally:
        server.close()
        database.close()


class _Database:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._sql = sql = sqlite3.connect(path, timeout=1)
        try:
            sql.execute("PRAGMA locking_mode = EXCLUSIVE")
            sql.execute("PRAGMA journal_mode = WAL")
            sql.execute("PRAGMA synchronous = FULL")
            (version,) = sql.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise sqlite3.DatabaseError(f"format {version} is from another release")
            sql.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB)")
            sql.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        except sqlite3.DatabaseError as error:
            sql.close()
            raise InputError(f"{path}: {error}") from None

    def get(self, key: str) -> list[bytes]:
        rows = self._sql.execute("SELECT value FROM entries WHERE key = ?", (key,))
        return [value for (value,) in rows]

    def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        query = "SELECT key, value FROM entries WHERE key >= ?1 AND key < ?1 || x'ff' ORDER BY key"
        return dict(row for each in each_prefix(prefix) for row in self._sql.execute(query, [each]))

    def swap(self, expect: Values, write: Values) -> bool:
        if any(self.get(key) != ([] if old is None else [old]) for key, old in expect.items()):
            return False
        try:
            with self._sql:
                for key, value in write.items():
                    if value is None:
                        self._sql.execute("DELETE FROM entries WHERE key = ?", (key,))
                    else:
                        self._sql.execute("REPLACE INTO entries VALUES (?, ?)", (key, value))
        except sqlite3.OperationalError as error:  # such as a full disk
            raise Unavailable(f"the control store cannot write: {error}") from None
        return True

    def close(self) -> None:
        self._sql.close()
