"""`hopfleet coordinator`: one replica's processes, on a machine of their own."""

import asyncio
from typing import NoReturn

from hopfleet.control.daemon import check_etcd
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.logs import log_to_stderr
from hopfleet.coordinator.roster import admit
from hopfleet.fleet.services import replica_services
from hopfleet.fleet.supervisor import Supervisor, exclusive
from hopfleet.net.ports import check_free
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
        asyncio.run(admit(config, name, network))
        with Supervisor(config.data / f"{name}.processes.json") as supervisor:
            supervisor.add(replica_services(config, replica, supervisor.tell))
            while True:
                supervisor.step()
