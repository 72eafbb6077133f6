"""Prefixes and origins from MRT routing-table dumps (RFC 6396, RFC 8050).

A route collector's dump repeats each prefix for every peer. Reading stops at the first usable
origin, which is why this is not a general MRT library's job.
"""

import struct
from collections.abc import Iterator

from hopfleet.core.addresses import Address
from hopfleet.inputs.source import Source

MAX_RECORD_BYTES = 1 << 24

_HEADER = struct.Struct("!4xHHI")
_TABLE_DUMP, _TABLE_DUMP_V2, _BGP4MP, _BGP4MP_ET = 12, 13, 16, 17
_OLD_IPV6 = (_TABLE_DUMP, 2)
_IPV6 = (_TABLE_DUMP_V2, 4)
_IPV6_ADD_PATH = (_TABLE_DUMP_V2, 10)
_IPV4 = {(_TABLE_DUMP, 1), (_TABLE_DUMP_V2, 2), (_TABLE_DUMP_V2, 8)}
_OTHER_ROUTES = {(_TABLE_DUMP_V2, subtype) for subtype in (3, 5, 6, 9, 11, 12)}
_PEERS, _PEERS_PLACES = (_TABLE_DUMP_V2, 1), (_TABLE_DUMP_V2, 7)
_PEER_IS_IPV6, _PEER_HAS_AS4 = 1, 2
_EXTENDED_LENGTH = 0x10
_AS_PATH, _AS4_PATH = 2, 17
_AS_SET, _AS_SEQUENCE = 1, 2


def is_mrt(head: bytes) -> bool:
    return int.from_bytes(head[4:6]) in (_TABLE_DUMP, _TABLE_DUMP_V2, _BGP4MP, _BGP4MP_ET)


def routes(source: Source, own_asn: int = 0) -> Iterator[tuple[Address, int, int]]:
    """(network, length, origin), with origin 0 when unknown."""
    source.unit = "record"
    peers: list[int] = []  # their ASes
    while header := source.stream.read(_HEADER.size):
        source.position += 1
        if len(header) < _HEADER.size:
            raise ValueError("the file is cut short")
        kind, subtype, size = _HEADER.unpack(header)
        if kind in (_BGP4MP, _BGP4MP_ET):
            raise ValueError("these are BGP updates; give a routing-table (RIB) dump")
        if size > MAX_RECORD_BYTES:
            raise ValueError(f"the record claims {size:,} bytes")
        body = source.stream.read(size)
        if len(body) < size:
            raise ValueError("the file is cut short")
        try:
            if (kind, subtype) in (_IPV6, _IPV6_ADD_PATH):
                yield _route(body, peers, own_asn, add_path=(kind, subtype) == _IPV6_ADD_PATH)
            elif (kind, subtype) == _OLD_IPV6:
                origin, local = _origin(body[46:], 2), own_asn or int.from_bytes(body[42:44])
                yield body[4:20], _length(body[20]), local if origin is None else origin
            elif (kind, subtype) == _PEERS:
                peers = _peers(body)
            elif (kind, subtype) in _IPV4:
                source.notes["IPv4 routes skipped"] += 1
            elif (kind, subtype) in _OTHER_ROUTES:
                source.notes["multicast or generic routes skipped"] += 1
            elif (kind, subtype) != _PEERS_PLACES:
                raise ValueError(f"no routing table has a record of type {kind}, subtype {subtype}")
        except (IndexError, struct.error):
            raise ValueError("the record is shorter than its contents") from None


def _length(length: int) -> int:
    if length > 128:
        raise ValueError(f"the prefix length is {length}")
    return length


def _peers(body: bytes) -> list[int]:
    at = 6 + int.from_bytes(body[4:6])  # past the view's name
    (count,) = struct.unpack_from("!H", body, at)
    asns, at = [], at + 2
    for _ in range(count):
        start = at + 5 + (16 if body[at] & _PEER_IS_IPV6 else 4)
        at = start + (4 if body[at] & _PEER_HAS_AS4 else 2)
        asns.append(int.from_bytes(body[start:at]))
    return asns


def _route(body: bytes, peers: list[int], own_asn: int, add_path: bool) -> tuple[Address, int, int]:
    length = _length(body[4])
    at = 5 + (length + 7) // 8
    network = body[5:at].ljust(16, b"\0")
    (entries,) = struct.unpack_from("!H", body, at)
    at, local = at + 2, 0
    for _ in range(entries):
        (peer,) = struct.unpack_from("!H", body, at)
        at += 12 if add_path else 8  # peer, time, perhaps a path id, and the attributes' size
        (size,) = struct.unpack_from("!H", body, at - 2)
        if origin := _origin(body[at : at + size], as_bytes=4):
            return network, length, origin
        if origin is None:
            local = local or own_asn or sum(peers[peer : peer + 1])
        at += size
    return network, length, local


def _origin(attributes: bytes, as_bytes: int) -> int | None:
    """None for an empty path: the route has not left the AS in which it began."""
    origin, at = None, 0
    while at < len(attributes):
        flags, kind = attributes[at], attributes[at + 1]
        start = at + (4 if flags & _EXTENDED_LENGTH else 3)
        at = start + int.from_bytes(attributes[at + 2 : start])
        if kind == _AS4_PATH and at > start:
            return _last_as(attributes[start:at], 4)
        if kind == _AS_PATH and at > start:
            origin = _last_as(attributes[start:at], as_bytes)
    return origin


def _last_as(path: bytes, as_bytes: int) -> int:
    last = at = 0
    while at < len(path):
        kind, count = path[at], path[at + 1]
        at += 2 + count * as_bytes
        names_one = (kind == _AS_SEQUENCE and count > 0) or (kind == _AS_SET and count == 1)
        last = int.from_bytes(path[at - as_bytes : at]) if names_one else 0
    return last
