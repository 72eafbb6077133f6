"""loads.parquet: what the round asked of each router, and what came back."""

from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.core.job import Job
from hopfleet.core.loads import Load, is_dropping
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Loads
from hopfleet.maps.arrays import NONE, Array, distinct, to_numpy
from hopfleet.maps.building.loads import Requests
from hopfleet.maps.listing import matching_names
from hopfleet.maps.reader import Map

FILE = "loads.parquet"
IN_MANIFEST = 10  # routers of each kind: that drop, that are nearest their rate, and the busiest


def write_loads(
    directory: Path, requests: Requests, addresses: ix.Addresses, texts: pa.Array, job: Job
) -> tuple[Load, ...]:
    """Returns the few for the manifest. Targets that answer for themselves are left out."""
    asked, answered, peak = requests.counts(addresses.router, addresses.seen)
    ids = distinct(addresses.router[addresses.seen])
    ids = ids[asked[ids] > 0]
    place, listed = addresses.inventory[ids], job.inventory
    names = pa.concat_arrays([pa.array([each.name for each in listed], pa.string()), texts])
    # A rate for each source sets no bound on the sum.
    rates = [np.nan if each.per_source else each.budget.rate for each in listed]
    rate = np.array([*rates, job.settings.budget.rate], float)[place]
    drops = is_dropping(asked[ids], answered[ids])
    is_over = peak[ids] > np.ceil(rate)
    table = pa.table(
        {
            "router": names.take(np.where(place == NONE, len(listed) + ids, place)),
            "asked": asked[ids],
            "answered": answered[ids],
            "peak_per_s": pa.array(peak[ids], mask=peak[ids] == NONE),
            "rate": pa.array(rate, mask=np.isnan(rate)),
            "dropping": drops,
            "overrun": is_over,
        }
    )
    table = table.take(np.lexsort((-asked[ids], ~is_over, (answered - asked)[ids] * drops)))
    pq.write_table(table, directory / FILE, compression="zstd")
    use = to_numpy(table["peak_per_s"].fill_null(0)) / to_numpy(table["rate"].fill_null(np.inf))
    ranks = [np.arange(drops.sum()), np.argsort(-use), np.argsort(-to_numpy(table["asked"]))]
    return tuple(_rows(table, distinct(np.concatenate([each[:IN_MANIFEST] for each in ranks]))))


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
        routers=_rows(table, rows[offset : offset + limit]),
        **map_.source,
    )


def _rows(table: pa.Table, rows: Array) -> list[Load]:
    return msgspec.convert(table.take(rows).to_pylist(), list[Load])
