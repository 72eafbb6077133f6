"""Targets that a reload blocks in mid-round.

A plan leans on single targets: a whole routing class is traced toward one, and others serve as
controls. So it cannot go on without them. Its shard gives way to a successor, which plans anew what
was unfinished, as after any failover.
"""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job, Targets
from hopfleet.core.prefix_table import MASKS
from hopfleet.shard.notebook import gather


def confined(targets: Targets, blocklist: Blocklist) -> Targets:
    """The same targets, whose flows vary into no blocked address."""
    if not blocklist:
        return targets
    masks = MASKS.take(128 - targets.free_bits, axis=0)
    meets = blocklist.meets(targets.address & masks, targets.address | ~masks)
    return replace(targets, free_bits=np.where(meets, np.uint8(0), targets.free_bits))


def needs_new_plan(old: Job, new: Job) -> bool:
    if old.blocklist == new.blocklist:
        return False
    was, is_now = (Blocklist(job.blocklist).covers(job.targets.address) for job in (old, new))
    return bool((was != is_now).any() or (old.targets.free_bits != new.targets.free_bits).any())


def without_barred_ends(saved: Iterable[Findings], job: Job) -> list[Findings]:
    """Forget the ends of blocked targets that no finished tree holds, lest one lead the next."""
    batches = list(saved)
    barred = np.flatnonzero(Blocklist(job.blocklist).covers(job.targets.address))
    if not len(barred):
        return batches
    tables = gather(batches)
    members, trees = tables["members"], tables["trees"]["tree"]
    placed = members["prefix"].filter(pc.is_in(members["tree"], trees))
    loose = pa.array(np.setdiff1d(barred, np.concatenate([placed.to_numpy(), trees.to_numpy()])))

    def kept(ends: pa.Table) -> pa.Table:
        is_loose = pc.and_(pc.is_in(ends["prefix"], loose), pc.is_valid(ends["last_hop"]))
        return ends.filter(pc.invert(is_loose))

    return [{**each, "ends": kept(each["ends"])} if "ends" in each else each for each in batches]
