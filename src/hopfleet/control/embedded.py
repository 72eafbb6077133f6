"""The control store for one machine: an SQLite file that one process owns and serves."""

import asyncio
import logging
import secrets
import sqlite3
import zlib
from pathlib import Path
from typing import cast

import msgspec

from hopfleet.control.role_lease import ERA_KEY
from hopfleet.control.store import TIMEOUT_S, Prefix, Values, check_swap, each_prefix
from hopfleet.core.errors import InputError
from hopfleet.net import Client, Method, Network, Server, Unavailable

FORMAT_VERSION = 1
MAX_LISTING_BYTES = 64 << 20
_CHECKSUMS = 1 << 31
# Errors that say nothing against the file.
_HINDRANCES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
)

log = logging.getLogger(__name__)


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
    nothing is running which holds a role lease or a lease.
    """
    try:
        database = _Database(path)
    except _Damaged as error:
        log.error("%s. It is made anew, which loses nothing.", error)
        path.with_name(f"{path.name}-wal").unlink(missing_ok=True)
        path.replace(path.with_suffix(".damaged"))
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


class _Damaged(InputError):
    pass


def _checksum(entries: Values) -> int:
    rows = (f"{key}\0".encode() + value for key, value in entries.items() if value is not None)
    return sum(map(zlib.crc32, rows)) % _CHECKSUMS


class _Database:
    """SQLite checks no contents. So the header's `application_id` holds a checksum of the rows."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._sql = sql = sqlite3.connect(path, timeout=1)
        is_foreign = False
        try:
            sql.execute("PRAGMA locking_mode = EXCLUSIVE")
            sql.execute("PRAGMA journal_mode = WAL")
            sql.execute("PRAGMA synchronous = FULL")
            (version,) = sql.execute("PRAGMA user_version").fetchone()
            (stored,) = sql.execute("PRAGMA application_id").fetchone()
            if not (is_foreign := version not in (0, FORMAT_VERSION)):
                sql.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB)")
            self._checksum = (FORMAT_VERSION + _checksum(self.get_all(""))) % _CHECKSUMS
            (verdict,) = sql.execute("PRAGMA integrity_check").fetchone()
            if verdict != "ok" or ((stored or is_foreign) and stored != self._checksum):
                raise ValueError("its rows fail their checks")
            sql.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        except (sqlite3.DatabaseError, TypeError, ValueError) as error:
            sql.close()
            if is_foreign:
                raise InputError(f"{path}: format {version} is from another release") from None
            is_hindered = getattr(error, "sqlite_errorcode", 0) & 0xFF in _HINDRANCES
            raise (InputError if is_hindered else _Damaged)(f"{path}: {error}") from None

    def get(self, key: str) -> list[bytes]:
        rows = self._sql.execute("SELECT value FROM entries WHERE key = ?", (key,))
        return [value for (value,) in rows]

    def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        query = "SELECT key, value FROM entries WHERE key >= ?1 AND key < ?1 || x'ff' ORDER BY key"
        return dict(row for each in each_prefix(prefix) for row in self._sql.execute(query, [each]))

    def swap(self, expect: Values, write: Values) -> bool:
        if any(self.get(key) != ([] if old is None else [old]) for key, old in expect.items()):
            return False
        replaced = {key: value for key in write for value in self.get(key)}
        checksum = (self._checksum - _checksum(replaced) + _checksum(write)) % _CHECKSUMS
        try:
            with self._sql:
                for key, value in write.items():
                    if value is None:
                        self._sql.execute("DELETE FROM entries WHERE key = ?", (key,))
                    else:
                        self._sql.execute("REPLACE INTO entries VALUES (?, ?)", (key, value))
                if checksum != self._checksum:
                    self._sql.execute(f"PRAGMA application_id = {checksum}")
        except sqlite3.OperationalError as error:  # such as a full disk
            raise Unavailable(f"the control store cannot write: {error}") from None
        self._checksum = checksum
        return True

    def close(self) -> None:
        self._sql.close()
