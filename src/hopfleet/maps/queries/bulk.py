"""Many pairs' paths at once, with no object for each hop: as an Arrow table, or as JSON lines."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import Array, in_threads
from hopfleet.mapfile.spelling import prefix_column
from hopfleet.maps.as_paths import as_paths
from hopfleet.maps.cutoffs import pair_bases
from hopfleet.maps.inference.engine import Pairs, engine_of
from hopfleet.maps.inference.walk import chunks
from hopfleet.maps.paths import EVIDENCE
from hopfleet.maps.queries import pieces
from hopfleet.maps.reader import Map


def path_table(map_: Map, pairs: Pairs) -> pa.Table:
    """A row for each pair. One without its own results stands for its class, and has no prefix."""
    path_ends, hops, evidence, hop_ends, listed = engine_of(map_.index).hops(pairs)
    count = len(pairs.prefixes)
    ids, starts, firsts = np.frombuffer(listed, np.int32), _offsets(path_ends), _offsets(hop_ends)
    fields = {
        "hop": pa.array(np.frombuffer(hops, np.uint8), pa.int32()),
        "addresses": pa.ListArray.from_arrays(firsts, map_.address_texts.take(ids)),
        "evidence": pa.array(EVIDENCE).take(np.frombuffer(evidence, np.uint8)),
    }
    rows = pa.StructArray.from_arrays(list(fields.values()), list(fields))
    named = np.flatnonzero(np.diff(firsts))
    paths = np.arange(count).repeat(np.diff(starts))[named]
    keys = map_.index.prefixes.key[pairs.prefixes]
    return pa.table(
        {
            "map": pa.repeat(map_.manifest.version, count),
            "vantage": pa.array(list(map_.vantage_ids)).take(pairs.vantages),
            "prefix": prefix_column(keys) if pairs.with_own_results else pa.nulls(count, "string"),
            "hops": pa.ListArray.from_arrays(starts, rows),
            "as_path": as_paths(
                map_, pairs.prefixes, paths, named - starts[paths] + 1, ids[firsts[named]]
            ),
        }
    )


def _offsets(ends: bytearray) -> Array:
    return np.insert(np.frombuffer(ends, np.int32), 0, 0)


def json_lines(map_: Map, vantages: Array, prefixes: Array) -> Iterator[memoryview]:
    """The JSON of `paths.routes`, made by threads."""
    _, offsets, letters = map_.address_texts.buffers()
    texts = np.frombuffer(offsets, np.int32), np.frombuffer(letters, np.uint8)
    openings = pa.array([pieces.opening({"vantage": name}) for name in map_.vantage_ids])

    def lines(chunk: slice) -> memoryview:
        index, pairs = map_.index, Pairs(vantages[chunk], prefixes[chunk])
        ends, hops = engine_of(index).json(pairs, *texts)
        buffers = map(pa.py_buffer, (_offsets(ends), hops))
        bases = pa.array(pair_bases(index, pairs.vantages, pairs.prefixes), pa.string())
        return pieces.contents(
            openings.take(pairs.vantages),
            ',"prefix":',
            pieces.quoted(prefix_column(index.prefixes.key[pairs.prefixes])),
            ',"hops":[',
            pa.StringArray.from_buffers(len(bases), *buffers),
            '],"basis":',
            pieces.quoted(bases).fill_null("null"),
            "}\n",
        )

    return in_threads(lines, chunks(len(prefixes)))
