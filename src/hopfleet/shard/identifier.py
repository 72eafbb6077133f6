"""Draws identities from the keeper's evidence. A fleet runs it in a process of its own."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from hopfleet.aliases.identities import Identities
from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.maps.reader import Map
from hopfleet.planner.probing import Row
from hopfleet.shard.news import EVIDENCE, read_rows
from hopfleet.shard.notebook import to_rows
from hopfleet.shard.reports import News


class Evidence(NamedTuple):
    news: list[News]
    is_whole: bool  # all that earlier keepers had has been handed over
    effort: float  # to spend on it


class Verdict(NamedTuple):
    identities: dict[Address, Address]  # changes, like the hosts
    hosts: dict[Address, Address | None]
    is_current: bool  # it has caught up with earlier keepers


class Identifier:
    """Saved identities serve until the saved evidence has been weighed. They get no vote, for an
    early guess would then never be undone."""

    def __init__(
        self, job: Job, last: Map | None, saved: dict[Address, Address], is_current: bool
    ) -> None:
        self._identities, self._is_current = Identities(job.inventory), is_current
        hosts: dict[Address, Address | None] = {}
        if last:  # its identities are ties that this round's evidence can undo
            earlier = Identities(job.inventory)
            for name in EVIDENCE:
                _weigh(earlier, name, to_rows(last.findings(name)))
            self._identities.remember(earlier.settle())
            hosts = earlier.find_hosts(math.inf)
        self.first = self._identities.settle() | saved
        self.first_hosts = {self.first.get(piece, piece): host for piece, host in hosts.items()}

    def weigh(self, evidence: Evidence) -> Verdict:
        identities, effort = self._identities, evidence.effort
        for item in evidence.news:
            _weigh(identities, item.table, read_rows(item.rows))
        if self._is_current:
            return Verdict(identities.resolve(effort), identities.find_hosts(effort), True)
        if evidence.is_whole:
            identities.resolve(effort)
            if identities.settled:
                identities.succeed(self.first)
                self._is_current = True
        return Verdict({}, {}, self._is_current)


def _weigh(identities: Identities, table: str, rows: Sequence[Row]) -> None:
    if table == "links":
        for near, far, gap, per_packet in rows:
            if not per_packet:
                identities.add_step(near, far, gap)
    else:
        add = identities.add_siblings if table == "siblings" else identities.add_signals
        for row in rows:
            add(*row)
