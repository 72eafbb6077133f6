"""Which replicas make the fleet.

Every majority is counted from a replica's own fleet.toml, and majorities of two different lists
need not meet. So the list is stored, and a replica starts nothing until its file is known to agree:
with the copy on its disk, else with a replica that has one, else with the others of a new fleet.
"""

import asyncio
import logging
import secrets
import zlib
from contextlib import closing, suppress
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from hopfleet.coordinator.config import API_SUFFIX, Config
from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.net import Client, Method, Network, Peer, RpcError, Server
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


GREET = Method("replica.greet", Greeting, Greeting)


class Roster:
    """One replica's list, and those that it has heard."""

    def __init__(self, config: Config, name: str, network: Network, basis: Basis) -> None:
        self._config, self._network = config, network
        self._own = Greeting(name, config.names, basis, secrets.randbits(63))
        self._heard: dict[str, Greeting] = {}

    def mount(self, server: Server) -> None:
        server.handle(GREET, self._answer)

    async def run(self) -> None:
        """Keep calling the others: one that has lost its disk may not know whom to ask."""
        others = (each for each in self._config.replicas if each.name != self._own.name)
        await together([self._greet(each.address) for each in others])

    async def admission(self) -> None:
        clock, own = asyncio.get_running_loop().time, self._own
        began = clock()
        complain_at = began + QUIET_WAIT_S
        while not (self._is_agreed() and (own.replicas[1:] or clock() > began + HEARING_S)):
            if clock() > complain_at:
                complain_at += COMPLAIN_S
                awaited = set(own.replicas) - {each.name for each in self._alike()}
                log.warning(
                    "%s has no stored list of replicas, and waits for %s to start with the same",
                    own.name,
                    ", ".join(sorted(awaited)),
                )
            await asyncio.sleep(EAGER_S)

    def _alike(self) -> list[Greeting]:
        heard = self._heard | {self._own.name: self._own}
        return [each for each in heard.values() if each.replicas == self._own.replicas]

    def _is_agreed(self) -> bool:
        bases, count = [each.basis for each in self._alike()], len(self._own.replicas)
        if twin := next((each.twin for each in self._alike() if each.twin), None):
            raise InputError(f"replica {self._own.name} is running already, at {twin}")
        if Basis.ADMITTED in bases:
            return True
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
        if other.replicas != self._own.replicas and other != self._heard.get(other.name):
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
        if names and names != config.names:
            raise _refusal(config, names, str(path))
    if lists.get(config.data / name / _FILE):
        return Basis.ADMITTED
    own = config.store_dir(name)
    for store in sorted(config.data.glob(f"*/{own.name}")):
        if (owner := store.parent.name.removesuffix(API_SUFFIX)) not in config.names:
            raise InputError(
                f"{config.source} lists no replica {owner}, whose data is in {store.parent}; "
                "mend the file, or move that away"
            )
    return Basis.DATA if own.exists() else Basis.NOTHING


def _refusal(config: Config, names: tuple[str, ...], witness: str) -> InputError:
    return InputError(
        f"{config.source} lists the replicas {', '.join(config.names)}, but the fleet's are "
        f"{', '.join(names)}, says {witness}. Their names and order are fixed: mend the file, "
        "or restore a backup on all the new replicas"
    )
