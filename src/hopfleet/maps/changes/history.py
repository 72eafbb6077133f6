"""One pair's path over many rounds."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.core.prefix_table import keys_of
from hopfleet.inputs import parse_prefix
from hopfleet.maps.answers import Change, Contradiction, PathHistory, PathVersion
from hopfleet.maps.arrays import NONE, Array
from hopfleet.maps.changes.alignment import Alignment
from hopfleet.maps.changes.reroutes import contradiction, pairs_of, partings
from hopfleet.maps.explain import detailed_route, measurements
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import is_complete, walk


def path_history(maps: Sequence[Map], vantage: str, target: str) -> PathHistory:
    """The pair is the one that the newest map to know both would show. Newest first.

    Each path is set against the last whole one before it, so a gap hides no change.
    """
    maps = sorted(maps, key=lambda map_: map_.manifest.version)
    prefix = _prefix(maps, vantage, target)
    versions: list[PathVersion] = []
    last: Map | None = None
    for map_ in maps:
        manifest = map_.manifest
        entry = PathVersion(manifest.version, manifest.started, manifest.finished, "absent")
        versions.append(entry)
        if (pair := _pair(map_, vantage, prefix)) is None:
            continue
        entry.route = detailed_route(map_, vantage, prefix)
        entry.measurements = measurements(map_, replies_of(map_.index.replies, *pair)[1])
        entry.change = "unknown"
        if entry.route.status == "traced" and is_complete(walk(map_.index, *pair))[0]:
            entry.change, entry.proof = _change(last, map_, pair) if last else ("first", None)
            last = map_
    return PathHistory(vantage, prefix, versions[::-1])


def _prefix(maps: Sequence[Map], vantage: str, target: str) -> str:
    mistakes = []
    for map_ in reversed(maps):
        try:
            map_.vantage_id(vantage)
            return map_.prefix_texts(map_.prefix_ids([target]))[0]
        except InputError as error:
            mistakes.append(error)
    raise mistakes[0]


def _pair(map_: Map, vantage: str, prefix: str) -> tuple[Array, Array] | None:
    prefixes = map_.exact(keys_of([parse_prefix(prefix)]))
    if vantage not in map_.vantage_ids or prefixes[0] == NONE:
        return None
    return np.array([map_.vantage_ids[vantage]]), prefixes


def _change(old: Map, new: Map, pair: tuple[Array, Array]) -> tuple[Change, Contradiction | None]:
    both = Alignment(old, new)
    for parting in partings(both, pairs_of(both, *pair)):
        if parting.proof:
            return "rerouted", contradiction(both, parting.proof)
        return "unconfirmed", None
    return "same", None
