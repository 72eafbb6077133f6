"""Signs what agents keep for a fleet that goes back in time, so that none can make it up."""

import hmac
from pathlib import Path
from typing import Self

from hopfleet.net import coordinator_file

_SIGNATURE_BYTES = 32


class Seals:
    def __init__(self, key: bytes) -> None:
        self._key = key

    @classmethod
    def of(cls, credentials: Path, purpose: str) -> Self:
        """By a secret that all replicas have, and that is in no backup."""
        return cls(coordinator_file(credentials).read_bytes() + purpose.encode())

    def signature(self, body: bytes) -> bytes:
        return hmac.digest(self._key, body, "sha256")

    def has_signed(self, body: bytes, signature: bytes) -> bool:
        return hmac.compare_digest(signature, self.signature(body))

    def sealed(self, body: bytes) -> bytes:
        return self.signature(body) + body

    def opened(self, sealed: bytes) -> bytes | None:
        signature, body = sealed[:_SIGNATURE_BYTES], sealed[_SIGNATURE_BYTES:]
        return body if self.has_signed(body, signature) else None
