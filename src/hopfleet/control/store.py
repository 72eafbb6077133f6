"""The interface that both control stores offer."""

from collections.abc import Mapping
from typing import Protocol, TypeAlias

from hopfleet.net import Refused

# Both are inside etcd's defaults of 128 operations and 1.5 MiB.
MAX_SWAP_KEYS = 100
MAX_SWAP_BYTES = 1 << 20
TIMEOUT_S = 3.0

Values: TypeAlias = Mapping[str, bytes | None]  # None stands for an absent key
Prefix: TypeAlias = str | tuple[str, ...]  # as for `str.startswith`


class ControlStore(Protocol):
    """Linearizable. Every call may raise `Unavailable`, within about TIMEOUT_S."""

    async def get(self, key: str) -> bytes | None: ...

    async def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        """One snapshot of the keys that start with `prefix`, in order."""

    async def swap(self, expect: Values, write: Values) -> bool:
        """Make all the writes if all the expected values hold, and say whether they did.

        After `Unavailable` the swap may still take effect, at most once. Expect the old value of
        a key that is written, or a late swap can undo a newer one.
        """

    async def close(self) -> None: ...


def each_prefix(prefix: Prefix) -> list[str]:
    return [prefix] if isinstance(prefix, str) else sorted(prefix)


def check_swap(expect: Values, write: Values) -> None:
    items = [*expect.items(), *write.items()]
    if not all(key for key, _ in items):
        raise Refused("a key cannot be empty")
    if len(items) > MAX_SWAP_KEYS:
        raise Refused(f"a swap may name at most {MAX_SWAP_KEYS} keys")
    if sum(len(key.encode()) + len(value or b"") for key, value in items) > MAX_SWAP_BYTES:
        raise Refused(f"a swap may hold at most {MAX_SWAP_BYTES:,} bytes")
