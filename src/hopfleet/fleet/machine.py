"""`hopfleet coordinator` and `hopfleet worker`: the processes of one machine."""

import asyncio
import re
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.control.daemon import check_etcd
from hopfleet.coordinator.config import NAME_PATTERN, Config, Worker
from hopfleet.coordinator.logs import log_to_stderr
from hopfleet.coordinator.replicas.roster import admit
from hopfleet.core.errors import InputError
from hopfleet.fleet.services import replica_services, worker_service
from hopfleet.fleet.supervisor import Supervisor, exclusive
from hopfleet.net import join_address
from hopfleet.net.network import host_toward
from hopfleet.net.ports import check_free, reserve
from hopfleet.net.tokens import webhook_key


def run_coordinator(config: Config, name: str) -> NoReturn:
    replica = config.replica(name)
    network = config.network()  # so that bad credentials are one clear error
    if config.webhook:
        webhook_key(config.credentials)
    log_to_stderr(f"{name}.supervisor")
    if config.control == "etcd":
        check_etcd()
    config.data.mkdir(parents=True, exist_ok=True)
    with exclusive(config.data / f"{name}.lock"):
        check_free(replica.address, "cannot listen on")
        while True:
            running = asyncio.run(admit(config, name, network))
            with Supervisor(config.data / f"{name}.processes.json") as supervisor:
                supervisor.add(replica_services(running, replica, supervisor.tell))
                _until_grown(supervisor)
            supervisor.heed_signals()


def _until_grown(supervisor: Supervisor) -> None:
    while True:
        for note in supervisor.step():
            if note.dismissal:
                raise InputError(note.dismissal)
            if note.has_grown:
                return


def run_worker(
    config: Config, name: str, host: str | None, port: int, cores: int | None
) -> NoReturn:
    """With port 0, it and its roles take any free ones."""
    if not re.fullmatch(NAME_PATTERN, name):
        raise InputError("--name takes up to 63 letters, digits, `_` and `-`")
    if name in config.names:
        raise InputError(f"{config.source}: {name} is a replica's name; give the worker another")
    host = host or _own_host(config)
    try:
        held = reserve(join_address(host, port))
    except OSError as error:
        raise InputError(f"cannot listen on {join_address(host, port)}: {error.strerror}") from None
    address = join_address(host, held.getsockname()[1])
    config = replace(config, worker=Worker(name, address, port and port + 1, cores))
    config.network()  # so that bad credentials are one clear error
    log_to_stderr(f"{name}.supervisor")
    config.data.mkdir(parents=True, exist_ok=True)
    with (
        held,
        exclusive(config.data / f"{name}.lock"),
        Supervisor(config.data / f"{name}.processes.json") as supervisor,
    ):
        supervisor.add([worker_service(config, supervisor.tell)])
        while True:
            supervisor.step()


def _own_host(config: Config) -> str:
    for address in config.addresses:
        with suppress(OSError):
            return host_toward(address)
    raise InputError(
        f"{config.source}: there is no route to any replica; give --host to wait for one"
    )
