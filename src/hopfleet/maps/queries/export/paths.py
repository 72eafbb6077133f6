"""Every pair's path, in two Parquet tables. A class's pairs share a row unless they were probed."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.core.arrays import Array, in_threads
from hopfleet.mapfile.spelling import prefix_column
from hopfleet.maps.inference.classes import Classes
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.queries.bulk import path_table
from hopfleet.maps.reader import Map

MOST_PARTS = 256  # enough to keep all cores busy, and few enough for a query to open at once


def write_paths(map_: Map, directory: Path) -> None:
    classes = Classes(map_.index, np.arange(len(map_.vantages)), apart=map_.origins)
    (folder := directory / "paths.parquet").mkdir(parents=True)
    prefixes = {
        "map": pa.repeat(map_.manifest.version, len(classes.numbers)),
        "prefix": prefix_column(map_.index.prefixes.key),
        "class": classes.numbers,
    }
    pq.write_table(pa.table(prefixes), directory / "prefixes.parquet", compression="zstd")

    def rows(pairs: Pairs, weights: Array) -> pa.Table:
        vantages, deputies = pairs.vantages[weights > 0], pairs.prefixes[weights > 0]
        table = path_table(map_, pairs._replace(vantages=vantages, prefixes=deputies))
        table = table.add_column(1, "class", pa.array(classes.numbers[deputies]))
        return table.append_column("pairs", pa.array(weights[weights > 0]))

    none, batches = np.zeros(0, np.int64), classes.batches()
    schema, size = rows(Pairs(none, none), none).schema, len(batches) // MOST_PARTS + 1

    def write(start: int) -> None:
        path = folder / f"part-{start // size:05}.parquet"
        with pq.ParquetWriter(path, schema, compression="zstd", write_statistics=["class"]) as part:
            for batch in map(classes.batch, batches[start : start + size]):
                part.write_table(pa.concat_tables(rows(*each) for each in batch.weighted()))

    list(in_threads(write, range(0, len(batches) or 1, size)))
