"""The map's tables as CSV."""

from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from hopfleet.inputs.fields import FORMULA
from hopfleet.maps.queries.pieces import spaced
from hopfleet.maps.reader import Map

_USERS_TEXT = ("vantage", "router")
_DOUBTS = ("doubtful_links", "uncertain_links")  # one table, which older maps call the second


def csv(map_: Map, table: str) -> Iterator[bytes]:
    if table in _DOUBTS:
        table = _DOUBTS[(map_.directory / "uncertain_links.parquet").exists()]
    for number, part in enumerate(map(pq.ParquetFile, map_.parts(f"{table}.parquet"))):
        yield from csv_lines([] if number else part.schema_arrow.names, part.iter_batches())


def csv_lines(header: Sequence[str], batches: Iterable[pa.RecordBatch]) -> Iterator[bytes]:
    if header:
        yield (",".join(header) + "\n").encode()
    for batch in batches:
        sink = pa.BufferOutputStream()
        cells = {name: _cells(name, batch[name]) for name in batch.schema.names}
        pa.csv.write_csv(pa.table(cells), sink, pa.csv.WriteOptions(include_header=False))
        yield sink.getvalue().to_pybytes()


def _cells(name: str, column: pa.Array) -> pa.Array:
    if pa.types.is_list(column.type):
        return spaced(column)
    if name in _USERS_TEXT:
        return pc.replace_substring_regex(column, FORMULA, r"'\1")
    return column
