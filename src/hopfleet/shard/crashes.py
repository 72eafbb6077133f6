"""What a shard gives up once its planners keep crashing, so that the round still ends.

A block on which they have crashed twice is passed over, as if it were blocked. If they keep
crashing without getting any further, so are all the shard's unfinished targets. If a keeper does
that, so are the whole round's.
"""

import traceback
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import NO_PREFIX, Findings
from hopfleet.core.job import Job, Prefix
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.mapping.backlog import Offer
from hopfleet.planner.notebook import gather, to_findings, to_rows
from hopfleet.planner.probing import Flow, Prober, Progress, Row

BLOCK_CRASHES, FUTILE_CRASHES = 2, 4
TABLES = "crashes", "abandoned", "ends", "members", "trees", "settled", "backlogs"


class Crashes:
    """Those of a shard's earlier owners, from what they have saved."""

    def __init__(self, job: Job, index: int, saved: Sequence[Findings]) -> None:
        self._job, self._index = job, index
        self._reached = _reached(tables := _gathered(saved))
        blamed, reached = (column.to_pylist() for column in tables["crashes"].columns)
        self.is_hopeless = max(Counter(reached).values(), default=0) >= FUTILE_CRASHES
        self._offers = [Offer(*row) for row in to_rows(tables["backlogs"][-1:])]
        self._given_up = self._choose(tables, blamed) if len(blamed) >= BLOCK_CRASHES else []
        self._finished = _finished(tables) & {*self._given_up} if self._given_up else set()

    def _choose(self, tables: Findings, blamed: list[int]) -> list[int]:
        job, crashes = self._job, np.zeros(len(self._job.targets), int)
        np.add.at(crashes, np.array([each for each in blamed if each < len(crashes)], int), 1)
        if self.is_hopeless:
            given = {first for offer in self._offers for first in offer.given}
            own = {int(block[0]) for block in blocks_of(job, self._index)} - given
            taken = tables["ends"]["prefix"].to_pylist()
            crashes[[*own, *taken]] = BLOCK_CRASHES
        chosen = ~Blocklist(job.blocklist).covers(job.targets.address)
        for shard in range(job.settings.shards):
            for block in blocks_of(job, shard):
                chosen[block] &= crashes[block].sum() >= BLOCK_CRASHES
        return list(np.flatnonzero(chosen).tolist())

    def narrowed(self, job: Job) -> Job:
        barred = [Prefix(job.targets.address[each].tobytes(), 128) for each in self._given_up]
        return replace(job, blocklist=(*job.blocklist, *barred)) if barred else job

    def has_given_up(self, target: Address) -> bool:
        return any(self._job.targets.address[each].tobytes() == target for each in self._given_up)

    def give_up(self, prober: Prober) -> None:
        for prefix in self._given_up:
            prober.note("abandoned", prefix, prefix in self._finished)
        for offer in self._offers if self.is_hopeless else ():  # or another shard would wait
            prober.note("backlogs", *offer._replace(spare=0))

    def last_plan(self) -> "NoPlan":
        return NoPlan(Progress(len(self._given_up), len(self._finished), 1.0))

    def record(self, error: BaseException) -> Findings:
        """For the successor. It blames the target that the innermost step had in hand."""
        blamed = NO_PREFIX
        for frame, _ in traceback.walk_tb(error.__traceback__):
            for name, value in frame.f_locals.items():
                found = value.prefix if isinstance(value, Flow) else name == "prefix" and value
                if type(found) is int and 0 <= found < len(self._job.targets):
                    blamed = found
        return to_findings({"crashes": [(blamed, self._reached)]})


def keepers_record(job: Job, own: Iterable[Findings], saved: Iterable[Findings]) -> Findings:
    """Of one more crash, for its `own` log. If it has the table `abandoned`, the round must end.

    A keeper that did without a part of its work would no longer keep the budgets.
    """
    reached = _reached(tables := _gathered(saved))
    rows: dict[str, list[Row]] = {"crashes": [(NO_PREFIX, reached)]}
    if _gathered(own)["crashes"]["reached"].to_pylist().count(reached) + 1 >= FUTILE_CRASHES:
        finished, is_open = _finished(tables), ~Blocklist(job.blocklist).covers(job.targets.address)
        finished -= {prefix for prefix, stands in to_rows(tables["abandoned"]) if not stands}
        rows["abandoned"] = [(each, each in finished) for each in np.flatnonzero(is_open).tolist()]
    return to_findings(rows)


def _gathered(saved: Iterable[Findings]) -> Findings:
    return gather({name: each[name] for name in TABLES if name in each} for each in saved)


def _reached(tables: Findings) -> int:
    return sum(len(tables[name]["prefix"].unique()) for name in ("ends", "members", "abandoned"))


def _finished(tables: Findings) -> set[int]:
    trees = set(tables["trees"]["tree"].to_pylist())
    is_settled = {prefix: value for some, value in to_rows(tables["settled"]) for prefix in some}
    members: dict[int, int] = dict(to_rows(tables["members"].select(["prefix", "tree"])))
    return {p for p, tree in members.items() if tree in trees and is_settled.get(p, True)}


class NoPlan:
    """A `Plan` for a shard that only saves the results which agents still hold."""

    def __init__(self, progress: Progress) -> None:
        self._progress = progress

    async def run(self) -> None:
        pass

    async def catch_up(self) -> bool:
        return False

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        pass

    def identify(self, identities: Mapping[Address, Address]) -> None:
        pass

    def progress(self) -> Progress:
        return self._progress
