"""Findings that wait for the next batch."""

from collections import defaultdict
from collections.abc import Callable, Iterable

import pyarrow as pa

from hopfleet.core.findings import SCHEMAS, Findings
from hopfleet.planner.hop_rows import HopRows
from hopfleet.planner.probing import Row


class Notebook:
    def __init__(self) -> None:
        self.hops = HopRows()
        self._rows: defaultdict[str, list[Row]] = defaultdict(list)  # of the other tables
        self._readers: list[Callable[[Findings], None]] = []

    def __len__(self) -> int:
        return len(self.hops) + sum(map(len, self._rows.values()))

    def note(self, table: str, *row: object) -> None:
        self._rows[table].append(row)

    def subscribe(self, reader: Callable[[Findings], None]) -> None:
        self._readers.append(reader)

    def take(self) -> tuple[Findings, dict[str, list[Row]]]:
        """A batch, and its rows but for the hops."""
        hops, rows = self.hops, self._rows
        self.hops, self._rows = HopRows(), defaultdict(list)
        batch = ({"hops": hops.table()} if hops else {}) | to_findings(rows)
        for reader in self._readers:
            reader(batch)
        return batch, rows


def to_findings(rows: dict[str, list[Row]]) -> Findings:
    return {
        name: pa.table(list(zip(*table, strict=True)), schema=SCHEMAS[name])
        for name, table in rows.items()
        if table
    }


def to_rows(table: pa.Table) -> list[Row]:
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def gather(batches: Iterable[Findings]) -> Findings:
    """One table of each name."""
    parts: defaultdict[str, list[pa.Table]] = defaultdict(list)
    for batch in batches:
        for name, table in batch.items():
            parts[name].append(table)
    return {
        name: pa.concat_tables(parts[name]) if parts[name] else schema.empty_table()
        for name, schema in SCHEMAS.items()
    }
