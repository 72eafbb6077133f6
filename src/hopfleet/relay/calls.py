"""The two streams on either side of a relay. On both, an empty request asks for a sign of life."""

from collections.abc import Callable
from typing import Annotated, Generic, TypeVar, cast

import msgspec
from msgspec import Raw

from hopfleet.core.directory import Directory
from hopfleet.core.history import MAX_KEPT, History, Kept, Memory
from hopfleet.core.job import Edition
from hopfleet.core.probes import Ask, Grant
from hopfleet.net import PLANNERS, Method, Role

PING_S = 0.5  # of silence
SILENT_S = 1.5  # after which a line or a trunk is not relied on
MOST_ROWS = 4_096  # probes or results, at which a message leaves at once
ROW_BYTES = 64  # roughly
MAX_TRUNK_BYTES = 16 << 20

T = TypeVar("T")


class Reach(msgspec.Struct, frozen=True):
    directory: Directory = Directory()  # of the shards that answer a relay
    is_all: bool = False  # it is sure that no other shard has an owner
    trips_s: dict[int, float] = {}  # from the relay to each shard that is not beside it


class Parcel(msgspec.Struct, Generic[T], array_like=True, gc=False):
    """An Ask or a Grant on a line."""

    shard: int
    body: T
    held_s: float = 0.0  # by the relay


class Post(msgspec.Struct, Generic[T], array_like=True, gc=False):
    """An Ask or a Grant on a trunk."""

    vantage: str  # of an Ask, as the agent's certificate has it
    body: T
    spare_s: float = 0.0  # for which the relay may hold it


class Delivery(msgspec.Struct, Generic[T], array_like=True, gc=False):
    grants: list[Parcel[T]]
    reach: Reach | None = None


class Forwarded(msgspec.Struct, array_like=True, gc=False):
    relay: str
    asks: list[Post[Raw]]  # decoded one by one, so that no agent can spoil another's


class Hello(msgspec.Struct):
    release: Annotated[str, msgspec.Meta(pattern=r"^[\w.+-]{1,64}\Z")]


class Enquiry(msgspec.Struct):
    history: History  # as the agent last heard it
    edition: int | None = None  # of the blocklist that it has whole
    kept: Annotated[tuple[Kept, ...], msgspec.Meta(max_length=MAX_KEPT)] = ()
    offset: int = 0  # of the piece that it wants


class Blocks(msgspec.Struct):
    edition: Edition
    prefixes: bytes  # in MessagePack, so that a replica encodes them once for all agents
    is_whole: bool = True  # or else another piece follows


LINE = Method("line", list[Parcel[Ask]], Delivery[Grant], callers={Role.AGENT})
TRUNK = Method("trunk", Forwarded, list[Post[Grant]], callers=PLANNERS, max_bytes=MAX_TRUNK_BYTES)

# An agent says what it remembers, and the leader asks each relay what it has been told.
REMIND = Method("remind", Memory, type(None), callers={Role.AGENT})
MEMORIES = Method("memories", type(None), set[Memory])
# The same for its release, which the status shows by vantage.
HELLO = Method("hello", Hello, type(None), callers={Role.AGENT})
RELEASES = Method("releases", type(None), dict[str, str])
# The same for blocks. The answer is the fleet's blocklist, unless the agent has it.
BLOCKS: Method[Enquiry, Blocks | None] = Method(
    "blocks",
    Enquiry,
    cast(type, Blocks | None),
    callers={Role.AGENT, Role.COORDINATOR},
)
KEPT = Method("kept", History, set[Kept])

# A line and a trunk for a relay, which opens nothing that it carries.
SEALED_LINE = Method(LINE.name, list[Parcel[Raw]], Delivery[Raw], callers=LINE.callers)
SEALED_TRUNK = Method(
    TRUNK.name, Forwarded, list[Post[Raw]], callers=PLANNERS, max_bytes=MAX_TRUNK_BYTES
)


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
