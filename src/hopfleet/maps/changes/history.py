"""One pair's path over many rounds."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.core.prefix_table import keys_of
from hopfleet.inputs import parse_prefix
from hopfleet.maps.answers import PathHistory, PathVersion
from hopfleet.maps.arrays import NONE, Array, distinct
from hopfleet.maps.changes.pairs import Comparison
from hopfleet.maps.explain import detailed_route, measurements
from hopfleet.maps.inference.walk import is_complete, walk
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map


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
        is_whole = entry.route.status == "traced" and is_complete(walk(map_.index, *pair))[0]
        entry.change = "first" if is_whole else "unknown"
        if last:
            _compare(entry, last, map_, pair)
        if is_whole:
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


def _compare(entry: PathVersion, old: Map, new: Map, pair: tuple[Array, Array]) -> None:
    comparison = Comparison(old, new)
    (verdicts,) = comparison.judge(*pair)
    entry.since, (entry.changes,) = old.manifest.version, verdicts.changes()
    entry.proof = comparison.repeats.contradiction(verdicts.proof[0])
    if "latency" in entry.changes:
        entry.rtt_ms_before, entry.rtt_ms_after = verdicts.rtt_ms[:, 0].round(3).tolist()
    if verdicts.is_rerouted[0]:
        entry.change = "rerouted"
    elif verdicts.is_whole[0]:
        entry.change = "unconfirmed" if "unconfirmed" in entry.changes else "same"
    if entry.change in ("rerouted", "unconfirmed"):
        entry.lost, entry.gained = (
            each.ways.side.map.texts(distinct(each.ways.address[each.is_own]))
            for each in (verdicts.lost, verdicts.gained)
        )
