"""A dry run: what the next round would ask of the hottest routers, and how long it would take."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.arrays import NONE, Array
from hopfleet.core.job import Budget, Job, Router
from hopfleet.core.status import Forecast, RouterForecast
from hopfleet.mapfile.manifest import Manifest
from hopfleet.maps.reader import Map

MAX_ROUTERS = 10
# What a target costs in a large round. A small one spends most of its probes on the network's
# links, which further targets share. See journal/speed/expected-end.md.
PROBES_PER_TARGET = 50


def work_ratio(last: Manifest, targets: int) -> float:
    """The probes of a round with so many targets, as a multiple of the last round's."""
    done = max(1, last.traced if last.cancelled else last.targets)
    share = min(1.0, PROBES_PER_TARGET * done / max(1, last.probes))
    return 1 + share * (targets / done - 1)


def forecast(last: Map, job: Job) -> Forecast:
    """Assumes that every router gets the same share of the probes as in the last round.

    The last round's time is split into what its hottest router needed and the rest. The first
    part is worked out anew under the job's budgets. The rest is waiting, which targets do side by
    side.
    """
    table, manifest = last.index.addresses, last.manifest
    replies = np.bincount(table.router, table.replies, len(table.router))
    scale = work_ratio(manifest, len(job.targets))
    before = replies / _rates(last, last.inventory, last.settings.budget) / last.settings.share
    rates = _rates(last, job.inventory, job.settings.budget)
    needed = replies * scale / rates / job.settings.share
    rest_s = max(0.0, manifest.working_s - before.max(initial=0.0))
    round_s = float(needed.max(initial=0.0) + rest_s)
    hottest = np.argsort(-needed)[: min(MAX_ROUTERS, np.count_nonzero(needed))]
    return Forecast(
        version=manifest.version,
        targets=len(job.targets),
        probes=round(manifest.probes * scale),
        round_s=round_s,
        growth=len(job.targets) / max(1, manifest.targets),
        hottest=[
            RouterForecast(
                router=interface.router,
                rate=float(rates[router]),
                replies=round(replies[router] * scale),
                needed_s=float(needed[router]),
                load=float(replies[router] * scale / rates[router] / round_s),
            )
            for router, interface in zip(hottest, last.interfaces(hottest), strict=True)
        ],
    )


def _rates(last: Map, inventory: Sequence[Router], default: Budget) -> Array:
    """By the id of each router's lowest address."""
    router = last.index.addresses.router
    rates = np.full(len(router), default.rate)
    ids = last.address_ids(np.array([a for each in inventory for a in each.addresses], "S16"))
    listed = np.array([each.budget.rate for each in inventory for _ in each.addresses])
    rates[router[ids[ids != NONE]]] = listed[ids != NONE]
    return rates
