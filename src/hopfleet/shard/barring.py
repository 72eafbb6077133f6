"""Targets that a reload blocks in mid-round.

A plan leans on single targets: a whole routing class is traced toward one, and others serve as
controls. So it cannot go on without them. Its shard gives way to a successor, which plans anew what
was unfinished, as after any failover.
"""

from collections.abc import Iterable
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import last_rows
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job, Targets
from hopfleet.core.prefix_table import MASKS
from hopfleet.planner.notebook import gather


def confined(targets: Targets, blocklist: Blocklist) -> Targets:
    """The same targets, whose flows vary into no blocked address."""
    if not blocklist:
        return targets
    masks = MASKS.take(128 - targets.free_bits, axis=0)
    meets = blocklist.meets(targets.address & masks, targets.address | ~masks)
    return replace(targets, free_bits=np.where(meets, np.uint8(0), targets.free_bits))


def needs_new_plan(old: Job, new: Job) -> bool:
    return _bars_others(old, new) or _splits_a_router(old, new)


def _splits_a_router(old: Job, new: Job) -> bool:
    """A plan also leans on listed routers, and proves only once what their addresses share."""
    firsts = {address: each.addresses[0] for each in new.inventory for address in each.addresses}
    return any(len({firsts.get(a, a) for a in each.addresses}) > 1 for each in old.inventory)


def _bars_others(old: Job, new: Job) -> bool:
    if old.blocklist == new.blocklist:
        return False
    was, is_now = (Blocklist(job.blocklist).covers(job.targets.address) for job in (old, new))
    return bool((was != is_now).any() or (old.targets.free_bits != new.targets.free_bits).any())


def without_barred(saved: Iterable[Findings], job: Job) -> list[Findings]:
    """What a successor may build on.

    A blocked target that no finished tree holds loses its end, lest it lead the next tree. A tree
    that one has led can take in no late vantage, so the other members of that and of its tails are
    placed anew. One that is no longer blocked starts afresh.
    """
    batches = list(saved)
    barred = np.flatnonzero(Blocklist(job.blocklist).covers(job.targets.address))
    tables, is_barred = gather(batches), partial(pc.is_in, value_set=pa.array(barred))
    members, trees = tables["members"], tables["trees"]
    placed = members["prefix"].filter(pc.is_in(members["tree"], trees["tree"]))
    leaders = trees["tree"].to_numpy()
    loose = np.zeros(len(job.targets), bool)
    loose[barred] = True
    moves = ~loose
    loose[placed.to_numpy()] = loose[leaders] = False
    trees = trees.take(last_rows(leaders))  # a prefix may have led one tree after another
    closed = trees["tree"].filter(pc.or_(is_barred(trees["tree"]), is_barred(trees["base"])))
    ends = tables["ends"]
    latest = last_rows(owners := ends["prefix"].to_numpy())
    freed = np.zeros(len(job.targets), bool)
    freed[owners[latest]] = ends["ending"].to_numpy()[latest] == Ending.BLOCKED
    freed[barred] = False
    if not (len(barred) or freed.any()):
        return batches

    def kept(name: str, table: pa.Table) -> pa.Table:
        if name in ("ends", "glimpses"):
            rows = table["prefix"].to_numpy()
            gone = pc.or_(pc.and_(pc.is_valid(table["last_hop"]), loose[rows]), freed[rows])
        elif name == "members":
            gone = pc.and_(pc.is_in(table["tree"], closed), moves[table["prefix"].to_numpy()])
        else:
            return table
        return table.filter(pc.invert(gone))

    return [{name: kept(name, table) for name, table in batch.items()} for batch in batches]
