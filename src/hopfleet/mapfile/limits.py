"""limits.parquet: routers that proved tighter than configured."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.core import addresses
from hopfleet.core.findings import SHARED_LIMIT, LimitKind, LimitRow

FILE = "limits.parquet"
SCHEMA = pa.schema(
    {"address": pa.string(), "limit": pa.string(), "rate": pa.float32(), "patience": pa.int32()}
    | {"account": pa.int32()}
)
NAMES = {int(kind): kind.name.lower() for kind in LimitKind} | {SHARED_LIMIT: "shared"}
KINDS = {name: kind for kind, name in NAMES.items()} | {it.name.lower(): it for it in LimitKind}


def write_limits(directory: Path, found: pa.Table) -> None:
    standing = {(row["address"], row["kind"]): row for row in found.to_pylist()}
    rows = [
        row
        | {"address": addresses.text(address), "limit": NAMES[kind]}
        | ({"account": row["patience"], "patience": None} if kind == SHARED_LIMIT else {})
        for (address, kind), row in sorted(standing.items())
        if row["rate"] is not None
    ]
    pq.write_table(pa.Table.from_pylist(rows, SCHEMA), directory / FILE)


def read_limits(directory: Path) -> list[LimitRow]:
    """A map of the first release has none."""
    rows = pq.read_table(path).to_pylist() if (path := directory / FILE).exists() else []
    return [
        (
            addresses.parse(r["address"]),
            KINDS[r["limit"]],
            r["rate"],
            r.get("account") or r["patience"] or 0,
        )
        for r in rows
    ]
