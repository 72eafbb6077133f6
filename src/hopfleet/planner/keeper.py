"""The budget keeper: one per round. It resolves identities and leases budget to shards."""

from collections.abc import Iterable

from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.reports import Advice, Report

FOLLOWED = ("links", "approaches", "siblings", "aliases", "onward")  # the tables it needs of `saved`


class Keeper:
    """`saved` is every batch saved so far in this round, by any shard."""

    def __init__(self, job: Job, epoch: int, now: float, saved: Iterable[Findings] = (),
                 previous: object = None) -> None: ...

    def exchange(self, report: Report, now: float, authority_until: float) -> Advice: ...

    def tick(self, now: float) -> None:
        """Resolve identities. Call every REPORT_S."""

    def revise(self, job: Job) -> None: ...
