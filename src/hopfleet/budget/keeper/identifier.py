"""Draws identities from the keeper's evidence. A fleet runs it in a process of its own."""

import zlib
from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hopfleet.aliases.hosts import Hosts, Standing
from hopfleet.aliases.identities import Identities
from hopfleet.budget.keeper.news import MAPPED_EVIDENCE, read_rows
from hopfleet.budget.keeper.reports import News
from hopfleet.core.addresses import Address
from hopfleet.core.arrays import packed
from hopfleet.core.bookings import ANSWER, SHADOW
from hopfleet.core.job import Job
from hopfleet.core.restraints import exceeds
from hopfleet.maps.reader import Map
from hopfleet.planner.constants import ROTATION
from hopfleet.planner.notebook import to_rows
from hopfleet.planner.probing import Row

SMALL_IDENTITY = 4  # addresses; a larger one has links enough to show a false member

Ties: TypeAlias = dict[Address, Address]  # to an identity, or to a host


class Evidence(NamedTuple):
    news: list[News]
    answers: bytes  # as in `Booking`
    is_whole: bool  # all that earlier keepers had has been handed over
    effort: float  # to spend on it
    credited: Mapping[Address, int] = {}  # more replies that earlier keepers have had


class Verdict(NamedTuple):
    identities: dict[Address, Address]  # changes, like the hosts
    hosts: dict[Address, Address | None]
    standings: dict[Address, Standing]
    is_current: bool  # it has caught up with earlier keepers


class Identifier:
    """Saved identities serve until the saved evidence has been weighed. They get no vote, for an
    early guess would then never be undone."""

    def __init__(
        self, job: Job, last: Map | None, saved: Ties, saved_hosts: Ties, is_current: bool
    ) -> None:
        self._identities, self._is_current = Identities(job.inventory), is_current and not saved
        hosts: Ties = {}
        if last:  # its identities are ties that this round's evidence can undo
            is_recorded = len(last.index.identities.identity)
            identities, hosts = _recorded(last) if is_recorded else (_weighed_anew(last, job), {})
            if last.inventory != job.inventory:
                identities = _without_gains(identities, job)
            self._identities.remember(identities)
        self.first = self._identities.settle() | _without_gains(_led_by_listed(saved, job), job)
        hosts = {self.first.get(piece, piece): host for piece, host in hosts.items()} | saved_hosts
        self.first_hosts = {piece: host for piece, host in hosts.items() if host != piece}
        usual = job.settings.budget.rate
        tight = {a for each in job.inventory if each.budget.rate < usual for a in each.addresses}
        self._make_hosts = partial(Hosts, self._identities, len(job.vantages), tight=tight)
        self._hosts = self._make_hosts(self.first_hosts)

    def inherit(self, job: Job, saved: Ties, saved_hosts: Ties) -> Ties:
        """More that another keeper has published, before any is weighed. Return the new ties."""
        self.first |= (ties := _without_gains(_led_by_listed(saved, job), job))
        self.first_hosts |= saved_hosts
        for piece in (piece for piece, host in saved_hosts.items() if host == piece):
            del self.first_hosts[piece]
        self._hosts, self._is_current = self._make_hosts(self.first_hosts), False
        return ties

    def take_office(self, standings: Mapping[Address, Standing]) -> None:
        """With those that earlier keepers have published."""
        self._hosts.succeed(self.first, standings)

    def weigh(self, evidence: Evidence) -> Verdict:
        identities, effort = self._identities, evidence.effort
        self._hosts.heard_before.update(evidence.credited)
        for item in evidence.news:
            _weigh(identities, item.table, rows := read_rows(item.rows))
            if item.table == "aliases":  # signals may part it from its host
                self._hosts.revisit(address for address, *_ in rows)
            elif item.table == "links":  # replies show no step across a silence
                self._hosts.revisit(end for *ends, gap, _ in rows if gap for end in ends)
        if evidence.answers:
            self._hosts.hear(_from_routers(evidence.answers))
        if self._is_current:
            self._hosts.revisit((moved := identities.resolve(effort)).values())
            return Verdict(moved, *self._hosts.look(effort), True)
        if evidence.is_whole:
            identities.resolve(effort)
            if identities.settled:
                identities.succeed(self.first)
                self._is_current = True
        return Verdict({}, {}, {}, self._is_current)


def replies_in(last: Map | None) -> dict[Address, int]:
    if last is None:
        return {}
    counts = last.index.addresses
    replies = zip(packed(counts.address), counts.replies.tolist(), strict=True)
    return {address: count for address, count in replies if count}


def aliases_in(last: Map | None) -> Ties:
    """To the first address of each router that has several."""
    if last is None:
        return {}
    table, firsts = last.index.addresses, dict[int, Address]()
    tied = np.bincount(table.router)[table.router] > 1
    rows = zip(packed(table.address[tied]), table.router[tied].tolist(), strict=True)
    return {address: firsts.setdefault(router, address) for address, router in rows}


def _from_routers(packed_answers: bytes) -> NDArray[np.void]:
    answers = np.frombuffer(packed_answers, ANSWER)
    is_shadow = answers["responder"].astype(f"V{len(SHADOW)}") == np.void(SHADOW)
    heard: NDArray[np.void] = answers[answers["is_answered"] & ~is_shadow]
    return heard


def needs_new_identifier(old: Job, new: Job) -> bool:
    """Whether the listed addresses have changed, on which all its identities are built."""
    before, after = ({each.addresses for each in job.inventory} for job in (old, new))
    return before != after


def _led_by_listed(ties: dict[Address, Address], job: Job) -> dict[Address, Address]:
    """An identity with an address that has been listed since is that router, or the tightest."""
    routers = sorted(job.inventory, key=lambda each: -each.budget.rate)
    listed = {address: each.addresses[0] for each in routers for address in each.addresses}
    heirs = {ties.get(address, address): first for address, first in listed.items()} | listed
    members = {identity: identity for identity in ties.values() if identity in heirs} | ties
    return {address: heirs.get(identity, identity) for address, identity in members.items()}


def _without_gains(ties: dict[Address, Address], job: Job) -> dict[Address, Address]:
    """An earlier inventory may have made a tie, so none gives an unlisted address a higher budget.
    Those of one router stay together."""
    budgets = {address: each.budget for each in job.inventory for address in each.addresses}
    usual, apart = job.settings.budget, dict[Address, Address]()
    return ties | {
        address: apart.setdefault(identity, address)
        for address, identity in ties.items()
        if address not in budgets and exceeds(budgets.get(identity, usual), usual)
    }


def _recorded(last: Map) -> tuple[Ties, Ties]:
    """A small identity may never meet evidence against it. So it takes its turn to be formed
    anew, and is only its pieces' host meanwhile."""
    table, addresses = last.index.identities, packed(last.index.addresses.address)
    own, sizes = np.arange(len(addresses)), np.bincount(table.identity)
    whole = np.flatnonzero((table.host != own) & (table.identity == own))
    hosts = {addresses[n]: addresses[table.host[n]] for n in whole}
    identities = {}
    for piece in np.flatnonzero(table.identity != own).tolist():
        first = addresses[number := table.identity[piece]]
        is_due = (zlib.crc32(first) + last.manifest.version) % ROTATION == 0
        if is_due and sizes[number] <= SMALL_IDENTITY:
            hosts[addresses[piece]] = first
        else:
            identities[addresses[piece]] = first
    return identities, hosts


def _weighed_anew(last: Map, job: Job) -> Ties:
    """For a round that saved no hosts. With a large one, no probe is booked for a minute."""
    earlier = Identities(job.inventory)
    for name in MAPPED_EVIDENCE:
        _weigh(earlier, name, to_rows(last.findings(name)))
    return earlier.settle()


def _weigh(identities: Identities, table: str, rows: Sequence[Row]) -> None:
    if table == "links":
        for near, far, gap, per_packet in rows:
            if not per_packet:
                identities.add_step(near, far, gap)
    elif table == "refusers":
        for row in rows:
            identities.add_refuser(*row)
    else:
        add = identities.add_siblings if table == "siblings" else identities.add_signals
        for row in rows:
            add(*row)
