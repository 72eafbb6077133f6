"""Pairs of vantage and prefix that a question is about."""

import re
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path
from socket import AF_INET6, inet_pton
from typing import NamedTuple

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.core.prefix_table import MASKS, Keys, prefix_keys
from hopfleet.inputs.fields import LENGTHS, parse_name, quote, split_prefix, unguarded
from hopfleet.inputs.source import Source, opened
from hopfleet.inputs.table import ADDRESS_NAMES, LENGTH_NAMES, PREFIX_NAMES, Table

MAX_PAIRS = 20_000_000
PAIRS = {"vantage": ("name", "agent"), "prefix": ("address", "target", "destination")}
_SPARE = {"vantage": ("hostname",), "prefix": (*PREFIX_NAMES, *ADDRESS_NAMES)}

_LENGTHS = {f"/{text}": length for text, length in LENGTHS.items()} | {"": 128}


class PairList(NamedTuple):
    vantages: list[str]
    keys: Keys  # a bare address is a /128


class _Columns:
    def __init__(self) -> None:
        self._vantages, self._networks, self._lengths = list[str](), bytearray(), bytearray()
        self._name = cache(lambda text: parse_name(text, "vantage"))

    def add(self, vantage: str, prefix: str) -> None:
        if len(self._vantages) == MAX_PAIRS:
            raise ValueError(f"more than {MAX_PAIRS:,} pairs")
        self._vantages.append(self._name(vantage))
        network, length = split_prefix(prefix)
        self._networks += network
        self._lengths.append(length)

    def add_block(self, row: re.Pattern[str], block: str) -> bool:
        """Take lines that a program wrote, three times as fast. Mistakes are left to `add`."""
        found = row.findall(block)
        if len(found) < block.count("\n") or len(self._vantages) + len(found) > MAX_PAIRS:
            return False
        cells = dict(zip(row.groupindex, zip(*found, strict=True), strict=True))
        try:
            vantages = list(map(self._name, cells["vantage"]))
            networks = b"".join([inet_pton(AF_INET6, text) for text in cells["network"]])
            self._lengths += bytes(map(_LENGTHS.__getitem__, cells["length"]))
        except (OSError, ValueError, KeyError):
            return False
        self._vantages += vantages
        self._networks += networks
        return True

    def whole(self) -> PairList:
        lengths = np.frombuffer(self._lengths, np.uint8)
        networks = np.frombuffer(self._networks, np.uint8).reshape(-1, 16) & MASKS[lengths]
        return PairList(self._vantages, prefix_keys(networks, lengths))


def pair_table(source: Source) -> Table:
    return Table(source, PAIRS, tuple(PAIRS), spare=[_SPARE])


def pair_rows(table: Table) -> Iterator[tuple[str, str]]:
    """A column of lengths is not read, as it may as well count a path's hops."""
    has_lengths = not {"length", *LENGTH_NAMES}.isdisjoint(table.ignored)
    for vantage, prefix in table.rows():
        if has_lengths and "/" not in prefix and not any(split_prefix(prefix)[0][8:]):
            raise ValueError(f"{quote(prefix.strip())} looks like a network; write ADDRESS/LENGTH")
        yield unguarded(vantage), prefix


def read_pairs(path: Path) -> PairList:
    """In the file's order."""
    columns = _Columns()
    with opened(path) as source:
        table = pair_table(source)
        if len(table.header) == len(PAIRS):
            cells = r"(?P<vantage>[\w.-]+)", r"(?P<network>[\w:]+)(?P<length>/\d+|)"
            separator = re.escape(table.separator)
            row = re.compile(f"^{separator.join(cells[n] for n in table.places)}$", re.MULTILINE)
            source.shortcut = lambda block, _: columns.add_block(row, block)
        for vantage, prefix in pair_rows(table):
            columns.add(vantage, prefix)
    return columns.whole()


def parse_pairs(pairs: Iterable[tuple[str, str]]) -> PairList:
    columns = _Columns()
    try:
        for vantage, prefix in pairs:
            columns.add(vantage, prefix)
    except ValueError as error:
        raise InputError(str(error)) from None
    return columns.whole()
