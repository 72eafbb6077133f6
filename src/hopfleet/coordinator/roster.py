"""Which replicas make the fleet.

Every majority is counted from a replica's own fleet.toml, and majorities of two different lists
need not meet. So the list is stored, and a replica starts nothing until its file is known to agree:
with the copy on its disk, else with a replica that has one, else with the others of a new fleet.
"""

import asyncio
import logging
import secrets
import shutil
import zlib
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from hopfleet.coordinator import growth
from hopfleet.coordinator.config import API_SUFFIX, Config, Replica
from hopfleet.core import durable
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.net import (
    Client,
    Method,
    Network,
    Peer,
    Refused,
    Role,
    RpcError,
    Server,
    split_address,
)
from hopfleet.net.authority import check_etcd_host
from hopfleet.store.backups import copy_store
from hopfleet.store.transfer import together

GREET_S, EAGER_S = 0.5, 0.1  # between calls to one replica: once admitted, and before
ANSWER_S = 5.0
HEARING_S = 5 * GREET_S  # for a lone replica to learn that a larger fleet counts on it
QUIET_WAIT_S, COMPLAIN_S = 5.0, 60.0

_FILE = "replicas"  # beside the store, so that a backup can be restored on other replicas

log = logging.getLogger(__name__)


class Basis(IntEnum):
    """What a replica has to show for its list."""

    NOTHING = 0
    DATA = 1  # a store without a list: a backup's, or an earlier release's
    ADMITTED = 2


class Greeting(msgspec.Struct, frozen=True):
    name: str
    replicas: tuple[str, ...]
    basis: Basis
    run: int  # random, to tell two processes of one name apart
    twin: str | None = None  # in an answer: where another runs under the caller's name
    # See `growth`. The first two list the fleet's own replicas too.
    invited: tuple[str, ...] = ()
    accepted: tuple[Replica, ...] = ()
    has_copy: bool = False


GREET = Method("replica.greet", Greeting, Greeting)
INVITE = Method(
    "replica.invite", tuple[Replica, ...], str, callers={Role.OPERATOR}
)  # what it awaits


class Roster:
    """One replica's list, and those that it has heard."""

    def __init__(self, config: Config, name: str, network: Network, basis: Basis) -> None:
        self._config, self._network = config, network
        self._own = Greeting(name, config.names, basis, secrets.randbits(63))
        self._heard: dict[str, Greeting] = {}
        self._invited: tuple[Replica, ...] = ()

    def mount(self, server: Server) -> None:
        server.handle(GREET, self._answer)
        server.handle(INVITE, self._invite)

    async def run(self) -> None:
        """Keep calling the others: one that has lost its disk may not know whom to ask."""
        others = (each for each in self._config.replicas if each.name != self._own.name)
        await together([self._greet(each.address) for each in others])

    async def admission(self) -> None:
        clock, own = asyncio.get_running_loop().time, self._own
        began = clock()
        complain_at = began + QUIET_WAIT_S
        while not (self._is_agreed() and (own.replicas[1:] or clock() > began + HEARING_S)):
            if not self._own.has_copy and (hosts := self._inviting()):
                await self._copy_store(len(hosts[0].replicas))
            if clock() > complain_at:
                complain_at += COMPLAIN_S
                awaited = set(own.replicas) - {each.name for each in self._alike()}
                log.warning(
                    "%s has no stored list of replicas, and waits for %s to start with the same",
                    own.name,
                    ", ".join(sorted(awaited)),
                )
            await asyncio.sleep(EAGER_S)
        if (copy := self._copy_dir).exists():
            with suppress(OSError):  # then it has a store already
                copy.rename(self._config.store_dir(own.name))
            shutil.rmtree(copy, ignore_errors=True)

    async def newcomers(self, count_with: Callable[[list[str]], None]) -> tuple[Replica, ...]:
        """Accept some, once they are invited and ready. When they have started, return the list."""
        config, name = self._config, self._own.name
        wanted = growth.accepted(config, name)
        while growth.objection(config, wanted):
            await asyncio.sleep(EAGER_S)
            if not growth.objection(config, due := self._due()):
                with suppress(OSError):
                    await asyncio.to_thread(growth.store_newcomers, config, name, due)
                    wanted = due
        count_with([each.address for each in wanted])
        self._own = replace(self._own, accepted=wanted)
        while not self.have_started(wanted[len(config.replicas) :], wanted):
            await asyncio.sleep(EAGER_S)
        return wanted

    def have_started(self, some: Sequence[Replica], replicas: Sequence[Replica]) -> bool:
        heard = (self._heard.get(each.name) for each in some)
        return all(
            g and g.basis is Basis.ADMITTED and g.replicas == _names(replicas) for g in heard
        )

    def _due(self) -> tuple[Replica, ...]:
        """Only the first replica decides, so that two invitations cannot both be accepted."""
        if self._own.name != (first := self._own.replicas[0]):
            return self._heard[first].accepted if first in self._heard else ()
        names = _names(self._invited)
        heard = (self._heard.get(name) for name in names[len(self._own.replicas) :])
        return self._invited if all(g and g.has_copy and g.replicas == names for g in heard) else ()

    def _invite(self, wanted: tuple[Replica, ...], _: Peer) -> str:
        own, names = self._own, _names(wanted)
        if names == own.replicas:
            return "" if own.basis is Basis.ADMITTED else f"Waiting for {own.name} to be let in."
        if objection := growth.objection(self._config, wanted):
            raise Refused(objection)
        new = " and ".join(_names(own.accepted or wanted)[len(own.replicas) :])
        if own.accepted and _names(own.accepted) != names:
            raise Refused(f"{new} are being added already")
        self._invited, self._own = wanted, replace(own, invited=names)
        if own.accepted:
            return f"{new} are accepted. Next to restart, once all are up, is {own.name}."
        return f"Start {new} now, with this file. They will first copy the fleet's data."

    def _inviting(self) -> list[Greeting]:
        heard, own = self._heard.values(), self._own.replicas
        return [each for each in heard if own in (each.invited, _names(each.accepted))]

    @property
    def _copy_dir(self) -> Path:
        """Not yet its store, or two newcomers could pass for a majority that was restored."""
        return self._config.store_dir(self._own.name).with_suffix(".copy")

    async def _copy_store(self, hosts: int) -> None:
        if self._config.control == "etcd":  # a member that cannot join would still count
            host, _ = split_address(self._config.replica(self._own.name).address)
            check_etcd_host(self._config.credentials, host)
        try:
            await copy_store(self._network, self._config.addresses[:hosts], self._copy_dir)
        except HopfleetError as error:
            log.warning("%s cannot copy the fleet's data: %s", self._own.name, error)
        else:
            self._own = replace(self._own, has_copy=True)

    def _alike(self) -> list[Greeting]:
        heard = self._heard | {self._own.name: self._own}
        return [each for each in heard.values() if each.replicas == self._own.replicas]

    def _is_agreed(self) -> bool:
        bases, count = [each.basis for each in self._alike()], len(self._own.replicas)
        if twin := next((each.twin for each in self._alike() if each.twin), None):
            raise InputError(f"replica {self._own.name} is running already, at {twin}")
        if Basis.ADMITTED in bases:
            return True
        if hosts := self._inviting():
            accepting = {each.name for each in hosts if _names(each.accepted) == self._own.replicas}
            return accepting >= set(hosts[0].replicas)
        for other in self._heard.values():
            if other.basis is Basis.ADMITTED and other.replicas != self._own.replicas:
                raise _refusal(self._config, other.replicas, f"replica {other.name}")
        return len(bases) == count or 2 * bases.count(Basis.DATA) > count

    async def _answer(self, greeting: Greeting, _: Peer) -> Greeting:
        self._hear(greeting)
        is_newcomer = greeting.basis < self._own.basis == Basis.ADMITTED
        if is_newcomer and greeting.name in self._own.replicas:
            address = self._config.replica(greeting.name).address
            with closing(Client(self._network, address)) as client, suppress(RpcError):
                if (await client.call(GREET, self._own, ANSWER_S / 2)).run != greeting.run:
                    return replace(self._own, twin=address)
        return self._own

    def _hear(self, other: Greeting) -> None:
        is_growing = any(each.invited or each.accepted for each in (other, self._own))
        is_odd = other.replicas != self._own.replicas and not is_growing
        if is_odd and other != self._heard.get(other.name):
            log.warning("%s lists other replicas: %s", other.name, ", ".join(other.replicas))
        self._heard[other.name] = other

    async def _greet(self, address: str) -> NoReturn:
        with closing(Client(self._network, address)) as client:
            while True:
                with suppress(RpcError):
                    self._hear(await client.call(GREET, self._own, ANSWER_S))
                await asyncio.sleep(GREET_S if self._own.basis is Basis.ADMITTED else EAGER_S)


async def admit(config: Config, name: str, network: Network) -> None:
    """Return once the file is known to list the fleet's replicas, or raise InputError."""
    if (basis := _check_disk(config, name)) is Basis.ADMITTED:
        return
    roster = Roster(config, name, network, basis)
    excuse = f"{name} waits to hear that the others list the same replicas"
    with closing(Server(network, excuse)) as server:
        roster.mount(server)
        await server.listen(config.replica(name).address)
        calling = asyncio.create_task(roster.run())
        try:
            await roster.admission()
        finally:
            calling.cancel()


def _names(replicas: Sequence[Replica]) -> tuple[str, ...]:
    return tuple(each.name for each in replicas)


def as_stored(config: Config, name: str) -> Config:
    """With as many replicas as its stored list, if the file is from before or after a growth."""
    known, stored = growth.accepted(config, name), _read_list(config.data / name / _FILE)
    if stored and _names(known)[: len(config.names)] == config.names:
        replicas = config.replicas + known[len(config.replicas) :]
        return replace(config, replicas=replicas[: len(stored)])
    return config


def store_list(config: Config, name: str) -> None:
    """On a disk that takes no writes, the others are asked again at the next start."""
    path, text = config.data / name / _FILE, " ".join(config.names).encode()
    with suppress(OSError):
        if _read_list(path) != config.names:
            durable.make_folder(path.parent)
            durable.replace(path, b"%s\n%08x\n" % (text, zlib.crc32(text)))


def _read_list(path: Path) -> tuple[str, ...] | None:
    """None if it is absent or damaged."""
    with suppress(OSError, ValueError):
        text, check = path.read_bytes().splitlines()
        if int(check, 16) == zlib.crc32(text):
            return tuple(text.decode().split())
    return None


def _check_disk(config: Config, name: str) -> Basis:
    """All of `data` is one fleet's, or a renamed replica would pass for a new one."""
    lists = {path: _read_list(path) for path in sorted(config.data.glob(f"*/{_FILE}"))}
    for path, names in lists.items():
        is_excused = path.parent.name != name and growth.is_one_step(names or (), config.names)
        if names and names != config.names and not is_excused:
            raise _refusal(config, names, str(path))
    if lists.get(config.data / name / _FILE):
        return Basis.ADMITTED
    own, known = config.store_dir(name), config.names + _names(growth.accepted(config, name))
    for store in sorted(config.data.glob(f"*/{own.name}")):
        if (owner := store.parent.name.removesuffix(API_SUFFIX)) not in known:
            raise InputError(
                f"{config.source} lists no replica {owner}, whose data is in {store.parent}; "
                "mend the file, or move that away"
            )
    return Basis.DATA if own.exists() else Basis.NOTHING


def _refusal(config: Config, names: tuple[str, ...], witness: str) -> InputError:
    return InputError(
        f"{config.source} lists the replicas {', '.join(config.names)}, but the fleet's are "
        f"{', '.join(names)}, says {witness}. Their names and order are fixed: mend the file, "
        "add two with `hopfleet grow`, or restore a backup on all the new replicas"
    )
