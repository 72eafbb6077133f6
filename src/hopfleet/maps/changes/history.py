"""One pair's path over many rounds."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find
from hopfleet.core.errors import InputError
from hopfleet.core.prefix_table import keys_of
from hopfleet.inputs import parse_prefix
from hopfleet.maps.answers import DetailedRoute, PathHistory, PathVersion
from hopfleet.maps.changes.pairs import Comparison, Difference, Verdicts
from hopfleet.maps.explain import detailed_route, measurements
from hopfleet.maps.inference.walk import is_complete, walk
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map


def path_history(
    maps: Sequence[Map], vantage: str, target: str, by_time: bool = False
) -> PathHistory:
    """In each map, the path that `detailed_route` would show. Newest first.

    Each path is set against the last whole one before it, so a gap hides no change. Maps of several
    fleets are in order `by_time` only.
    """
    maps = sorted(maps, key=lambda map_: (by_time * map_.manifest.started, map_.manifest.version))
    prefix = _prefix(sorted(maps, key=lambda map_: not map_.manifest.side), vantage, target)
    maps = [each for each in maps if not each.manifest.side or _has(each, vantage, prefix)]
    versions: list[PathVersion] = []
    last: tuple[Map, DetailedRoute] | None = None
    for map_ in maps:
        manifest = map_.manifest
        entry = PathVersion(manifest.version, manifest.started, manifest.finished, "absent")
        entry.partial, entry.why_partial = manifest.partial, manifest.why_partial
        versions.append(entry)
        if (pair := _pair(map_, vantage, target)) is None:
            continue
        entry.route = route = detailed_route(map_, vantage, target)
        entry.measurements = measurements(map_, replies_of(map_.index.replies, *pair)[1])
        is_whole = route.status == "traced" and is_complete(walk(map_.index, *pair))[0]
        entry.change = "first" if is_whole else "unknown"
        if last and last[1].prefix == route.prefix:
            _compare(entry, last[0], map_, pair)
        elif last:
            _compare_targets(entry, last[1], route)
        if is_whole:
            last = map_, route
    return PathHistory(vantage, prefix, versions[::-1])


def _has(map_: Map, vantage: str, prefix: str) -> bool:
    """A side map may have only a shorter prefix, which another origin announces."""
    return vantage in map_.vantage_ids and map_.exact(keys_of([parse_prefix(prefix)]))[0] != NONE


def _prefix(maps: Sequence[Map], vantage: str, target: str) -> str:
    mistakes = []
    for map_ in reversed(maps):
        try:
            map_.vantage_id(vantage)
            return map_.prefix_texts(map_.prefix_ids([target]))[0]
        except InputError as error:
            mistakes.append(error)
    raise mistakes[0]


def _pair(map_: Map, vantage: str, target: str) -> tuple[Array, Array] | None:
    prefixes = map_.longest(keys_of([parse_prefix(target)]))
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
        entry.lost, entry.only_before = _own_addresses(verdicts, verdicts.lost, verdicts.gained)
        entry.gained, entry.only_now = _own_addresses(verdicts, verdicts.gained, verdicts.lost)


def _own_addresses(
    verdicts: Verdicts, ours: Difference, theirs: Difference
) -> tuple[list[str], list[str]]:
    """Those that the other round shows the pair not to pass, and those that it may have missed."""
    ways = ours.ways
    is_own = ours.is_own & (find(theirs.ways.met, ways.keys) == NONE)
    is_shown = ours.is_proved
    # Any other may lie on a part of the new way that was not probed.
    if verdicts.is_whole[0] and not theirs.ways.side.map.manifest.cancelled:
        is_shown = ours.is_bypassed | verdicts.kinds["path"][0]
    unsure = distinct(ways.address[is_own & ~(is_shown & verdicts.is_rerouted[0])])
    texts = ways.side.map.texts
    return texts(np.setdiff1d(ways.address[is_own], unsure)), texts(unsure)


def _compare_targets(entry: PathVersion, old: DetailedRoute, new: DetailedRoute) -> None:
    """A more specific one came or went, so the two rounds probed different addresses."""
    entry.since, entry.changes = old.map, ["unconfirmed"]
    if entry.change != "unknown":
        was, now = ({a for hop in each.hops for a in hop.addresses} for each in (old, new))
        entry.change = "unconfirmed"
        entry.only_before, entry.only_now = sorted(was - now), sorted(now - was)
