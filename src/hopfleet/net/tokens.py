"""The HTTP API's secrets, which browsers and scrapers can present, unlike a certificate."""

import hmac
from enum import IntEnum
from pathlib import Path


class Scope(IntEnum):
    """What a token allows. Each includes those before it."""

    READ = 1
    TRACE = 2


def token_file(directory: Path, scope: Scope) -> Path:
    return directory / {Scope.READ: "read.token", Scope.TRACE: "api.token"}[scope]


def accepted_tokens(directory: Path) -> dict[bytes, Scope]:
    """The readers' token is derived from the other, so a server needs only that one's file."""
    path = token_file(directory, Scope.TRACE)
    if not (path.exists() and (token := path.read_bytes().strip())):
        return {}
    return {token: Scope.TRACE, hmac.digest(token, b"read", "sha256").hex().encode(): Scope.READ}
