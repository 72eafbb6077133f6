"""Saved findings on their way from one shard, through the keeper, to the others."""

from collections.abc import Iterator, Mapping

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.planner.notebook import Row, shared

MOST_ROWS = 10_000  # of each table in one item


class Evidence(msgspec.Struct):
    """The part of the news that the keeper reads."""

    links: list[tuple[Address, Address, int, bool]] = []
    siblings: list[tuple[Address, Address, bool]] = []
    aliases: list[tuple[Address, int, Address | None]] = []


class News(Evidence):
    faces: list[tuple[int, Address, Address]] = []
    approaches: list[tuple[int, int, Address, Address | None, int]] = []


TABLES: tuple[str, ...] = News.__struct_fields__

read_evidence = msgspec.msgpack.Decoder(Evidence).decode
_decode_news = msgspec.msgpack.Decoder(News).decode


def read_news(item: bytes) -> News:
    news = _decode_news(item)
    news.links = [(shared(near), shared(far), gap, flag) for near, far, gap, flag in news.links]
    news.faces = [(vantage, shared(at), shared(face)) for vantage, at, face in news.faces]
    return news


def write_news(rows: Mapping[str, list[Row]]) -> Iterator[bytes]:
    tables = {name: rows[name] for name in TABLES if rows.get(name)}
    for first in range(0, max(map(len, tables.values()), default=0), MOST_ROWS):
        yield msgspec.msgpack.encode(
            {name: table[first : first + MOST_ROWS] for name, table in tables.items()}
        )
