"""hopfleet with deliberate flaws: `python broken_builds.py FLAW,FLAW map ...`.

The fleet's processes are forked, so they all inherit them.
"""

import dataclasses
import itertools
import sys

import pyarrow.parquet as pq
from msgspec.structs import replace

from hopfleet.budget.misses import Misses
from hopfleet.cli import main
from hopfleet.coordinator.backend import FleetBackend
from hopfleet.coordinator.config import JobFiles
from hopfleet.core.job import Budget
from hopfleet.shard.shard import Shard
from hopfleet.store import ShardLog


def acknowledge_without_saving():
    save, turns = ShardLog.save, itertools.count()

    async def sometimes(log, findings):
        if "hops" in findings and next(turns) % 5 == 0:
            findings = findings | {"hops": findings["hops"].slice(1)}
        await save(log, findings)

    ShardLog.save = sometimes


def ignore_budgets():
    load = JobFiles.load

    def generously(files):
        job = load(files)
        settings = replace(job.settings, budget=Budget(1000, 100))
        return dataclasses.replace(job, inventory=(), settings=settings)

    JobFiles.load = generously
    Misses.add = lambda *_: False  # nor does it learn them


def drop_a_target():
    write = pq.write_table

    def write_less(table, path, **options):
        write(table.slice(str(path).endswith("destinations.parquet")), path, **options)

    pq.write_table = write_less


def serve_from_a_stale_replica():
    latest, turns = FleetBackend.latest, itertools.count()

    async def sometimes(backend):
        return await latest(backend) if next(turns) % 2 else None

    FleetBackend.latest = sometimes


def keep_to_the_schedule():
    mark_saved, batches = Shard.mark_saved, itertools.count()

    def then_look_at_the_clock(shard):
        mark_saved(shard)
        Shard.done = next(batches) > 10

    Shard.mark_saved = then_look_at_the_clock


if __name__ == "__main__":
    for flaw in sys.argv.pop(1).split(","):
        globals()[flaw]()
    main()
