"""The HTTP API's secrets, which browsers and scrapers can present, unlike a certificate."""

import hashlib
import hmac
import secrets
from base64 import b64decode
from enum import IntEnum
from pathlib import Path

from hopfleet.core.errors import InputError

NAMED_PREFIX = b"hopfleet_"
TOKEN_VARIABLE = "HOPFLEET_TOKEN"
WEBHOOK_PREFIX = b"whsec_"


class Scope(IntEnum):
    """What a token allows. Each includes those before it."""

    READ = 1
    TRACE = 2
    OPERATE = 3  # only a named token can


def new_token() -> str:
    return NAMED_PREFIX.decode() + secrets.token_hex()


def digest_of(token: bytes) -> str:
    return hashlib.sha256(token).hexdigest()[:32]


def token_file(directory: Path, scope: Scope) -> Path:
    return directory / {Scope.READ: "read.token", Scope.TRACE: "api.token"}[scope]


def webhook_file(directory: Path) -> Path:
    return directory / "webhook.secret"


def webhook_key(directory: Path) -> bytes:
    path = webhook_file(directory)
    try:
        if key := b64decode(path.read_bytes().strip().removeprefix(WEBHOOK_PREFIX), validate=True):
            return key
        raise ValueError("it is empty")
    except (OSError, ValueError) as error:
        cause = getattr(error, "strerror", error)
        raise InputError(f"{path}: {cause}; `hopfleet credentials` makes this secret") from None


def accepted_tokens(directory: Path) -> dict[bytes, Scope]:
    """The readers' token is derived from the other, so a server needs only that one's file."""
    path = token_file(directory, Scope.TRACE)
    if not (path.exists() and (token := path.read_bytes().strip())):
        return {}
    return {token: Scope.TRACE, hmac.digest(token, b"read", "sha256").hex().encode(): Scope.READ}
