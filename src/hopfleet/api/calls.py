"""Routes as typed functions: a signature gives the query, the body and the answer."""

import inspect
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeVar

import msgspec
from aiohttp import web

from hopfleet.api.backend import Backend
from hopfleet.api.feed import Feed
from hopfleet.api.history import Recorder
from hopfleet.api.library import Library
from hopfleet.core.errors import InputError
from hopfleet.net.tokens import Scope

T = TypeVar("T")
Handler: TypeAlias = Callable[..., Awaitable[Any]]

TIMEOUT_S = 120.0  # a map may first have to be fetched from another replica
MAX_QUESTION_BYTES = 1 << 26
CALLER = web.RequestKey("caller", str)
COMMANDS, MAINTENANCE = "/v1/commands", "/v1/maintenance"


@dataclass
class Call:
    """One request, with what the server has to answer it."""

    request: web.Request
    backend: Backend
    library: Library
    recorder: Recorder
    feed: Feed
    answered_from: int | None = None  # a map's version
    map_id: str = ""

    async def version(self, name: str = "") -> int:
        """Of the named map, or the URL's. Resolved once, so that no answer mixes two maps."""
        if self.answered_from is None:
            name = name or self.request.match_info["version"]
            self.answered_from, self.map_id = await self.library.identify(name)
        return self.answered_from

    async def ask(self, question: Callable[..., T], *arguments: object) -> T:
        return await self.library.ask(question, await self.version(), *arguments)

    async def study(self, question: Callable[..., T], *arguments: Hashable) -> T:
        return await self.library.study(question, [await self.version()], *arguments)


class Route:
    """After the Call, a handler takes the query's parameters, or the JSON `body`."""

    def __init__(
        self, method: str, path: str, handler: Handler, timeout_s: float, media: Sequence[str]
    ) -> None:
        self.media = media  # the types of an answer that is no JSON
        self.method, self.path, self.handler, self.timeout_s = method, path, handler, timeout_s
        signature = inspect.signature(handler)
        _, *parameters = signature.parameters.values()
        self.answer = signature.return_annotation
        self.body = next((p.annotation for p in parameters if p.name == "body"), None)
        fields = [
            (p.name, p.annotation, msgspec.NODEFAULT if p.default is p.empty else p.default)
            for p in parameters
            if p.name != "body"
        ]
        self.only_reads = method == "GET" or path.startswith("/v1/maps/")  # a map never changes
        acting = Scope.OPERATE if path.startswith((COMMANDS, MAINTENANCE)) else Scope.TRACE
        self.scope = Scope.READ if self.only_reads else acting
        self.query = msgspec.defstruct("Query", fields)

    async def arguments(self, request: web.Request) -> dict[str, Any]:
        try:
            query = msgspec.convert(dict(request.query), self.query, strict=False)
            arguments = msgspec.structs.asdict(query)
            if self.body and self.only_reads:
                request = request.clone(client_max_size=MAX_QUESTION_BYTES)
            if self.body:
                arguments["body"] = msgspec.json.decode(await request.read(), type=self.body)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InputError(str(error)) from None
        return arguments


class Routes(list[Route]):
    def add(
        self,
        path: str,
        method: str = "GET",
        timeout_s: float = TIMEOUT_S,
        media: Sequence[str] = (),
    ) -> Callable[[Handler], Handler]:
        def register(handler: Handler) -> Handler:
            self.append(Route(method, path, handler, timeout_s, media))
            return handler

        return register
