"""The two streams on either side of a relay. On both, an empty request asks for a sign of life."""

from collections.abc import Callable
from typing import Annotated, Generic, TypeVar

import msgspec

from hopfleet.core.directory import Directory
from hopfleet.core.probes import Ask, Grant
from hopfleet.net import Method, Role

PING_S = 0.5  # of silence
SILENT_S = 1.5  # after which a line or a trunk is not relied on
MOST_ROWS = 4_096  # probes or results, at which a message leaves at once
MAX_TRUNK_BYTES = 64 << 20

T = TypeVar("T")
Index = Annotated[int, msgspec.Meta(ge=0)]


class Reach(msgspec.Struct, frozen=True):
    directory: Directory = Directory()  # of the shards that answer a relay
    is_all: bool = False  # it is sure that no other shard has an owner


class Delivery(msgspec.Struct, array_like=True, gc=False):
    grants: list[tuple[Index, Grant]]  # by shard
    reach: Reach | None = None


class Forwarded(msgspec.Struct, array_like=True, gc=False):
    relay: str
    asks: list[Ask]


LINE = Method("line", list[tuple[Index, Ask]], Delivery, callers={Role.AGENT})
TRUNK = Method("trunk", Forwarded, list[tuple[str, Grant]], max_bytes=MAX_TRUNK_BYTES)


class Outbox(Generic[T]):
    """Gathers the items of one message."""

    def __init__(self, send: Callable[[list[T]], None]) -> None:
        self.send = send
        self._items: list[T] = []
        self._rows = 0

    def add(self, item: T, rows: int) -> None:
        self._items.append(item)
        self._rows += 1 + rows
        if self._rows >= MOST_ROWS:
            self.flush()

    def flush(self) -> None:
        if items := self._items:
            self._items, self._rows = [], 0
            self.send(items)
