"""What every process of a fleet is told at its start."""

import dataclasses
import random
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from hopfleet.control.daemon import Member
from hopfleet.control.embedded import EmbeddedStore
from hopfleet.control.store import ControlStore
from hopfleet.coordinator.machines import Machine, shares, this_machine
from hopfleet.coordinator.proxy import ProxiedStore
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Job, Schedule, Settings, Vantage
from hopfleet.events.log import EventLog
from hopfleet.inputs import load_job, read_vantages
from hopfleet.inputs.fields import MAX_ASN
from hopfleet.net import TlsNetwork, coordinator_file, join_address, split_address
from hopfleet.net.identity import etcd_file, worker_file
from hopfleet.shard.shard import shard_count, shards_that_fit
from hopfleet.store import KeptMaps, Store
from hopfleet.store.chain import kept_chain

MAX_SHARDS = 256  # a probe's id has eight bits for its shard
SHARDS_PER_CORE = 0.75  # of a worker, which may also run the keeper or a relay
MAX_REPLICAS = 7
NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$"  # of replicas and workers

# Counted from a replica's `port`.
_CONTROL_PORTS = 1, 2, 3
_FIRST_ROLE_PORT = 4

_DEFAULTS = Settings()
API_SUFFIX = ".api"  # after its replica's name
STORE = "store"  # in a replica's directory


class JobFiles(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's files and settings: the [job] table."""

    targets: Path
    vantages: Path
    routers: Path | None = None
    blocklist: Path | None = None
    watch: Path | None = None
    origins: Path | None = None
    rate: Annotated[float, Meta(gt=0, le=1e6)] = _DEFAULTS.budget.rate
    burst: Annotated[int, Meta(ge=1, le=10**6)] = _DEFAULTS.budget.burst
    share: Annotated[float, Meta(gt=0, le=1)] = _DEFAULTS.share
    protocol: Literal["udp", "icmp", "tcp"] = _DEFAULTS.protocol
    packet_too_big: bool = _DEFAULTS.packet_too_big
    monitor: bool = _DEFAULTS.monitor
    own_asn: Annotated[int, Meta(ge=1, lt=MAX_ASN)] | None = None
    shards: Annotated[int, Meta(ge=1, le=MAX_SHARDS)] | None = None

    def load(self) -> Job:
        settings = Settings(
            budget=Budget(self.rate, self.burst),
            share=self.share,
            protocol=self.protocol,
            packet_too_big=self.packet_too_big,
            monitor=self.monitor,
            own_asn=self.own_asn or 0,
        )
        files = self.targets, self.vantages, self.routers, self.blocklist
        job = load_job(*files, settings, self.watch, self.origins)
        settings = replace(
            settings, shards=self.shards or fitting_shards(job), is_elastic=not self.shards
        )
        return dataclasses.replace(job, settings=settings)


def fitting_shards(job: Job, workers: Sequence[Machine] = ()) -> int:
    """As many as the job is worth, and as this machine or the workers have room for."""
    here = this_machine()
    room = sum(shards_that_fit(job, n * SHARDS_PER_CORE, size) for n, size in shares(workers))
    return min(shard_count(job, here.cores, here.memory_bytes, room), MAX_SHARDS)


class Replica(msgspec.Struct, frozen=True):
    name: str
    address: str  # HOST:PORT, as the others reach it
    member: Member  # with the embedded control store, the first replica's `client` is its address
    role_port: int = 0  # the keeper's, and the shards' follow it; 0 for any free ones
    api: str | None = None


class Worker(msgspec.Struct, frozen=True):
    """No file lists it: this comes from its own command line."""

    name: str
    address: str
    role_port: int  # as a replica's
    cores: int | None  # None for all


class Config(msgspec.Struct, frozen=True, kw_only=True):
    credentials: Path
    data: Path  # holds a directory for each process that keeps anything
    control: Literal["embedded", "etcd"]
    replicas: tuple[Replica, ...]
    job: JobFiles
    keep_maps: int
    keep_hops: int | None = None
    every_s: float = 0.0  # between the starts of rounds; 0 for only on request
    at: str | None = None  # as in `Schedule`
    only_round: int | None = None  # publish this round, and then do nothing more
    stay: bool = False  # but for monitoring, live traces, and rounds on request
    webhook: str | None = None  # the URL to which events are posted
    run: str = ""  # tells one `hopfleet map` on a state from the next
    source: Path | None = None  # the file that this was read from
    worker: Worker | None = None  # on one, itself
    leaked: frozenset[str] = frozenset()  # the revoked digests that a replica was admitted with

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(replica.name for replica in self.replicas)

    @property
    def addresses(self) -> list[str]:
        return [replica.address for replica in self.replicas]

    def replica(self, name: str) -> Replica:
        for replica in self.replicas:
            if replica.name == name:
                return replica
        raise InputError(f"{self.source}: no replica is named {name!r}")

    def vantage(self, name: str) -> Vantage:
        for vantage in read_vantages(self.job.vantages):
            if vantage.name == name:
                return vantage
        raise InputError(f"{self.job.vantages}: no vantage is named {name!r}")

    def network(self) -> TlsNetwork:
        own = (worker_file if self.worker else coordinator_file)(self.credentials)
        return TlsNetwork(own, self.leaked)

    def role_address(self, name: str, place: int) -> str:
        """Where a replica or a worker runs the role that has this place in its duty."""
        machine = self.worker or self.replica(name)
        host, _ = split_address(machine.address)
        return join_address(host, machine.role_port and machine.role_port + place)

    def control_store(self, near: str, *, alone: bool = False) -> ControlStore:
        """Through the member of the replica `near`, and unless `alone`, the others if it fails."""
        if self.worker:
            return ProxiedStore(self.network(), random.sample(self.addresses, len(self.replicas)))
        if self.control == "embedded":
            return EmbeddedStore(self.network(), self.replicas[0].member.client)
        from hopfleet.control.etcd import EtcdStore  # its HTTP client is slow to import

        replicas = sorted(self.replicas, key=lambda replica: replica.name != near)
        endpoints = [each.member.client for each in replicas[: 1 if alone else None]]
        return EtcdStore(endpoints, etcd_file(self.credentials))

    def store(self, name: str, *, knows_all: bool = True) -> Store:
        """For a replica's processes, or for one with a cache of its own such as `NAME.api`.

        A worker `knows_all` of the replicas only once they have briefed it.
        """
        replica = name.removesuffix(API_SUFFIX)
        beside = None if replica == name else self.store_dir(replica)
        return Store(
            self.network(), self.addresses, self.store_dir(name), beside, knows_all=knows_all
        )

    def store_dir(self, name: str) -> Path:
        return self.data / f"{name}.cache" if self.worker else self.data / name / STORE

    @property
    def schedule(self) -> Schedule:
        return Schedule(self.every_s, self.keep_maps, self.keep_hops, self.at)

    def reread(self) -> "Config":
        return read_config(self.source) if self.source else self


def kept_maps(data: Path) -> KeptMaps:
    """Those of every replica whose directory is in `data`."""
    return KeptMaps(_stores(data))


def kept_events(data: Path) -> EventLog:
    """The same, whether or not the fleet runs."""
    replicas = [each for each in _stores(data) if not each.parent.name.endswith(API_SUFFIX)]
    return EventLog.replayed(kept_chain(replicas))


def _stores(data: Path) -> list[Path]:
    if not (stores := sorted(data.glob(f"*/{STORE}"))):
        raise InputError(f"{data} is not a fleet's state directory")
    return stores


def checked_url(url: str | None, place: str) -> str | None:
    with suppress(ValueError):
        parts = urlsplit(url or "")
        if url is None or (
            parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        ):
            return url
    raise InputError(f"{place} is not an http or https URL")


class _ReplicaTable(msgspec.Struct, forbid_unknown_fields=True):
    name: Annotated[str, Meta(pattern=NAME_PATTERN)]
    host: str
    port: Annotated[int, Meta(ge=1, lt=0xFFFF - _FIRST_ROLE_PORT - MAX_SHARDS)] = 7400
    api: str | None = None

    def replica(self) -> Replica:
        client, peer, guard = (join_address(self.host, self.port + n) for n in _CONTROL_PORTS)
        return Replica(
            self.name,
            join_address(self.host, self.port),
            Member(self.name, client, peer, guard),
            self.port + _FIRST_ROLE_PORT,
            self.api,
        )


class _File(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    credentials: Path
    data: Path
    control: Literal["embedded", "etcd"] = "etcd"
    every_hours: Annotated[float, Meta(ge=0, le=24 * 366)] = 6.0
    at: Annotated[str, Meta(pattern=r"^([01]?[0-9]|2[0-3]):[0-5][0-9]\Z")] | None = None
    keep_maps: Annotated[int, Meta(ge=2)] = 28
    keep_hops: Annotated[int, Meta(ge=1)] | None = None
    webhook: str | None = None
    job: JobFiles
    replica: Annotated[list[_ReplicaTable], Meta(min_length=1, max_length=MAX_REPLICAS)]


def read_config(path: Path) -> Config:
    """Paths in the file are relative to it."""
    path = path.absolute()
    try:
        file = msgspec.toml.decode(
            path.read_text("utf-8-sig"), type=_File, dec_hook=lambda _, text: path.parent / text
        )
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from None
    replicas = tuple(table.replica() for table in file.replica)
    for field in "name", "address":
        if len({getattr(replica, field) for replica in replicas}) < len(replicas):
            raise InputError(f"{path}: two replicas have the same {field}")
    every_s = round(file.every_hours * 3600, 3)
    if file.at and (not every_s or (86400 % every_s and every_s % 86400)):
        raise InputError(f"{path}: with `at`, `every_hours` must divide a day, or be whole days")
    if file.control == "etcd" and len(replicas) % 2 == 0:
        raise InputError(f"{path}: etcd needs an odd number of replicas")
    return Config(
        credentials=file.credentials,
        data=file.data,
        control=file.control,
        replicas=replicas,
        job=file.job,
        keep_maps=file.keep_maps,
        keep_hops=file.keep_hops,
        every_s=file.every_hours * 3600,
        at=file.at,
        webhook=checked_url(file.webhook, f"{path}: `webhook`"),
        source=path,
    )
