"""limits.parquet: routers that proved tighter than configured."""

from pathlib import Path
from typing import Any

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


def standing(found: pa.Table) -> list[dict[str, Any]]:
    """Of a round's rows, those that it neither replaced nor lifted."""
    last = {(row["address"], row["kind"]): row for row in found.to_pylist()}
    return [row for _, row in sorted(last.items()) if row["rate"] is not None]


def write_limits(directory: Path, found: pa.Table) -> None:
    rows = [
        row
        | {"address": addresses.text(row["address"]), "limit": NAMES[row["kind"]]}
        | ({"account": row["patience"], "patience": None} if row["kind"] == SHARED_LIMIT else {})
        for row in standing(found)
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
