"""Who may ask what. Reading on loopback is free; everything else needs a token that allows it."""

import hmac
import ssl
from base64 import b64decode
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from hopfleet.core.errors import InputError
from hopfleet.net.identity import coordinator_file
from hopfleet.net.network import is_loopback, join_address, split_address, tls_context
from hopfleet.net.tokens import Scope, accepted_tokens, token_file


def api_url(listen: str, replica: str | None = None) -> str:
    """Where others find an API that listens at `listen` beside the replica at HOST:PORT."""
    bound, port = split_address(listen)
    if is_loopback(bound):
        return f"http://{listen}"
    host, _ = split_address(replica or listen)
    return f"https://{join_address(host, port)}"


class Access:
    def __init__(self, host: str, credentials: Path | None) -> None:
        self.tls: ssl.SSLContext | None = None
        self._tokens = accepted_tokens(credentials) if credentials else {}
        if not is_loopback(host):
            if not (credentials and self._tokens):
                raise InputError(
                    f"listening on {host} needs credentials that include an API token; "
                    "`hopfleet credentials` makes them"
                )
            self.tls = tls_context(coordinator_file(credentials), server=True)
            self.tls.verify_mode = ssl.CERT_NONE

    def check(self, request: web.Request, reading: bool) -> None:
        # The Host test keeps out a web page that points its own name at loopback.
        if reading and not self.tls and is_loopback(_named_host(request)):
            return
        needed = Scope.READ if reading else Scope.TRACE
        reason = f"this needs the token in the credentials' {token_file(Path(), needed)}"
        if (scope := self._scope(_offered(request, reading))) is None:
            challenge = 'Basic realm="hopfleet"' if reading else "Bearer"
            raise web.HTTPUnauthorized(reason=reason, headers={"WWW-Authenticate": challenge})
        if scope < needed:
            raise web.HTTPForbidden(reason=reason)

    def _scope(self, offered: bytes) -> Scope | None:
        tokens = self._tokens.items()
        return next((scope for each, scope in tokens if hmac.compare_digest(offered, each)), None)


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
