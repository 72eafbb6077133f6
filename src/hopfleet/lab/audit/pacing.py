"""How well the round spent the routers' budgets. No gate rests on these figures."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.reports import RouterLoad
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Examples, Pacing
from hopfleet.lab.emulator import Counters


def audit_pacing(
    map_: Published, counters: Counters, loads: Sequence[RouterLoad], examples: Examples
) -> Pacing:
    """Only the keeper knows of slots and backlogs, so those come from its `loads`."""
    network, tallies = map_.network, counters.tallies
    replies = np.zeros(len(network.routers), np.int64)
    replies[tallies["router"]] = tallies["requests"] - tallies["drops"]
    behind = network.prefixes_behind * ~network.mute
    last_hop = int(behind.argmax())
    pieces = [load for load in loads if load.replies and map_.router(load.identity) == last_hop]
    slots = sum(load.slots_per_reply * load.replies for load in pieces)
    seconds = [round(load.backlog_s) for load in loads]
    rates = np.repeat([load.backlog_replies_per_s for load in loads], seconds)
    limits, false_limits = _count_limits(map_, examples)
    return Pacing(
        last_hop_prefixes=int(behind[last_hop]),
        last_hop_replies=int(replies[last_hop]),
        slots_per_reply=slots / sum(load.replies for load in pieces) if pieces else None,
        core_replies=int(replies[network.core].max(initial=0)),
        backlog_replies_per_s=float(np.median(rates)) if len(rates) else None,
        limits=limits,
        false_limits=false_limits,
    )


def _count_limits(map_: Published, examples: Examples) -> tuple[int, int]:
    """All that were learned, and those at routers that have their whole default budget."""
    routers, shape = map_.network.routers, map_.network.shape
    tight = (routers["rate"] < np.float32(shape.rate)) | (routers["burst"] < shape.burst)
    tight |= (routers["unreachable_rate"] > 0) | routers["drained"]
    learned = [*map_.rows('SELECT address, "limit", rate FROM limits')] if map_.has_limits else []
    false = [row for row in learned if not tight[list(map_.limited_under(row[0]))].any()]
    for address, kind, rate in false:
        examples.add("limits learned without cause", f"{address}: {rate:g} a second ({kind})")
    return len(learned), len(false)
