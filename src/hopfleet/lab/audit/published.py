"""A map's public files, read without the fleet's own code and put in the network's terms."""

import json
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa

from hopfleet.core.addresses import parse, text
from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Quirk, Table

_ROWS_PER_FETCH = 100_000


class Published:
    def __init__(self, directory: Path, network: Network) -> None:
        self.network = network
        self.vantages = {network.vantage_name(n): n for n in range(len(network.vantages))}
        self._database = duckdb.connect().execute("SET enable_progress_bar = false")
        self._interfaces: dict[str, int] = {}
        self._anonymous: dict[bytes, set[int]] = defaultdict(set)
        quirks, loopbacks = network.routers["quirks"], network.routers["first_interface"]
        for router in np.flatnonzero(quirks & Quirk.ANONYMOUS).tolist():
            self._anonymous[network.address(loopbacks[router])].add(router)
        self._impostors = set(np.flatnonzero(quirks & Quirk.AS_DESTINATION).tolist())
        self.manifest = json.loads((directory / "manifest.json").read_bytes())
        self.has_doubts = (directory / "doubtful_links.parquet").exists()  # older maps have none
        self.has_limits = (directory / "limits.parquet").exists()
        optional = ["doubtful_links"] * self.has_doubts + ["limits"] * self.has_limits
        for name in ("destinations", "links", "interfaces", "hops", *optional):
            path = directory / f"{name}.parquet"
            files = sorted(path.rglob("*.parquet")) if path.is_dir() else [path]
            try:
                table = self._database.read_parquet([str(file) for file in files])
            except duckdb.Error as error:
                raise InputError(f"{path} cannot be read: {error}") from None
            if name == "hops" and "time" not in table.columns:
                table = table.project("*, NULL::DOUBLE AS time")
            table.create_view(name)

    def rows(self, query: str, *parameters: object) -> Iterator[tuple[Any, ...]]:
        cursor = self._database.execute(query, parameters)
        while rows := cursor.fetchmany(_ROWS_PER_FETCH):
            yield from rows

    def rows_for(
        self, query: str, columns: Sequence[str], wanted: Collection[Sequence[object]]
    ) -> Iterator[tuple[Any, ...]]:
        """The query reads the given rows as the table `wanted`, and has no result without any."""
        if wanted:
            table = pa.table(list(map(list, zip(*wanted, strict=True))), names=list(columns))
            self._database.register("wanted", table)
            yield from self.rows(query)

    def interface(self, address: str) -> int:
        """-1 unless the address is one router's own."""
        if address not in self._interfaces:
            self._interfaces[address] = self.network.forwarder.locate(parse(address))[1]
        return self._interfaces[address]

    def router(self, address: str) -> int:
        interface = self.interface(address)
        return interface if interface < 0 else int(self.network.owners[interface])

    def senders(self, address: str) -> set[int]:
        """The routers that may answer from an address."""
        if (router := self.router(address)) >= 0:
            return {router}
        if self.prefix(address) >= 0:
            return self._impostors
        return self._anonymous.get(parse(address), set())

    def limited_under(self, address: str) -> set[int]:
        """The same in `limits`, where `::` also names all that answer from a probe's target."""
        return self.senders(address) | (self._impostors if address == "::" else set())

    def prefix(self, address_or_prefix: str) -> int:
        return self.network.forwarder.locate(parse(address_or_prefix.partition("/")[0]))[0]

    def exact_prefix(self, name: str) -> int:
        """-1 also for a prefix that only overlaps one of the network's."""
        if (prefix := self.prefix(name)) < 0:
            return -1
        start, _, length = name.partition("/")
        is_same = f"{text(parse(start))}/{length}" == self.network.prefix_text(prefix)
        return prefix if is_same else -1

    def routers(self) -> Table:
        found = [self.router(address) for (address,) in self.rows("SELECT address FROM interfaces")]
        return np.unique(np.array([router for router in found if router >= 0], int))

    def describe(self, interface: int) -> str:
        return f"{text(self.network.address(interface))} (router {self.network.owners[interface]})"
