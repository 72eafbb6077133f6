"""What a side round takes of the inputs, which are stored whole for the monitor and next round."""

import dataclasses

import numpy as np

from hopfleet.core.arrays import NONE, Array, inverse
from hopfleet.core.errors import InputError
from hopfleet.core.job import Job, Origins, Targets
from hopfleet.core.prefix_table import MASKS, prefix_keys
from hopfleet.maps.origins import origins_of


def check(job: Job) -> None:
    """Refuse a name that the inputs lack."""
    if not (side := job.settings.side):
        return
    if unknown := sorted(set(side.vantages).difference(each.name for each in job.vantages)):
        raise InputError(f"no vantage is called {unknown[0]!r}")
    if side.origins and len(idle := np.setdiff1d(side.origins, _origins(job))):
        raise InputError(f"no target has the origin AS{idle[0]}")


def seated(job: Job) -> Job:
    """The side round's vantages come first, so that its map's have the same ids. The others stay,
    for the monitor and live traces."""
    if not (side := job.settings.side):
        return job
    chosen = set(side.vantages)
    order = sorted(range(len(job.vantages)), key=lambda n: job.vantages[n].name not in chosen)
    ids = {old: new for new, old in enumerate(order)}
    return dataclasses.replace(
        job,
        vantages=tuple(job.vantages[n] for n in order),
        departed=tuple(ids[n] for n in job.departed),
        watched=tuple((ids[n], prefix) for n, prefix in job.watched),
        withdrawn=tuple((ids[n], prefix) for n, prefix in job.withdrawn),
    )


def narrowed(job: Job) -> Job:
    """With only the targets that the round maps."""
    if not (job.settings.side and (origins := job.settings.side.origins)):
        return job
    rows, targets = np.flatnonzero(np.isin(_origins(job), origins)), job.targets
    ids = inverse(rows, len(targets))
    return dataclasses.replace(
        job,
        targets=Targets(**{name: column[rows] for name, column in vars(targets).items()}),
        watched=tuple((n, ids.item(prefix)) for n, prefix in job.watched if ids[prefix] != NONE),
        withdrawn=(),
        origins=job.origins if job.origins.keys else _as_routes(targets),
        left_out=_others_within(targets, rows).tobytes(),
    )


def _others_within(targets: Targets, rows: Array) -> Array:
    """Their keys. Those within a prefix follow it in order."""
    keys = prefix_keys(targets.network, targets.length)
    lasts = prefix_keys(targets.network[rows] | ~MASKS[targets.length[rows]], 129)
    ends = np.zeros(len(keys), np.int64)
    ends[rows] = keys.searchsorted(lasts)
    is_within = np.maximum.accumulate(ends) > np.arange(len(keys))
    return np.compress(is_within & (ends == 0), keys)


def _origins(job: Job) -> Array:
    keys = prefix_keys(job.targets.network, job.targets.length)
    return origins_of(keys, job.targets.asn.copy(), job.origins)


def _as_routes(targets: Targets) -> Origins:
    """Without a routing table, all the targets say whose each router's address is."""
    keys = prefix_keys(targets.network, targets.length)
    return Origins(keys.tobytes(), targets.asn.astype(">u4").tobytes())
