"""`hopfleet coordinator`: one replica's processes, on a machine of their own."""

from typing import NoReturn

from hopfleet.control.daemon import find_etcd
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.logs import log_to_stderr
from hopfleet.fleet.services import replica_services
from hopfleet.fleet.supervisor import Supervisor, exclusive
from hopfleet.net.ports import check_free


def run_coordinator(config: Config, name: str) -> NoReturn:
    replica = config.replica(name)
    config.network()  # so that bad credentials are one clear error
    if config.control == "etcd":
        find_etcd()
    config.data.mkdir(parents=True, exist_ok=True)
    log_to_stderr(f"{name}.supervisor")
    with (
        exclusive(config.data / f"{name}.lock"),
        Supervisor(config.data / f"{name}.processes.json") as supervisor,
    ):
        check_free(replica.address, "cannot listen on")
        supervisor.add(replica_services(config, replica, supervisor.tell))
        while True:
            supervisor.step()
