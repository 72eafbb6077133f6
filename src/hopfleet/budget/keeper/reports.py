"""What shards and the keeper tell each other, beside bookings. Either may be lost."""

from typing import Any

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitRow, PlaceRow
from hopfleet.core.reports import RouterLoad


class News(msgspec.Struct, array_like=True):
    """Saved rows of one table, on their way from one shard to the others."""

    table: str
    rows: bytes
    noted_at: float | None = None  # the earliest that any can have been, on the calendar's clock


class Cursors(msgspec.Struct, array_like=True):
    """How much of a keeper's feeds a shard has had."""

    news: int = 0
    identities: int = 0
    heat: int = 0
    limits: int = 0
    sightings: int = 0
    hosts: int = 0
    places: int = 0


class Report(msgspec.Struct, kw_only=True):
    shard: int
    keeper: int  # the epoch of the last Advice; a keeper with another only introduces itself
    cursors: Cursors
    informed: bool  # it has had all the news of an earlier keeper
    news: list[News]
    sightings: dict[Address, int]  # interfaces that have begun to answer, and a vantage for each
    replies: dict[Address, int]  # for a new keeper: all of this shard's so far
    traced: bool  # its own targets are done


class Advice(msgspec.Struct, kw_only=True):
    keeper: int
    cursors: Cursors = msgspec.field(default_factory=Cursors)
    news: list[News] = []
    moved: list[bytes] = []  # from `news.Feed`s
    heated: list[bytes] = []
    hottest_s: float = 0.0
    limits: list[LimitRow] = []
    sightings: list[tuple[Address, int]] = []  # for the shard that resolves aliases
    hosts: list[tuple[Address, Address]] = []  # for shard 0 to save
    places: list[PlaceRow] = []  # likewise
    loads: list[RouterLoad] | None = None  # of the hottest routers, for shard 0 to show
    waited_s: dict[str, int] = {}  # likewise: under this keeper, at each kind of account
    troubles: dict[int, str] = {}  # vantages whose misses are their own, and why
    intakes: dict[int, float] = {}  # those with a policer, and its rate
    current: bool = False  # no more news is waiting
    all_traced: bool = False

    @property
    def identities(self) -> dict[Address, Address]:
        """By interface."""
        return _merged(self.moved)

    @property
    def heat(self) -> dict[Address, float]:
        """By identity: the seconds that its replies and queue need."""
        return _merged(self.heated)


def _merged(parts: list[bytes]) -> dict[Address, Any]:
    table: dict[Address, Any] = {}
    for part in parts:
        table |= msgspec.msgpack.decode(part)
    return table
