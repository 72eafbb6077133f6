"""Keeps clients that never finish a request from crowding out the others."""

import asyncio
import resource
from collections.abc import Callable

from aiohttp import web

IDLE_S = 10.0  # for a TLS handshake, and for each request's headers
MAX_IDLE = 4096


class IdleConnections:
    """Those that wait for a request. Past a limit, the longest wait ends to make room."""

    def __init__(self) -> None:
        files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._limit = min(MAX_IDLE, files // 2)  # the rest are for answers
        self._oldest_first: dict[web.RequestHandler, None] = {}

    def accept(self, make: Callable[[], web.RequestHandler]) -> asyncio.Protocol:
        self._enter(connection := make())
        return connection

    def answering(self, request: web.Request) -> None:
        """Call from the request's task, which ends once the response is written."""
        connection, task = request.protocol, asyncio.current_task()
        assert task
        self._oldest_first.pop(connection, None)
        task.add_done_callback(lambda _: self._enter(connection))

    def _enter(self, connection: web.RequestHandler) -> None:
        self._oldest_first[connection] = None
        if len(self._oldest_first) > self._limit:
            del self._oldest_first[oldest := next(iter(self._oldest_first))]
            oldest.force_close()
