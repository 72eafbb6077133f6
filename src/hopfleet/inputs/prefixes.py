"""Files of prefixes, whose format is told from their contents."""

import re
from array import array
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import chain, islice

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.addresses import Address
from hopfleet.inputs import mrt
from hopfleet.inputs.fields import IPv4Error, parse_asn, quote, split_prefix
from hopfleet.inputs.source import Source
from hopfleet.inputs.table import Table

MAX_PREFIXES = 50_000_000

# Row n is the mask of a /n.
MASKS = np.packbits(np.arange(128) < np.arange(129)[:, None], axis=1)

_COLUMNS = {
    "prefix": ("prefixes", "ipv6 prefix", "network", "cidr", "subnet", "target", "destination"),
    "length": ("len", "prefix length", "prefixlen", "mask"),
    "address": ("addresses", "ip", "ipv6", "addr", "saddr", "ip address", "ipv6 address"),
    "asn": ("as", "origin", "origin as", "origin asn", "as number"),
}
_BGPDUMP = ("TABLE_DUMP", "BGP4MP")
_WORD = re.compile(r'[^\s,;|"]+')
_NO_ADDRESS = bytes(16)


@dataclass(frozen=True)
class Listing:
    """A file's entries, in its order."""

    network: NDArray[np.uint8]  # (n, 16), with the host bits cleared
    length: NDArray[np.uint8]
    address: NDArray[np.uint8]  # (n, 16), zero where the file names none
    asn: NDArray[np.uint32]


def read_listing(source: Source) -> Listing:
    networks, named, lengths = bytearray(), bytearray(), bytearray()
    asns, positions = array("I"), array("Q")
    for network, length, address, asn in islice(_entries(source), MAX_PREFIXES + 1):
        networks += network
        named += address
        lengths.append(length)
        asns.append(asn)
        positions.append(source.position)
    if len(lengths) > MAX_PREFIXES:
        raise ValueError(f"more than {MAX_PREFIXES:,} prefixes")

    written = np.frombuffer(networks, np.uint8).reshape(-1, 16)
    masks = MASKS[np.frombuffer(lengths, np.uint8)]
    listing = Listing(
        written & masks,
        np.frombuffer(lengths, np.uint8),
        np.frombuffer(named, np.uint8).reshape(-1, 16),
        np.frombuffer(asns, np.uint32),
    )
    outside = nonzero(listing.address) & nonzero(listing.address & masks ^ listing.network)
    if outside.any():
        source.position = positions[int(outside.argmax())]
        raise ValueError("the address lies outside its prefix")
    if sloppy := int(nonzero(written ^ listing.network).sum()):
        source.notes["prefixes whose host bits were cleared"] = sloppy
    return listing


def nonzero(addresses: NDArray[np.uint8]) -> NDArray[np.bool_]:
    halves = addresses.view(np.uint64)
    return np.asarray((halves[:, 0] | halves[:, 1]) != 0)


def _entries(source: Source) -> Iterator[tuple[Address, int, Address, int]]:
    if mrt.is_mrt(source.stream.peek()):
        for network, length, origin in mrt.routes(source):
            yield network, length, _NO_ADDRESS, origin
        return
    asn_of = cache(parse_asn)
    for prefix, bits, address, asn in _rows(source):
        prefix, address = prefix.strip() or address, address.strip()
        try:
            network, length = split_prefix(_with_length(prefix, bits) if bits else prefix)
        except IPv4Error:
            source.notes["IPv4 lines skipped"] += 1
            continue
        named = _NO_ADDRESS
        if address and address != prefix:
            named, named_length = split_prefix(address)
            if named_length != 128:
                raise ValueError(f"{quote(address)} is a prefix, where an address belongs")
        yield network, length, named, asn_of(asn)


def _with_length(prefix: str, length: str) -> str:
    length = length.strip(" /")
    return prefix if "/" in prefix or not length else f"{prefix}/{length}"


def _rows(source: Source) -> Iterable[Sequence[str]]:
    """Every text format, as the cells of `_COLUMNS`."""
    table = Table(source, _COLUMNS)
    if table.found:
        return table.rows()
    first = list(islice(table.lines, 1))
    lines = chain(first, table.lines)
    return _bgpdump(lines) if first and first[0].startswith(_BGPDUMP) else map(_list_line, lines)


def _list_line(line: str) -> tuple[str, str, str, str]:
    """`PREFIX [ADDRESS] [ASN] [remarks]`, or pfx2as: `NETWORK LENGTH ORIGINS`."""
    prefix, *rest = _WORD.findall(line.partition("#")[0]) or [line]
    if not rest:
        return prefix, "", "", ""
    if "/" not in prefix and rest[0].isdecimal() and int(rest[0]) <= 128:
        # A comma within the first origin makes it an AS set, which names no single origin.
        is_set = len(rest) > 2 and "_" not in rest[1]
        return prefix, rest[0], "", rest[1] if len(rest) > 1 and not is_set else ""
    address = rest.pop(0) if rest[0].count(":") > 1 else ""
    is_asn = rest and rest[0].upper().removeprefix("AS").isdecimal()
    return prefix, "", address, rest[0] if is_asn else ""


def _bgpdump(lines: Iterable[str]) -> Iterator[tuple[str, str, str, str]]:
    """Routes and announcements from `bgpdump -m`, without the repeats for each peer."""
    settled = ""
    for line in lines:
        fields = line.split("|")
        if not line.startswith(_BGPDUMP) or len(fields) < 6:
            raise ValueError(f"{quote(line.strip())} is not a line of bgpdump -m")
        if fields[2].isdecimal():  # a packet index stands before the time
            del fields[1]
        if fields[2] not in ("A", "B"):
            continue
        if len(fields) < 14:
            raise ValueError("the line is cut short")
        if fields[5] != settled:
            last = fields[7 if fields[0].endswith("_AP") else 6].rpartition(" ")[2].strip("{}")
            origin = last if last.isdecimal() else ""
            settled = fields[5] if origin else ""
            yield fields[5], "", "", origin
