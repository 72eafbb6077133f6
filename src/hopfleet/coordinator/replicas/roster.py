"""Which replicas make the fleet.

Majorities of two different lists need not meet. So the list is stored, and a replica starts nothing
until its file is known to agree: with the copy on its disk, else with a replica that has one, else
with the others of a new fleet, which all have the right to found it. One that has been removed or
replaced meanwhile stops.
"""

import asyncio
import logging
import shutil
import time
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.coordinator.config import Config, Replica
from hopfleet.coordinator.replicas import founding, stored_set
from hopfleet.coordinator.replicas.greetings import (
    ANSWER_S,
    GREET,
    INTRODUCE,
    Basis,
    Greeting,
    canvass,
    dismissal,
    own_greeting,
)
from hopfleet.coordinator.replicas.stored_set import Home, names_of
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.net import Client, Network, Peer, RpcError, Server, split_address
from hopfleet.net.authority import check_etcd_host
from hopfleet.store.backups import copy_store
from hopfleet.store.disk import mark_restored, read_marks
from hopfleet.store.marks import Marks
from hopfleet.store.quorum import NEWCOMERS
from hopfleet.store.transfer import together

GREET_S, EAGER_S = 0.5, 0.1  # between calls to one replica: once admitted, and before
HEARING_S = 5 * GREET_S  # within which one that runs is heard
QUIET_WAIT_S, COMPLAIN_S = 5.0, 60.0

log = logging.getLogger(__name__)


class Roster:
    """One replica's greeting, and those that it has heard."""

    def __init__(self, config: Config, name: str, network: Network, basis: Basis) -> None:
        self.own = own_greeting(config, name, basis)
        self._config, self._network = config, network
        self._clock = asyncio.get_running_loop().time
        self._heard: dict[str, tuple[float, Greeting]] = {}  # by the name that each gave
        self._answers: dict[str, Greeting] = {}  # by the name that was called
        # An earlier release's restore left the replicas that it removed in the same generation.
        self._has_had_others = False
        with suppress(OSError):
            self._has_had_others = len(read_marks(config.store_dir(name)).incarnations) > 1

    def mount(self, server: Server) -> None:
        server.handle(GREET, self._answer)
        server.handle(INTRODUCE, lambda *_: self.own)

    @property
    def heard(self) -> dict[str, Greeting]:
        """Of those that are running. A pause of this process is not their silence."""
        since = self._clock() - HEARING_S
        heard = self._heard.values()
        return {each.name: each for at, each in heard if at > since or each.name in self._answers}

    async def run(self) -> None:
        """Keep calling the others: one that has lost its disk may not know whom to ask."""
        others = (each for each in self._config.replicas if each.name != self.own.name)
        await together([self._greet(each) for each in others])

    async def until_dismissed(self, generation: Callable[[], Marks | None]) -> str:
        """Keep note of where the others run. Return why this replica must stop."""
        stored = self.own.homes
        while True:
            self.own = own = replace(self.own, generation=generation() or self.own.generation)
            if reason := dismissal(self._config, own, self._answers.values()):
                return reason
            if reason := self.claim():
                return reason
            if own.homes != stored:
                stored = own.homes
                await asyncio.to_thread(stored_set.store_homes, self._config, own.name, stored)
            await asyncio.sleep(EAGER_S)

    def claim(self) -> str | None:
        """Why one that lists only itself must stop: others count on it, and it calls nobody.

        It has started alone while most were down, or on a disk from before a growth or a restore.
        """
        own = self.own
        others = [each for each in self.heard.values() if own.name in each.replicas]
        others = [o for o in others if o.basis is Basis.ADMITTED and not own.is_backed_by(o)]
        joined = [o for o in others if own.generation.names & o.generation.names]
        others = [each for each in others if each not in joined]
        is_chosen = own.generation.backups  # by a restore
        claimants = [o for o in others if 2 * len(others) > len(o.replicas) and not is_chosen]
        claimants += [] if self._has_had_others else joined
        claimants += filter(own.is_outlived_by, others)
        if len(own.replicas) > 1 or not claimants:
            return None
        refusal = stored_set.refusal(self._config, claimants[0].replicas, claimants[0].name)
        return f"{refusal}. To rejoin them, also empty {self._config.data}"

    async def _answer(self, greeting: Greeting, _: Peer) -> Greeting:
        self._hear(greeting)
        own, name = self.own, greeting.name
        if greeting.basis < own.basis == Basis.ADMITTED:
            places = [each.address for each in own.listed if each.name == name]
            if home := own.homes.get(name):
                # A machine that was replaced before, or that a restore left out, gives way.
                is_stray = home.address in home.earlier or own.generation.is_restored
                if not (is_stray and any(greeting.lists(name, each) for each in places)):
                    places.append(home.address)
            runs = await asyncio.gather(*map(self._run_at, places := sorted(set(places))))
            for address, run in zip(places, runs, strict=True):
                if run and run.name == name and run.run != greeting.run:
                    return replace(self.own, twin=address)
        return self.own

    async def _run_at(self, address: str) -> Greeting | None:
        with closing(Client(self._network, address)) as client, suppress(RpcError):
            return await client.call(GREET, self.own, ANSWER_S / 2)
        return None

    def _hear(self, other: Greeting) -> None:
        own, name = self.own, other.name
        is_growing = any(each.invited or each.accepted for each in (other, own))
        if other.replicas != own.replicas and not is_growing and other != self.heard.get(name):
            log.warning("%s lists other replicas: %s", name, ", ".join(other.replicas))
        self._heard[name] = self._clock(), other
        if name != own.name and own.is_backed_by(other) and (home := other.homes.get(name)):
            self.own = replace(own, homes=own.homes | {name: max(home, own.homes.get(name, home))})

    async def _greet(self, replica: Replica) -> NoReturn:
        with closing(Client(self._network, replica.address)) as client:
            while True:
                try:
                    self._answers[replica.name] = await client.call(GREET, self.own, ANSWER_S)
                    self._hear(self._answers[replica.name])
                except RpcError:
                    self._answers.pop(replica.name, None)
                await asyncio.sleep(GREET_S if self.own.basis is Basis.ADMITTED else EAGER_S)


class _Applicant(Roster):
    """A replica without a stored list."""

    async def admission(self) -> Config:
        config, name, began = self._config, self.own.name, self._clock()
        complain_at = began + QUIET_WAIT_S
        # Not yet its store, or two newcomers could pass for a majority that was restored.
        copy = config.store_dir(name).with_suffix(".copy")
        while not (self._is_agreed() and (config.names[1:] or self._clock() > began + HEARING_S)):
            self.own = replace(self.own, may_found=founding.may_found(config, name))
            if not self.own.has_copy and self._inviting():
                await self._copy_store(copy)
            if self._clock() > complain_at:
                complain_at += COMPLAIN_S
                self._complain()
            await asyncio.sleep(EAGER_S)
        _claim_home(config, self.own, self._all())
        with suppress(OSError):
            mark_restored(config.store_dir(name))
        if copy.exists():
            with suppress(OSError):  # then it has a store already
                copy.rename(config.store_dir(name))
            shutil.rmtree(copy, ignore_errors=True)
        is_host = any(name in each.replicas for each in self._inviting())
        return _informed(_before_growth(config) if is_host else config, self.own, *self._all())

    def _complain(self) -> None:
        name = self.own.name
        if awaited := ", ".join(sorted({*self.own.replicas} - {o.name for o in self._alike()})):
            log.warning(
                "%s has no stored list of replicas, and waits for %s to start with the same",
                name,
                awaited,
            )
        if self.own.basis is Basis.NOTHING and not self.own.may_found:
            log.warning(
                "%s has an empty disk, and waits for a fleet to join. If there has never been one, "
                "run `hopfleet init --name %s`. If all its disks are lost, `hopfleet restore`",
                name,
                name,
            )

    async def _copy_store(self, copy: Path) -> None:
        config = self._config
        if config.control == "etcd":  # a member that cannot join would still count
            host, _ = split_address(config.replica(self.own.name).address)
            check_etcd_host(config.credentials, host)
        try:
            await copy_store(self._network, config.addresses[:-NEWCOMERS], copy)
        except HopfleetError as error:
            log.warning("%s cannot copy the fleet's data: %s", self.own.name, error)
            shutil.rmtree(copy, ignore_errors=True)  # it may be from before a restore
        else:
            self.own = replace(self.own, has_copy=True)

    def _all(self) -> list[Greeting]:
        return [each for _, each in self._heard.values() if each.name != self.own.name]

    def _alike(self) -> list[Greeting]:
        return [each for each in (self.own, *self._all()) if each.replicas == self.own.replicas]

    def _inviting(self) -> list[Greeting]:
        names = self.own.replicas
        return [each for each in self._all() if each.replicas != names and _invites(each, names)]

    def _is_agreed(self) -> bool:
        own, bases = self.own, [each.basis for each in self._alike()]
        _check_twins(own, answers := self._answers.values())
        # Only an answer says whether another runs under this name.
        if any(each.basis is Basis.ADMITTED and each.replicas == own.replicas for each in answers):
            return True
        if hosts := self._inviting():
            if own.name in hosts[0].replicas:
                return any(_invites(each, own.replicas) for each in answers)
            accepting = [each for each in hosts if names_of(each.accepted) == own.replicas]
            return 2 * len(accepting) > len(hosts[0].replicas)
        if own.basis is Basis.NOTHING and any(map(own.is_backed_by, self._all())):
            return any(map(own.is_backed_by, answers))  # its file may be from before a growth
        if Basis.ADMITTED in bases:
            return False
        # Those that a restore has left out may be running, and have no say.
        for other in () if own.generation.is_restored else self._all():
            if other.basis is Basis.ADMITTED:
                raise stored_set.refusal(self._config, other.replicas, f"replica {other.name}")
        if 2 * bases.count(Basis.DATA) > len(own.replicas):
            return True
        is_meant = Basis.DATA in bases or all(each.may_found for each in self._alike())
        return len(bases) == len(own.replicas) and is_meant


async def admit(config: Config, name: str, network: Network) -> Config:
    """Return once the file is known to list the fleet's replicas, or raise InputError.

    The result lists those that this replica is to start with: in a growth, the file may be ahead.
    """
    known = stored_set.accepted(config, name)
    if config.control == "etcd" and stored_set.read_list(config, name) == (name,) and known:
        # `control` has changed in a growth, and a lone etcd could not take the newcomers in.
        stored_set.store_list(replace(config, replicas=known), name)
    config = stored_set.as_stored(config, name)
    if stored := stored_set.read_list(config, name):
        return await _readmit(config, name, network, stored)
    stored_set.check_disk(config, name)
    store = config.store_dir(name)
    with suppress(OSError):
        if [*store.parent.iterdir()] == [store]:  # a copy, and not a disk that has lost its list
            marks = read_marks(store)
            if marks.is_named and (others := stored_set.left_out(config, marks)):
                raise InputError(
                    f"{store} is a copy from a fleet with a replica at {others[0][1]}, which may "
                    "still run. Move the copy away, and give it to `hopfleet restore`"
                )
            mark_restored(store)
    basis = Basis.DATA if store.exists() else Basis.NOTHING
    applicant = _Applicant(config, name, network, basis)
    excuse = f"{name} waits to hear that the others list the same replicas"
    if basis is Basis.NOTHING and not founding.may_found(config, name):
        excuse = f"{name} has an empty disk, and waits to join a fleet or for `hopfleet init`"
    with closing(Server(network, excuse)) as server:
        applicant.mount(server)
        await server.listen(config.replica(name).address)
        calling = asyncio.create_task(applicant.run())
        try:
            return await applicant.admission()
        finally:
            calling.cancel()


async def _readmit(config: Config, name: str, network: Network, stored: tuple[str, ...]) -> Config:
    running = _before_growth(config) if stored == config.names[:-NEWCOMERS] else config
    stored_set.check_disk(running, name)
    if len(stored) == 1:
        await _listen_for_claims(running, name, network)
    own = own_greeting(running, name, Basis.DATA)
    answers = await canvass(own, network)
    if not any(_invites(each, config.names) for each in answers):
        stored_set.check_disk(config, name)
    _check_twins(own, answers)
    # A replacement that no file has taken up yet, and that is not running, can be gone back on.
    is_listed = all(each.lists(name, config.replica(name).address) for each in answers)
    if reason := dismissal(running, replace(own, homes={}) if is_listed else own, answers):
        raise InputError(reason)
    _claim_home(running, own, answers)
    return _informed(running, own, *answers)


async def _listen_for_claims(config: Config, name: str, network: Network) -> None:
    roster = Roster(config, name, network, Basis.DATA)
    with closing(Server(network, f"{name} waits to hear whether it has been joined")) as server:
        roster.mount(server)
        await server.listen(config.replica(name).address)
        await asyncio.sleep(HEARING_S)
    if reason := roster.claim():
        raise InputError(reason)


def _informed(config: Config, *heard: Greeting) -> Config:
    """A new machine may not have been given the list of revoked credentials."""
    return replace(config, leaked=frozenset().union(*(each.leaked for each in heard)))


def _claim_home(config: Config, own: Greeting, heard: Collection[Greeting]) -> None:
    """The time puts it after claims that none of these replicas has heard of."""
    name, address = own.name, config.replica(own.name).address
    last = max(each.homes.get(name, Home(0, "")) for each in (own, *heard))
    turn, earlier = max(last.turn + 1, time.time_ns()), {*last.earlier, last.address} - {""}
    with suppress(OSError):  # a restore leaves no homes, so the store keeps their addresses
        earlier |= read_marks(config.store_dir(name)).addresses_of(name) - {address}
    home = last if last.address == address else Home(turn, address, tuple(sorted(earlier)))
    if home != own.homes.get(name):
        stored_set.store_homes(config, name, own.homes | {name: home})


def _check_twins(own: Greeting, answers: Collection[Greeting]) -> None:
    if twin := next((each.twin for each in answers if each.twin), None):
        raise InputError(f"replica {own.name} is running already, at {twin}")


def _invites(host: Greeting, names: tuple[str, ...]) -> bool:
    return names in (host.invited, names_of(host.accepted))


def _before_growth(config: Config) -> Config:
    return replace(config, replicas=config.replicas[:-NEWCOMERS])
