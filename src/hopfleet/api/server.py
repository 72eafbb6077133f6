"""The HTTP server: routes, access, errors and the web page's files."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hopfleet.api import openapi
from hopfleet.api.access import Access
from hopfleet.api.answers import HEALTH, ID_HEADER, VERSION_HEADER, Problem
from hopfleet.api.backend import Backend
from hopfleet.api.calls import CALLER, Call, Route
from hopfleet.api.connections import IDLE_S, IdleConnections
from hopfleet.api.feed import Feed
from hopfleet.api.history import SAMPLE_S, Recorder
from hopfleet.api.library import LOOKUP_TIMEOUT_S, Library
from hopfleet.api.routes import ROUTES
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.mapfile.checksums import Damaged
from hopfleet.maps import words
from hopfleet.net import join_address, split_address
from hopfleet.net.network import listen_host
from hopfleet.net.tokens import Scope

MAX_BODY_BYTES = 4096
SHUTDOWN_S = 0.25  # for requests in flight

PAGE = Path(__file__).parent / "page"
_HEADERS = {
    "Cache-Control": "no-cache",  # a cache must not answer with an older map
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}
_PROBLEMS = web.HTTPError, HopfleetError, OSError  # TimeoutError is an OSError

log = logging.getLogger(__name__)


@asynccontextmanager
async def serving(
    backend: Backend,
    listen: str,
    credentials: Path | None = None,
    leaked: Callable[[], frozenset[str]] = frozenset,
) -> AsyncIterator[str]:
    """Serve on HOST:PORT while the block runs, and yield the URL."""
    host, port = split_address(listen)
    access = Access(host, credentials, backend.access, leaked)
    server = _Server(backend, access)
    runner = web.AppRunner(
        server.app(), access_log=None, shutdown_timeout=SHUTDOWN_S, keepalive_timeout=IDLE_S
    )
    await runner.setup()
    assert runner.server
    recording = asyncio.create_task(server.record())
    try:
        listener = await asyncio.get_running_loop().create_server(
            partial(server.idle.accept, runner.server),
            listen_host(host),
            port,
            ssl=access.tls,
            ssl_handshake_timeout=IDLE_S if access.tls else None,
        )
        with closing(listener):
            address = join_address(*listener.sockets[0].getsockname()[:2])
            yield f"{'https' if access.tls else 'http'}://{address}"
    finally:
        recording.cancel()
        await runner.cleanup()
        server.library.close()


class _Server:
    def __init__(self, backend: Backend, access: Access) -> None:
        self.backend, self.access = backend, access
        self.library, self.recorder, self.feed = Library(backend), Recorder(), Feed(backend)
        self.idle = IdleConnections()
        self._scopes: dict[web.AbstractRoute, Scope] = {}

    def app(self) -> web.Application:
        app = web.Application(middlewares=[self._guard], client_max_size=MAX_BODY_BYTES)
        for route in ROUTES:
            for method in ("GET", "HEAD") if route.method == "GET" else (route.method,):
                added = app.router.add_route(method, route.path, partial(self._answer, route))
                self._scopes[added] = route.scope
        app.router.add_get("/v1/openapi.json", _description)
        app.router.add_get("/", _index)
        app.router.add_get("/page/vocabulary.js", _vocabulary)
        app.router.add_static("/page", PAGE)
        app.on_response_prepare.append(_add_headers)
        return app

    async def record(self) -> None:
        while True:
            await self.feed.known()  # so that paths still have their events when the leader is lost
            try:
                async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                    status = await self.backend.status()
                if status is None:
                    return
                self.recorder.record(status)
            except (HopfleetError, OSError) as error:
                log.debug("no sample: %s", error)
            await asyncio.sleep(SAMPLE_S)

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self.idle.answering(request)
        try:
            usual = Scope.READ if request.method in ("GET", "HEAD") else Scope.TRACE
            if request.path == HEALTH:
                return await handler(request)
            needed = self._scopes.get(request.match_info.route, usual)
            async with self.access.admitted(request, needed) as request[CALLER]:
                return await handler(request)
        except _PROBLEMS as error:
            return _problem(error)

    async def _answer(self, route: Route, request: web.Request) -> web.StreamResponse:
        call = Call(request, self.backend, self.library, self.recorder, self.feed)
        try:
            async with asyncio.timeout(route.timeout_s):
                answer = await route.handler(call, **await route.arguments(request))
            response = answer if isinstance(answer, web.StreamResponse) else _json(answer)
        except _PROBLEMS as error:
            response = _problem(error)
        if call.answered_from is not None:  # a refusal, too, holds for that map alone
            response.headers[VERSION_HEADER] = str(call.answered_from)
            response.headers[ID_HEADER] = call.map_id
        return response


def _problem(error: Exception) -> web.Response:
    if isinstance(error, web.HTTPError):
        kept = {name: text for name, text in error.headers.items() if name != "Content-Type"}
        return _json(Problem(error.reason), error.status, kept)
    if isinstance(error, InputError) and not isinstance(error, Damaged):  # another copy may do
        return _json(Problem(str(error)), 400)
    return _json(Problem(str(error) or "no answer in time"), 503, {"Retry-After": "1"})


def _json(answer: object, status: int = 200, headers: dict[str, str] | None = None) -> web.Response:
    body = msgspec.json.encode(answer) + b"\n"
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


async def _description(request: web.Request) -> web.Response:
    return _json(openapi.describe(ROUTES))


async def _vocabulary(request: web.Request) -> web.Response:
    tables = {name: value for name, value in vars(words).items() if name.isupper()}
    module = b"export default " + msgspec.json.encode(tables)
    return web.Response(body=module, content_type="text/javascript")


async def _index(request: web.Request) -> web.FileResponse:
    return web.FileResponse(PAGE / "index.html")


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)
