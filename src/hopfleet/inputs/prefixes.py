"""Files of prefixes, whose format is told from their contents."""

import re
from array import array
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from itertools import chain, islice, pairwise
from socket import AF_INET6, inet_pton

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.addresses import Address
from hopfleet.core.prefix_table import MASKS
from hopfleet.inputs import mrt
from hopfleet.inputs.fields import (
    LENGTHS,
    MENTION,
    IPv4Error,
    masked,
    parse_asn,
    parse_prefix,
    quote,
    skip_ipv4,
    split_prefix,
)
from hopfleet.inputs.source import Source
from hopfleet.inputs.table import ADDRESS_NAMES, LENGTH_NAMES, PREFIX_NAMES, Table

MAX_PREFIXES = 50_000_000

_COLUMNS = {
    "prefix": PREFIX_NAMES,
    "length": LENGTH_NAMES,
    "address": ("addresses", "saddr", *ADDRESS_NAMES),
    "asn": ("as", "origin", "origin as", "origin asn", "as number"),
}
_BGPDUMP = ("TABLE_DUMP", "BGP4MP")
_COMMENT = re.compile(r'[\s"]*[#;]')
_WORD = re.compile(r'[^\s,;|"]+')
_LENGTH = re.compile(r"/?(\d+)(\.0*)?")  # a data frame saves 48 as 48.0
_ORIGIN = re.compile(r"(as)?\d[\d_]*(\.0*)?", re.IGNORECASE)
_PREFIX = re.compile(r":[0-9a-f]*:[0-9a-f]*/\d", re.IGNORECASE)
_STRAY_LENGTH = re.compile(r"(?<![\w/])(/|(prefix ?len|len|length|mask)\b)[ :=]*\d{1,3}\b", re.I)
_MASK = re.compile(
    r"/?(?P<bits>\d{1,3})([.,]0*)?([ -]?bits?)?|(0x)?f{4}[\da-f:.]*|255\.[\d.]+", re.I
)
_SIZE_HEADING = re.compile(r"mask|bits|size|cidr|pre?fi?x|len(gth)?\b")
_COUNTER_HEADING = re.compile(r"#|id|no\.?|nr\.?|index|row|line|port|ticket|unnamed: 0")
_RANGE_MARKS = ("-", "\N{EN DASH}", "to")
_NO_ADDRESS = bytes(16)
_NOT_PUNCTUATION = bytes(set(range(256)) - set(b'\n,;\t| "#/'))

_pack = partial(inet_pton, AF_INET6)


@dataclass(frozen=True)
class Listing:
    """A file's entries, in its order."""

    network: NDArray[np.uint8]  # (n, 16), with the host bits cleared
    length: NDArray[np.uint8]
    address: NDArray[np.uint8]  # (n, 16), zero where the file names none
    asn: NDArray[np.uint32]


class _Entries:
    """A listing as it grows."""

    def __init__(self) -> None:
        self.networks, self.lengths, self.addresses = bytearray(), bytearray(), bytearray()
        self.asns, self.positions = array("I"), array("Q")
        self._asn = cache(parse_asn)

    def add(self, network: Address, length: int, address: Address, asn: int, position: int) -> None:
        if len(self.lengths) >= MAX_PREFIXES:
            raise ValueError(f"more than {MAX_PREFIXES:,} prefixes")
        self.networks += network
        self.lengths.append(length)
        self.addresses += address
        self.asns.append(asn)
        self.positions.append(position)

    @property
    def last(self) -> tuple[Address, int]:
        return bytes(self.networks[-16:]), self.lengths[-1]

    def add_row(self, cells: Sequence[str], position: int) -> None:
        prefix, bits, address, asn = map(str.strip, cells)
        if not prefix:
            prefix, address = address, ""
        if bits and "/" not in prefix:
            prefix += "/" + bits.removeprefix("/")
        network, length = split_prefix(prefix)
        try:
            named, named_length = split_prefix(address) if address else (_NO_ADDRESS, 128)
        except IPv4Error as error:  # beside an IPv6 prefix, it is a mistake and no line to skip
            raise ValueError(error) from None
        if named_length != 128:
            raise ValueError(f"{quote(address)} is a prefix, where an address belongs")
        self.add(network, length, named, self._asn(asn), position)

    def add_block(
        self, separator: str, width: int, places: Sequence[int], block: str, position: int
    ) -> bool:
        """Take lines that a program wrote, all alike, column by column: four times as fast.

        Anything else, mistakes included, is left to `add_row`.
        """
        count = block.count("\n")
        shape = block.encode().translate(None, _NOT_PUNCTUATION).decode()
        row = shape[: shape.find("\n") + 1]
        plain = row.replace("/", "") == separator * (width - 1) + "\n" and row.count("/") <= 1
        alike = shape == row * count and block.endswith("\n")
        if not (plain and alike) or len(self.lengths) + count > MAX_PREFIXES:
            return False
        cells = block[:-1].replace("\n", separator).split(separator)
        prefixes, bits, named, origins = (cells[at::width] if at >= 0 else [] for at in places)
        if not prefixes:
            prefixes, named = named, []
        if "/" in prefixes[0]:
            halves = "/".join(prefixes).split("/")
            prefixes, bits = halves[::2], halves[1::2]
        try:
            networks = b"".join(map(_pack, prefixes))
            lengths = bytes(map(LENGTHS.__getitem__, bits)) or b"\x80" * count
            addresses = b"".join([_pack(text) if text else _NO_ADDRESS for text in named])
            asns = list(map(self._asn, origins)) or [0] * count
        except (KeyError, OSError, ValueError):
            return False
        self.networks += networks
        self.lengths += lengths
        self.addresses += addresses or _NO_ADDRESS * count
        self.asns.fromlist(asns)
        self.positions.extend(range(position, position + count))
        return True


def read_listing(source: Source, *, blocks: bool = False, own_asn: int = 0) -> Listing:
    """A file that `blocks` is held to more, since what is misread in it gets probed.

    A route with an empty AS path began in `own_asn`, or else in the AS of the peer that sent it.
    """
    entries = _Entries()
    if mrt.is_mrt(source.stream.peek()):
        for network, length, origin in mrt.routes(source, own_asn):
            entries.add(network, length, _NO_ADDRESS, origin, source.position)
    else:
        table = Table(source, _COLUMNS, ("prefix",), or_else=("address",))
        rows = _rows(source, table, entries, own_asn)
        is_labelled = source.labels is not None and "label" in table.header
        if blocks or is_labelled:
            source.shortcut = None
        for cells, whole in rows:
            try:
                entries.add_row(cells, source.position)
            except IPv4Error:
                skip_ipv4(source, whole)
                continue
            if blocks:
                _check_block(entries.last, cells, whole, table)
            if is_labelled and (label := table.label("label")):
                source.label(str(masked(*entries.last)), label)

    written = np.frombuffer(entries.networks, np.uint8).reshape(-1, 16)
    lengths = np.frombuffer(entries.lengths, np.uint8)
    masks = MASKS.take(lengths, axis=0)
    addresses = np.frombuffer(entries.addresses, np.uint8).reshape(-1, 16)
    listing = Listing(written & masks, lengths, addresses, np.frombuffer(entries.asns, np.uint32))
    outside = nonzero(listing.address) & nonzero(listing.address & masks ^ listing.network)
    if outside.any():
        source.position = entries.positions[int(outside.argmax())]
        raise ValueError("the address lies outside its prefix")
    if sloppy := int(nonzero(written ^ listing.network).sum()):
        source.notes["prefixes whose host bits were cleared"] = sloppy
    bare = int(((lengths == 128) & (written.view(np.uint64)[:, 1] == 0)).sum())
    if bare and not blocks:
        source.notes["networks without a length, taken as single addresses"] = bare
    return listing


def _check_block(
    entry: tuple[Address, int], cells: Sequence[str], whole: Sequence[str], table: Table
) -> None:
    _refuse_others(entry, whole)
    (network, length), (prefix, bits, address, _) = entry, map(str.strip, cells)
    written = prefix or address
    if "/" in written and (other := _LENGTH.fullmatch(bits)) and int(other[1]) < length:
        raise ValueError(f"{quote(written)} has a second length, {quote(bits)}; keep one")
    if bits or "/" in written:
        return
    if not any(network[8:]):
        raise ValueError(
            f"{quote(written)} looks like a network; give its length, or /128 for that one address"
        )
    # In a list, the word before serves as a heading.
    for heading, cell in table.unread() if table.header else pairwise(whole):
        if _may_be_a_length(heading.lower(), cell.strip()):
            raise ValueError(
                f"{quote(cell.strip())} may be the length; write ADDRESS/LENGTH, "
                "with /128 for that one address"
            )


def _may_be_a_length(heading: str, cell: str) -> bool:
    if _SIZE_HEADING.search(heading) and any(map(str.isdigit, cell)):
        return cell.removeprefix("/") != "128"
    if _COUNTER_HEADING.fullmatch(heading) or not (mask := _MASK.fullmatch(cell)):
        return False
    return int(mask["bits"] or 0) < 128


def _refuse_others(entry: tuple[Address, int], words: Sequence[str]) -> None:
    """An address beside an entry may end a range, or be meant as a further one."""
    network, length = entry
    if length == 128 and (stray := _STRAY_LENGTH.search(MENTION.sub("", " ".join(words)))):
        raise ValueError(f"{quote(stray[0])} may be the length; write ADDRESS/LENGTH")
    for text in MENTION.findall(" ".join(words)):
        other = parse_prefix(text)
        differing = int.from_bytes(other.network) ^ int.from_bytes(network)
        if other.length < length or differing >> 128 - length:
            raise ValueError(
                f"{quote(text)} is not understood; write a range as prefixes, "
                "give each a line, or put # before a remark"
            )


def nonzero(addresses: NDArray[np.uint8]) -> NDArray[np.bool_]:
    halves = addresses.view(np.uint64)
    return np.asarray((halves[:, 0] | halves[:, 1]) != 0)


def _rows(
    source: Source, table: Table, entries: _Entries, own_asn: int
) -> Iterable[tuple[Sequence[str], Sequence[str]]]:
    """Each line as the cells of `_COLUMNS`, and as words. Plain blocks go straight to `entries`."""
    if table.header:
        layout = table.separator, len(table.header), table.places
        source.shortcut = partial(entries.add_block, *layout) if all(table.header[1:]) else None
        return ((cells, table.cells) for cells in table.rows())
    rest: Iterator[str] = (line for line in table.lines if not _COMMENT.match(line))
    first = "".join(islice(rest, 1))
    lines = chain([first] if first else [], rest)
    if first.startswith(_BGPDUMP):
        return ((cells, ()) for cells in _bgpdump(source, lines, own_asn))
    if first.lstrip('" ')[:1].isalpha() and ":" not in first:
        raise ValueError(f"{quote(first.strip())} is no prefix, and has no column named prefix")
    if "\t" in first and _list_line(first)[0][1]:
        source.shortcut = partial(entries.add_block, "\t", 3, (0, 1, -1, 2))
    else:
        source.shortcut = partial(entries.add_block, "\t", 1, (0, -1, -1, -1))
    return map(_list_line, lines)


def _list_line(line: str) -> tuple[Sequence[str], Sequence[str]]:
    words = _WORD.findall(line.partition("#")[0]) or [line]
    return _list_cells(*words), words


def _list_cells(prefix: str, *rest: str) -> tuple[str, str, str, str]:
    """`PREFIX [ADDRESS] [ASN] [remarks]`, or pfx2as: `NETWORK LENGTH ORIGINS`."""
    if not rest:
        return prefix, "", "", ""
    if len(rest) > 1 and rest[0] in _RANGE_MARKS and "::" in rest[1]:
        raise ValueError("this is a range; write it as prefixes")
    if "/" not in prefix and (length := _LENGTH.fullmatch(rest[0])) and int(length[1]) <= 128:
        _check_remarks(f"{prefix}/{int(length[1])}", rest)
        has_origin = len(rest) > 1 and _ORIGIN.fullmatch(rest[1])
        if not has_origin and rest[0][0] != "/" and _has_host_bits(prefix, int(length[1])):
            raise ValueError(
                f"{quote(rest[0])} may be a length or an AS number; write /{length[1]} "
                f"right after the address, or AS{length[1]}"
            )
        # A comma within the first origin makes it an AS set, which names no single origin.
        is_set = len(rest) > 2 and "_" not in rest[1]
        return prefix, length[1], "", rest[1] if len(rest) > 1 and not is_set else ""
    address, rest = (rest[0], rest[1:]) if rest[0].count(":") > 1 else ("", rest)
    _check_remarks(prefix, rest)
    if prefix.endswith("::") and not address:
        raise ValueError(f"{quote(prefix)} looks like a network, but {quote(rest[0])} is no length")
    is_asn = rest and rest[0].upper().removeprefix("AS").isdecimal()
    return prefix, "", address, rest[0] if is_asn else ""


def _has_host_bits(address: str, length: int) -> bool:
    with suppress(IPv4Error):
        return bool(int.from_bytes(split_prefix(address)[0]) % (1 << 128 - length))
    return False


def _check_remarks(prefix: str, remarks: Sequence[str]) -> None:
    if "/" in prefix and not any(":" in word for word in remarks):
        return
    if any(map(_PREFIX.search, remarks)):
        raise ValueError("there are several prefixes; give each a line, or put # before a remark")
    with suppress(IPv4Error):  # `skip_ipv4` sees to that line
        _refuse_others(split_prefix(prefix), remarks)


def _bgpdump(
    source: Source, lines: Iterable[str], own_asn: int
) -> Iterator[tuple[str, str, str, str]]:
    """Routes and announcements from `bgpdump -m`, without the repeats for each peer."""
    settled = ""
    local: dict[str, tuple[int, str]] = {}  # these come last, since any other origin goes first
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
        if fields[5] == settled:
            continue
        if not (path := fields[7 if fields[0].endswith("_AP") else 6]):
            if local.get(fields[5], (0, "0"))[1] == "0":
                local[fields[5]] = source.position, str(own_asn or fields[4])
            continue
        last = path.rpartition(" ")[2].strip("{}")
        origin = last if last.isdecimal() else ""
        settled = fields[5] if origin else ""
        yield fields[5], "", "", origin
    for prefix, (source.position, origin) in local.items():
        yield prefix, "", "", origin
