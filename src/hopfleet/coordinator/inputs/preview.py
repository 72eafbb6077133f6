"""What a reload would change."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from msgspec.structs import asdict

from hopfleet.core.job import Job, Prefix
from hopfleet.core.orders import Difference
from hopfleet.core.prefix_table import NO_ROW, PrefixTable, prefix_keys
from hopfleet.mapfile.labels import prefix_texts

EXAMPLES = 5  # of each kind


def differences(old: Job, new: Job) -> list[Difference]:
    parts = [_targets(old, new), _routes(old, new)]
    parts += [
        _among(name, was, now)
        for (name, was), (_, now) in zip(_tables(old), _tables(new), strict=True)
    ]
    return [each for each in parts if each.added or each.removed or each.changed]


def changed_settings(old: Job, new: Job) -> list[str]:
    was, now = map(_settings, (old, new))
    return [
        f"{name}: {was[name]} to {now[name]}" for name in was.keys() & now if was[name] != now[name]
    ]


def _settings(job: Job) -> dict[str, object]:
    """By their names in the configuration."""
    it = job.settings
    names = "share", "protocol", "packet_too_big", "monitor", "own_asn"
    found = asdict(it.budget) | {name: getattr(it, name) for name in names}
    found["shards"] = None if it.is_elastic else it.shards
    if schedule := job.schedule:
        found |= {"every_hours": schedule.every_s / 3600, "at": schedule.at}
        found |= {"keep_maps": schedule.keep_maps, "keep_hops": schedule.keep_hops}
    return found


def _tables(job: Job) -> Iterator[tuple[str, Mapping[str, object]]]:
    yield "vantages", {each.name: each for each in job.vantages}
    yield "routers", {each.name: each for each in job.inventory}
    yield "blocklist", dict.fromkeys(map(str, job.blocklist))
    it = job.targets
    pairs = [(v, Prefix(bytes(it.network[n]), int(it.length[n]))) for v, n in job.watched]
    yield "watch", {f"{job.vantages[v].name} {to}": None for v, to in (*pairs, *job.withdrawn)}
    rows = (line.partition("\t") for line in job.labels.decode().split("\n") if line)
    yield "labels", {key.removeprefix("/"): label for key, _, label in rows}


def _among(part: str, was: Mapping[str, object], now: Mapping[str, object]) -> Difference:
    added, removed = [it for it in now if it not in was], [it for it in was if it not in now]
    changed = [it for it in now if it in was and was[it] != now[it]]
    examples = [
        f"{sign} {it}"
        for sign, some in zip("+-~", (added, removed, changed), strict=True)
        for it in some[:EXAMPLES]
    ]
    return Difference(part, len(was), len(now), len(added), len(removed), len(changed), examples)


def _targets(old: Job, new: Job) -> Difference:
    def columns(job: Job) -> tuple[Any, Any]:
        it = job.targets
        values = np.column_stack([it.address, it.asn.astype("u4").view(np.uint8).reshape(-1, 4)])
        return prefix_keys(it.network, it.length), values

    return _of_prefixes("targets", *columns(old), *columns(new))


def _routes(old: Job, new: Job) -> Difference:
    def columns(job: Job) -> tuple[Any, Any]:
        keys, asns = job.origins.keys, job.origins.asns
        return np.frombuffer(keys, "S17"), np.frombuffer(asns, np.uint8).reshape(-1, 4)

    return _of_prefixes("origins", *columns(old), *columns(new))


def _of_prefixes(part: str, was: Any, old_values: Any, now: Any, values: Any) -> Difference:
    """Keys in order, each with a row of bytes."""
    rows = PrefixTable(was).exact(now)
    stays, is_gone = rows != NO_ROW, np.ones(len(was), bool)
    is_gone[rows[stays]] = False
    kinds = (
        now[~stays],
        was[is_gone],
        now[stays][(values[stays] != old_values[rows[stays]]).any(axis=1)],
    )
    examples = [
        f"{sign} {it}"
        for sign, keys in zip("+-~", kinds, strict=True)
        for it in prefix_texts(keys[:EXAMPLES])
    ]
    return Difference(
        part, len(was), len(now), len(kinds[0]), len(kinds[1]), len(kinds[2]), examples
    )
