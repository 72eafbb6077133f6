"""The kinds of process that a supervisor runs."""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path

from hopfleet.agent.process import run_agent
from hopfleet.control import embedded
from hopfleet.coordinator.backend import FleetBackend
from hopfleet.coordinator.config import API_SUFFIX, Config, Replica
from hopfleet.coordinator.processes import ForkServer, until_terminated
from hopfleet.coordinator.replica import STOP_S, Note, run_replica
from hopfleet.coordinator.replicas.greetings import is_of_the_set
from hopfleet.coordinator.worker import serve_as_worker
from hopfleet.core.access import FOLLOW_S
from hopfleet.core.job import Vantage
from hopfleet.fleet.supervisor import Service
from hopfleet.net import TlsNetwork, agent_file

CONTROL_SUFFIX = ".control"  # after its replica's name


def replica_services(
    config: Config, replica: Replica, tell: Callable[[Note], None]
) -> list[Service]:
    """What one coordinator machine runs."""
    name = replica.name

    def coordinate() -> object:
        return until_terminated(run_replica(config, name, ForkServer(f"{name}.forks"), tell))

    services = [Service("coordinator", name, coordinate, config.data / name, replica.address)]
    if config.only_round is None:
        services[0].grace_s += STOP_S
    if config.control == "etcd":
        services.append(_etcd(config, replica))
    elif replica == config.replicas[0]:
        services.append(_embedded(config, replica))
    if replica.api:
        api = name + API_SUFFIX
        serve = partial(_serve_api, config, api, replica.api)
        services.append(Service("api", api, serve, config.data / api, replica.api))
    return services


def worker_service(config: Config, tell: Callable[[Note], None]) -> Service:
    assert config.worker
    name = config.worker.name

    def work() -> object:
        return serve_as_worker(config, ForkServer(f"{name}.forks"), tell)

    return Service("worker", name, work, config.store_dir(name), config.worker.address)


def agent_service(
    config: Config, vantage: Vantage, receipts: Path | None, real_network: bool
) -> Service:
    def probe() -> object:
        network = TlsNetwork(agent_file(config.credentials, vantage.name))
        return run_agent(vantage, config.addresses, network, receipts, real_network)

    return Service("agent", vantage.name, probe)


def control_dir(config: Config, replica: Replica) -> Path:
    return config.data / (replica.name + CONTROL_SUFFIX)


def _etcd(config: Config, replica: Replica) -> Service:
    from hopfleet.control.member import run_member  # slow to import

    directory, members = control_dir(config, replica), [each.member for each in config.replicas]

    def serve() -> object:
        may_join = partial(is_of_the_set, config, replica.name) if config.source else None
        member = run_member(replica.name, members, directory, config.credentials, may_join)
        return until_terminated(member)

    return Service("control", directory.name, serve, directory, replica.member.guard, runs="etcd")


def _embedded(config: Config, replica: Replica) -> Service:
    directory, address = control_dir(config, replica), replica.member.client

    def serve() -> object:
        # Only a supervisor of the whole fleet knows that none of it is running yet.
        stopped = config.only_round is not None and service.starts == 1
        path = directory / "control.sqlite"
        return embedded.serve(path, config.network(), address, fleet_stopped=stopped)

    service = Service("control", directory.name, serve, directory, address)
    return service


async def _serve_api(config: Config, name: str, listen: str) -> None:
    from hopfleet.api.server import serving  # slow to import, and no other process needs it

    backend, store = FleetBackend(config, name), config.store(name)

    async def follow_leaks() -> None:
        while True:
            await store.access()
            await asyncio.sleep(FOLLOW_S)

    async with serving(backend, listen, config.credentials, lambda: config.leaked | store.leaked):
        await asyncio.gather(backend.await_leaders_word(), follow_leaks())
