"""loads.parquet: what the round asked of each router, and what came back."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.core.arrays import Array, to_numpy
from hopfleet.core.loads import Load
from hopfleet.maps.answers import Loads
from hopfleet.maps.queries.listing import matching_names
from hopfleet.maps.reader import Map

FILE = "loads.parquet"


def loads(map_: Map, limit: int = 100, offset: int = 0, match: str = "") -> Loads:
    """Those that drop or were overrun come first, and then the busiest."""
    (table,) = map(pq.read_table, map_.parts(FILE))
    asked, answered = (to_numpy(table[name]) for name in ("asked", "answered"))
    rows = np.flatnonzero(matching_names(table["router"].to_pylist(), match))
    return Loads(
        count=len(rows),
        asked=int(asked.sum()),
        answered=int(answered.sum()),
        dropping=int(to_numpy(table["dropping"]).sum()),
        overrun=int(to_numpy(table["overrun"]).sum()),
        routers=loads_at(table, rows[offset : offset + limit]),
        **map_.source,
    )


def loads_at(table: pa.Table, rows: Array) -> list[Load]:
    return msgspec.convert(table.take(rows).to_pylist(), list[Load])
