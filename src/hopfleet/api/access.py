"""Who may ask what. Reading on loopback is free; everything else needs a token that allows it."""

import asyncio
import hmac
import logging
import math
import ssl
import time
from base64 import b64decode
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path

from aiohttp import web

from hopfleet.core.access import FOLLOW_S, VALID_S, Entry
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.net.identity import coordinator_file
from hopfleet.net.network import is_loopback, join_address, split_address, tls_context
from hopfleet.net.tokens import NAMED_PREFIX, Scope, accepted_tokens, digest_of, token_file

LOOKUP_TIMEOUT_S = VALID_S - FOLLOW_S
RECHECK_S = 0.25  # while a request is being answered

log = logging.getLogger(__name__)


def api_url(listen: str, replica: str | None = None) -> str:
    """Where others find an API that listens at `listen` beside the replica at HOST:PORT."""
    bound, port = split_address(listen)
    if is_loopback(bound):
        return f"http://{listen}"
    host, _ = split_address(replica or listen)
    return f"https://{join_address(host, port)}"


class Access:
    def __init__(
        self,
        host: str,
        credentials: Path | None,
        entries: Callable[[], Awaitable[list[Entry]]],
        leaked: Callable[[], frozenset[str]] = frozenset,
    ) -> None:
        self._entries, self._named = entries, dict[str, Entry]()
        self._asking, self._asked_at = asyncio.Lock(), -math.inf
        self.tls: ssl.SSLContext | None = None
        self._leaked = leaked
        self._tokens = lru_cache(1)(partial(_shared_tokens, credentials))
        is_missing = self._tokens(leaked()) == {}
        if not is_loopback(host):
            if not credentials or is_missing:
                raise InputError(
                    f"listening on {host} needs credentials that include an API token; "
                    "`hopfleet credentials` makes them"
                )
            self.tls = tls_context(coordinator_file(credentials), server=True)
            self.tls.verify_mode = ssl.CERT_NONE

    @asynccontextmanager
    async def admitted(self, request: web.Request, needed: Scope) -> AsyncIterator[str]:
        """Yield who asks, for the log. The block ends as soon as they would be refused."""
        caller = await self._check(request, needed)
        if not _offered(request, needed is Scope.READ).startswith(NAMED_PREFIX):
            yield caller
            return

        async def until_refused() -> Exception:
            while True:
                await asyncio.sleep(RECHECK_S)
                try:
                    await self._check(request, needed)
                except (web.HTTPError, HopfleetError, TimeoutError) as error:
                    term.reschedule(0)
                    return error

        watch = asyncio.create_task(until_refused())
        try:
            async with asyncio.timeout(None) as term:
                yield caller
        except TimeoutError:
            if not term.expired():
                raise
            if request.writer.output_size and request.transport:  # too late for an answer
                request.transport.abort()
            raise watch.result() from None
        finally:
            watch.cancel()

    async def _check(self, request: web.Request, needed: Scope) -> str:
        reading = needed is Scope.READ
        # The Host test keeps out a web page that points its own name at loopback.
        if reading and not self.tls and is_loopback(_named_host(request)):
            return "a local reader"
        wanted = f"a token with the scope `{needed.name.lower()}`"
        if needed <= Scope.TRACE:
            wanted = f"the token in the credentials' {token_file(Path(), needed)}, or {wanted}"
        reason = f"this needs {wanted}"
        if (holder := await self._holder(_offered(request, reading))) is None:
            challenge = 'Basic realm="hopfleet"' if reading else "Bearer"
            raise web.HTTPUnauthorized(reason=reason, headers={"WWW-Authenticate": challenge})
        name, scope = holder
        if scope < needed:
            raise web.HTTPForbidden(reason=reason)
        return f"{name} at {request.remote}"

    async def _holder(self, offered: bytes) -> tuple[str, Scope] | None:
        for token, scope in (self._tokens(self._leaked()) or {}).items():
            if hmac.compare_digest(offered, token):
                return str(token_file(Path(), scope)), scope
        if not offered.startswith(NAMED_PREFIX):
            return None
        # A server that cannot tell whether a token is revoked accepts none.
        async with asyncio.timeout(LOOKUP_TIMEOUT_S), self._asking:
            if (now := time.monotonic()) > self._asked_at + FOLLOW_S:
                self._named = {each.digest: each for each in await self._entries()}
                self._asked_at = now
        entry = self._named.get(digest_of(offered))
        return (entry.key, Scope[entry.scope.upper()]) if entry and not entry.revoked else None


def _shared_tokens(credentials: Path | None, leaked: frozenset[str]) -> dict[bytes, Scope] | None:
    """None if this machine has yet to be given the new ones, which must not end its replica."""
    try:
        return accepted_tokens(credentials, leaked) if credentials else {}
    except InputError as error:
        log.error("only named tokens are accepted: %s", error)
        return None


def _named_host(request: web.Request) -> str:
    try:
        return request.url.host or ""
    except ValueError:
        raise InputError("the Host header is not HOST or HOST:PORT") from None


def _offered(request: web.Request, reading: bool) -> bytes:
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    with suppress(ValueError):
        if scheme.lower() == "bearer":
            return value.encode()
        # A browser repeats a password by itself, even for another site's form, so it only reads.
        if scheme.lower() == "basic" and reading:
            return b64decode(value).partition(b":")[2]
    return b""
