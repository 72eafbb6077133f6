"""One shard of a round: a part of the targets, and a leased part of every router's budget."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.probes import Ask, Grant, Result
from hopfleet.core.reports import Advice, Report, ShardStatus
from hopfleet.core.tasks import Future

TICK_S = 0.02
REPORT_S = 0.25


class Shard:
    """`saved` is every batch that earlier owners of this shard saved in this round, in order.
    `previous` is what `planner.memory.recall` made of the last map, or None in a cold round."""

    def __init__(self, job: Job, round: int, index: int, epoch: int, now: float,
                 saved: Iterable[Findings] = (), previous: object = None) -> None: ...

    def tick(self, now: float, authority_until: float) -> None:
        """Plan and book slots, never past `authority_until`. Call every TICK_S, or at once while `busy`."""

    busy: bool

    def exchange(self, ask: Ask, now: float) -> Grant: ...

    def take_findings(self) -> Findings | None:
        """The next batch. Save it, call `mark_saved`, and only then take another."""

    def mark_saved(self) -> None: ...

    def report(self, now: float) -> Report:
        """For the keeper, every REPORT_S, one at a time. A lost Report or Advice is harmless."""

    def follow(self, advice: Advice, now: float) -> None: ...

    done: bool  # all work is finished and saved

    def status(self, now: float) -> ShardStatus: ...

    def revise(self, job: Job) -> None:
        """Apply a changed inventory, blocklist, default budget or share to the running round."""

    def trace(self, vantage: str, target: Address) -> Future[list[Result]]:
        """A live traceroute, ahead of the round's work. It enters no findings. Poll `.done`."""


def shard_count(job: Job, cores: int) -> int:
    """The default for `Settings.shards`."""
    return 1
