"""The control store for several machines: etcd, through its JSON gateway."""

import asyncio
import re
from base64 import b64decode, b64encode
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any, TypeAlias

import aiohttp

from hopfleet.control.hedging import first_answer
from hopfleet.control.store import TIMEOUT_S, Prefix, Values, check_swap, each_prefix
from hopfleet.net import Unavailable
from hopfleet.net.network import tls_context

NAMESPACE = b"hopfleet/1/"  # with the version of what is stored
WRITE_TIMEOUT_S = 2.0  # a write that was passed to a dead leader is never answered

Json: TypeAlias = dict[str, Any]  # the gateway leaves out zeros, and quotes 64-bit integers

_FSYNCS = re.compile(r"^etcd_disk_wal_fsync_duration_seconds_(count|sum) (\S+)$", re.MULTILINE)


class Gateway:
    """Calls to single members. Belongs to the event loop that first uses it."""

    def __init__(self, credentials: Path) -> None:
        self._context = tls_context(credentials)

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self._context))

    async def post(self, endpoint: str, path: str, body: Json, timeout_s: float) -> Json:
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.post(f"https://{endpoint}/v3/{path}", json=body) as response,
            ):
                reply: Json = await response.json()
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"etcd at {endpoint}: {str(error) or 'no answer in time'}") from None
        if not response.ok:
            raise Unavailable(f"etcd at {endpoint}: {reply.get('message')}")
        return reply

    async def contents(self, endpoint: str, revision: int = 0) -> tuple[int, list[Json]]:
        """A member's revision, and its own copy of all keys: the latest, or as of `revision`."""
        everything = {"key": _key(""), "range_end": _key("", b"\xff"), "serializable": True}
        reply = await self.post(
            endpoint, "kv/range", everything | {"revision": revision}, TIMEOUT_S
        )
        return int(reply["header"]["revision"]), reply.get("kvs", [])

    async def fsyncs(self, endpoint: str) -> tuple[float, float]:
        """How often a member has synced its log, and the seconds that this took."""
        with suppress(aiohttp.ClientError, OSError, KeyError):
            async with (
                asyncio.timeout(TIMEOUT_S),
                self._session.get(f"https://{endpoint}/metrics") as response,
            ):
                found = dict(_FSYNCS.findall(await response.text()))
            return float(found["count"]), float(found["sum"])
        raise Unavailable(f"etcd at {endpoint} gave no figures on its disk")

    async def cluster_release(self, endpoint: str) -> tuple[int, ...]:
        """The minor release that a member's cluster speaks, or () if that is not decided yet."""
        with suppress(aiohttp.ClientError, OSError, KeyError, ValueError):
            async with (
                asyncio.timeout(TIMEOUT_S),
                self._session.get(f"https://{endpoint}/version") as response,
            ):
                said = (await response.json())["etcdcluster"]
            return tuple(map(int, re.findall(r"\d+", said)[:2]))
        raise Unavailable(f"etcd at {endpoint} gave no version")

    async def lists_members(self, peer_url: str) -> bool:
        """As a member without a log asks of the others when it starts. This needs no leader."""
        with suppress(aiohttp.ClientError, OSError):
            async with (
                asyncio.timeout(TIMEOUT_S),
                self._session.get(f"{peer_url}/members") as response,
            ):
                return response.ok
        return False

    async def close(self) -> None:
        await self._session.close()


class EtcdStore:
    """A `ControlStore` on the members at `endpoints` (HOST:PORT, the nearest first)."""

    def __init__(self, endpoints: Sequence[str], credentials: Path) -> None:
        self._endpoints = list(endpoints)  # the last to answer comes first
        self._gateway = Gateway(credentials)

    async def get(self, key: str) -> bytes | None:
        _, reply = await self._read("kv/range", {"key": _key(key)})
        return _records([reply]).get(key)

    async def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        # No UTF-8 text holds the byte 0xFF.
        ranges = [{"key": _key(p), "range_end": _key(p, b"\xff")} for p in each_prefix(prefix)]
        _, reply = await self._read("kv/txn", {"success": [{"request_range": r} for r in ranges]})
        return _records([each["response_range"] for each in reply["responses"]])

    async def swap(self, expect: Values, write: Values) -> bool:
        check_swap(expect, write)
        transaction = {
            "compare": [_compare(key, value) for key, value in expect.items()],
            "success": [_operation(key, value) for key, value in write.items()],
        }
        return bool((await self.send("kv/txn", transaction)).get("succeeded"))

    async def go_through(self, endpoint: str) -> None:
        """From now on. Raise Unavailable unless that member has a quorum."""
        await self._gateway.post(endpoint, "kv/range", {"key": _key("")}, TIMEOUT_S)
        self._endpoints.sort(key=lambda each: each != endpoint)

    async def send(self, path: str, body: Json) -> Json:
        """Make a call that must not be repeated. A read first finds a member with a quorum."""
        endpoint, _ = await self._read("kv/range", {"key": _key("")})
        return await self._gateway.post(endpoint, path, body, WRITE_TIMEOUT_S)

    async def close(self) -> None:
        await self._gateway.close()

    async def _read(self, path: str, request: Json) -> tuple[str, Json]:
        return await first_answer(
            self._endpoints,
            lambda endpoint: self._gateway.post(endpoint, path, request, TIMEOUT_S),
            "no etcd member with a quorum answered",
        )


def _records(ranges: list[Json]) -> dict[str, bytes]:
    return {
        b64decode(pair["key"])[len(NAMESPACE) :].decode(): b64decode(pair.get("value", ""))
        for each in ranges
        for pair in each.get("kvs", ())
    }


def _key(key: str, suffix: bytes = b"") -> str:
    return b64encode(NAMESPACE + key.encode() + suffix).decode()


def _compare(key: str, value: bytes | None) -> Json:
    if value is None:
        return {"key": _key(key), "target": "VERSION", "version": 0}
    return {"key": _key(key), "target": "VALUE", "value": b64encode(value).decode()}


def _operation(key: str, value: bytes | None) -> Json:
    if value is None:
        return {"request_delete_range": {"key": _key(key)}}
    return {"request_put": {"key": _key(key), "value": b64encode(value).decode()}}


NO_OP = {"success": [_operation("", None)]}  # a transaction that only adds an entry to the log
