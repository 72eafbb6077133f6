"""The HTTP API's secrets, which browsers and scrapers can present, unlike a certificate."""

import hashlib
import hmac
import secrets
from base64 import b64decode
from collections.abc import Collection
from enum import IntEnum
from itertools import count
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


def accepted_tokens(directory: Path, leaked: Collection[str] = ()) -> dict[bytes, Scope]:
    """The readers' token is the first of a chain from the other that is not revoked, so a server
    needs no file of it."""
    path, revoked = token_file(directory, Scope.TRACE), read_revoked(directory).union(leaked)
    if not (path.exists() and (token := path.read_bytes().strip())):
        return {}
    if digest_of(token) in revoked:
        raise InputError(f"{path} is revoked; replace it with the new one")
    chain = (hmac.digest(token, b"read" + b"+" * n, "sha256").hex().encode() for n in count())
    readers = next(each for each in chain if digest_of(each) not in revoked)
    return {token: Scope.TRACE, readers: Scope.READ}


def revoked_file(directory: Path) -> Path:
    return directory / "revoked.txt"


def read_revoked(directory: Path) -> set[str]:
    """The digests of shared tokens and of certificates."""
    try:
        return set((path := revoked_file(directory)).read_text("utf-8-sig").split())
    except FileNotFoundError:
        return set()
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {getattr(error, 'strerror', error)}") from None
