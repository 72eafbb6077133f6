"""`hopfleet map`: start a fleet on this machine, publish one map, and stop it or stay."""

import logging
import os
import secrets
import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from hopfleet.agent.process import check_gateway
from hopfleet.control.daemon import Member, check_etcd
from hopfleet.coordinator.config import Config, JobFiles, Replica
from hopfleet.coordinator.logs import log_to_file
from hopfleet.coordinator.processes import Process
from hopfleet.core import durable
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.job import Vantage
from hopfleet.fleet.delivery import deliver, held_map
from hopfleet.fleet.services import agent_service, control_dir, replica_services
from hopfleet.fleet.supervisor import Service, Supervisor, exclusive
from hopfleet.inputs import read_vantages
from hopfleet.mapfile.manifest import Manifest, read_manifest
from hopfleet.net.authority import make_credentials
from hopfleet.net.ports import check_free, free_addresses

PROCESSES = "processes.json"
CREDENTIALS = "credentials"
RECORD = "fleet.json"
LOG = "fleet.log"

log = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Order:
    job: JobFiles
    state: Path
    out: Path
    replicas: int
    control: Literal["embedded", "etcd"]
    api: str | None
    receipts: Path | None
    real_network: bool
    keep_maps: int
    stay: bool = False
    webhook: str | None = None


class _Record(msgspec.Struct):
    """What one run leaves for the next, besides the replicas' own data."""

    format: Literal[1]
    replicas: int
    delivered: int  # the last version that was written to --out
    begun: int = 0  # the last version that a run set out to make
    made: Manifest | None = None  # the last map that was ready for --out


def map_once(
    order: Order,
    announce: Callable[[Manifest], None],
    watch: Callable[[Config], object] | None = None,
) -> None:
    """`announce` gets each map that is in --out. `watch` runs in a process of its own."""
    vantages = read_vantages(order.job.vantages)
    _check(order, vantages)
    with ExitStack() as stack:
        stack.enter_context(exclusive(order.state / "lock"))
        stack.enter_context(exclusive(order.out))
        record_path = order.state / RECORD
        record = _read_record(record_path, order.replicas)
        record.begun = _next_version(record, order)
        _write_record(record_path, record)
        log_to_file(order.state / LOG)
        config = _configure(order, record.begun)
        make_credentials(config.credentials, [vantage.name for vantage in vantages])
        # Role leases died with the last run's processes, and rounds are recovered from the
        # replicas. So a new control store loses nothing, and nobody has to wait out an old term.
        for replica in config.replicas:
            shutil.rmtree(control_dir(config, replica), ignore_errors=True)

        supervisor = stack.enter_context(Supervisor(order.state / PROCESSES))
        for replica in config.replicas:
            supervisor.add(replica_services(config, replica, supervisor.tell))
        supervisor.add(
            [agent_service(config, each, order.receipts, order.real_network) for each in vantages]
        )
        if watch:
            supervisor.add([Service("progress", "progress", lambda: watch(config))])
        made = None
        while made is None:
            made = _hand_over(_await_map(supervisor), record, order)
        if made.is_empty:
            raise HopfleetError(f"round {made.version} {made.emptiness}: {made.missing}")
        announce(made)
        with suppress(SystemExit):  # on a signal
            while order.stay:
                supervisor.check_room()
                for note in supervisor.step():
                    is_new = note.map_version > record.delivered
                    if is_new and (made := _hand_over(Path(note.map_dir or ""), record, order)):
                        announce(made)


def _hand_over(source: Path, record: _Record, order: Order) -> Manifest | None:
    try:
        record.made = read_manifest(source)
        _write_record(order.state / RECORD, record)
        deliver(source, order.out)
    except (OSError, InputError):
        if source.exists():
            raise
        log.warning("the copy of the map in %s was lost", source)
        return None
    record.delivered = record.made.version
    _write_record(order.state / RECORD, record)
    return record.made


def running_processes(state: Path) -> list[Process]:
    try:
        return msgspec.json.decode((state / PROCESSES).read_bytes(), type=list[Process])
    except FileNotFoundError:
        return []


def has_made(state: Path, version: int) -> bool:
    """Whether a run has had that map, or a later one, ready for --out. Raise if it was empty."""
    made = msgspec.json.decode((state / RECORD).read_bytes(), type=_Record).made
    if made and made.version == version and made.is_empty:
        raise HopfleetError(f"round {version} {made.emptiness}: {made.missing}")
    return made is not None and made.version >= version


def _check(order: Order, vantages: Sequence[Vantage]) -> None:
    """Refuse now what would otherwise fail in a child, or after a whole round."""
    for vantage in vantages:
        check_gateway(vantage, order.real_network, f"{order.job.vantages}:")
    if order.control == "etcd":
        check_etcd()
        if order.replicas % 2 == 0:
            raise InputError("--control etcd needs an odd number of --replicas")
    if order.api:
        check_free(order.api, "--api")
    for directory in filter(None, (order.state, order.out, order.receipts)):
        directory.mkdir(parents=True, exist_ok=True)
        if not os.access(directory, os.W_OK):
            raise InputError(f"{directory} is not writable")


def _next_version(record: _Record, order: Order) -> int:
    """Higher than that of the map in --out, which a restored or new state has not heard of."""
    wanted, held = max(record.delivered + 1, record.begun), held_map(order.out)
    if held is None or held.manifest.version < wanted or held.manifest == record.made:
        return wanted
    if record.begun > record.delivered:
        raise InputError(
            f"{order.state} has map {wanted} to finish, but {order.out} holds another map "
            f"{held.manifest.version}; move that away, or give another --out"
        )
    return held.manifest.version + 1


def _read_record(path: Path, replicas: int) -> _Record:
    if not path.exists():
        return _Record(1, replicas, 0)
    try:
        record = msgspec.json.decode(path.read_bytes(), type=_Record)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None
    if record.replicas != replicas:
        # A majority of another set might hold none of what was saved.
        raise InputError(f"{path.parent} belongs to a fleet with --replicas {record.replicas}")
    return record


def _write_record(path: Path, record: _Record) -> None:
    durable.replace(path, msgspec.json.encode(record))


def _configure(order: Order, round: int) -> Config:
    replicas = []
    for index in range(order.replicas):
        name = f"coordinator-{index}"
        address, *of_member = free_addresses(4)
        member = Member(name, *of_member)
        replicas.append(Replica(name, address, member, api=None if index else order.api))
    return Config(
        credentials=order.state / CREDENTIALS,
        data=order.state,
        control=order.control,
        replicas=tuple(replicas),
        job=order.job,
        keep_maps=order.keep_maps,
        only_round=round,
        stay=order.stay,
        webhook=order.webhook,
        run=secrets.token_hex(8),
    )


def _await_map(supervisor: Supervisor) -> Path:
    while True:
        supervisor.check_room()
        for note in supervisor.step():
            if note.bad_input:
                raise InputError(note.bad_input)
            if note.failing:
                raise HopfleetError(note.failing)
            if note.map_dir and Path(note.map_dir).exists():
                return Path(note.map_dir)
