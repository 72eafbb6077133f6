"""A network as flat arrays, which any number of processes map from one directory."""

import csv
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, fields, replace
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.lib.recfunctions import require_fields

from hopfleet.core.addresses import Address, text
from hopfleet.core.errors import InputError
from hopfleet.core.job import Budget, Job, Origins, Prefix, Router, Settings, Targets, Vantage
from hopfleet.core.prefix_table import keys_of
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.lab.emulator._forwarding import Forwarder
from hopfleet.lab.emulator.changes import Change
from hopfleet.lab.emulator.routing import domain_distances
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import (
    FAILURE,
    FAR,
    PREFIX,
    ROUTE,
    ROUTER,
    TROUBLE,
    UNREACHABLES,
    VANTAGE,
    Filter,
    Quirk,
    Relation,
    Table,
    Tier,
)
from hopfleet.packets.wire import UDP

FORMAT = 3
LOAD_SAMPLES = 4000  # flows that estimate which routers and links are busy
_MANIFEST = "network.json"


class _Manifest(msgspec.Struct):
    format: int
    shape: Shape
    seed: int
    age: int
    real_graphs: bool = False
    plan: tuple[Change, ...] = ()


class Hop(NamedTuple):
    router: int
    address: Address | None  # None when it gives no usable answer
    edge: int  # that led to it
    delay_s: float


@dataclass(frozen=True)
class Network:
    """See `tables` for the records. Prefixes and vantages have the same ids as in `job()`."""

    shape: Shape
    seed: int
    age: int  # how often it has evolved
    real_graphs: bool  # its routers and links are real operators'
    domains: Table
    neighbours: Table
    routers: Table
    edges: Table
    addresses: Table  # (interfaces, 16)
    owners: Table  # each interface's router
    by_address: Table  # the interfaces that can be probed, in address order
    routes: Table
    announcements: Table
    prefixes: Table
    starts: Table  # each prefix's top 64 bits, ascending
    vantages: Table
    exits: Table  # (AS row, route, 2): the best goal, and an equally good one or NO_GOAL
    distances: Table
    failures: Table
    plan: tuple[Change, ...] = ()  # besides those failures, and any churn

    @cached_property
    def forwarder(self) -> Forwarder:
        return self.troubled_forwarder(np.zeros(0, TROUBLE))

    def troubled_forwarder(self, troubles: Table) -> Forwarder:
        return Forwarder(
            *(self.domains, self.routers, self.edges, self.prefixes, self.vantages, self.starts),
            *(self.addresses, self.by_address, self.owners, self.exits, self.distances),
            troubles,
        )

    @cached_property
    def mute(self) -> Table:
        """By router: whether no tracer can get a usable answer from it."""
        useless = self.routers["quirks"] & (Quirk.USELESS_QUOTE | Quirk.FORWARDS_EXPIRED)
        return np.asarray(self.routers["silent"] | (useless != 0))

    @cached_property
    def nameless(self) -> Table:
        """By router: whether it answers from an address that is not its own alone."""
        return np.asarray(self.routers["quirks"] & (Quirk.ANONYMOUS | Quirk.AS_DESTINATION) != 0)

    @cached_property
    def blinding(self) -> Table:
        """By router: whether no trace sees past it."""
        return np.asarray(self.routers["filters"] & Filter.BLINDS != 0)

    @cached_property
    def lossy_edges(self) -> Table:
        """By edge: whether its link is one of the shape's `lossy_links`."""
        links = self.edges["link"]
        draws = np.random.default_rng([self.seed, 1]).random(links.max() + 1)
        return np.asarray((draws[links] < self.shape.lossy_links) & (links >= 0))

    @cached_property
    def prefixes_behind(self) -> Table:
        """By router: how many prefixes have it as their last hop."""
        return np.bincount(self.prefixes["router"], minlength=len(self.routers))

    @cached_property
    def core(self) -> Table:
        """By router: whether it belongs to a tier-1 AS."""
        return np.asarray(self.domains["tier"][self.routers["domain"]] == Tier.CORE)

    @cached_property
    def movable_classes(self) -> set[int]:
        """Those with prefixes, and an origin that has several providers."""
        buyers = self.neighbours["domain"][self.neighbours["relation"] == Relation.PROVIDER]
        providers = np.bincount(buyers, minlength=len(self.domains))
        classes = np.unique(self.prefixes["route"])
        return set(classes[providers[self.routes["domain"][classes]] > 1].tolist())

    def classes_of_origin(self, route: int) -> list[int]:
        """Those that have the same origin as this one."""
        if not 0 <= route < len(self.routes):
            raise InputError(f"this network has no class {route}")
        origins = self.routes[["domain", "asn"]]
        return [int(each) for each in np.flatnonzero(origins == origins[route])]

    @property
    def floor_s(self) -> float:
        """The least time in which any fleet can measure every prefix's last hop and ending."""
        routers, prefixes = self.routers, self.prefixes
        rates = routers["rate"] * np.where(routers["per_source"], len(self.vantages), 1)
        rates = np.where(self.mute, np.maximum(rates, self.shape.rate), rates)  # it holds up nobody
        refusers = prefixes["router"][np.isin(prefixes["fate"], UNREACHABLES)]
        limited = refusers[(routers["unreachable_rate"][refusers] > 0) & ~self.mute[refusers]]
        refusing_s = np.bincount(limited, 1 / routers["unreachable_rate"][limited])
        return float(max((self.prefixes_behind / rates).max(), refusing_s.max(initial=0)))

    def save(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        for name in _ARRAYS:
            # Truncating a file would crash the processes that have it mapped.
            (directory / f"{name}.npy").unlink(missing_ok=True)
            np.save(directory / f"{name}.npy", getattr(self, name))
        manifest = _Manifest(FORMAT, self.shape, self.seed, self.age, self.real_graphs, self.plan)
        (directory / _MANIFEST).write_bytes(msgspec.json.format(msgspec.json.encode(manifest)))

    @classmethod
    def load(cls, directory: Path) -> "Network":
        try:
            manifest = msgspec.json.decode((directory / _MANIFEST).read_bytes(), type=_Manifest)
            if not 1 <= manifest.format <= FORMAT:
                raise ValueError(f"its format is {manifest.format}, not {FORMAT}")
            names = [name for name in _ARRAYS if manifest.format > 1 or name != "failures"]
            arrays: dict[str, Any] = {
                n: np.asarray(np.load(directory / f"{n}.npy", "r")) for n in names
            }
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise InputError(f"{directory} holds no usable network: {error}") from None
        identity = manifest.shape, manifest.seed, manifest.age, manifest.real_graphs
        if manifest.format < FORMAT:
            records = {"routers": ROUTER, "routes": ROUTE, "prefixes": PREFIX, "vantages": VANTAGE}
            arrays |= {n: require_fields(arrays[n], record) for n, record in records.items()}
        if manifest.format > 1:
            return cls(*identity, plan=manifest.plan, **arrays)
        arrays["routes"]["asn"] = arrays["domains"]["asn"][arrays["routes"]["domain"]]
        return cls(*identity, failures=np.zeros(0, FAILURE), **arrays).with_failures_planned()

    def with_failures_planned(self) -> "Network":
        """The shape's `link_failures` strike the busiest links."""
        count, every_s = self.shape.link_failures, self.shape.failure_interval_s
        doomed = self.busiest_links(count) if count else []
        failures = [(n * every_s, link) for n, link in enumerate(doomed, 1)]
        return replace(self, failures=np.array(failures, FAILURE))

    def without_link(self, link: int) -> "Network":
        """The network after a redundant link has failed and routing has converged."""
        after = replace(self, edges=self.edges.copy(), distances=self.distances.copy())
        for table, index, values in self.link_rows(link, "up", False, self):
            getattr(after, table)[index] = values
        return after

    def link_rows(
        self, link: int, column: str, value: int, original: "Network"
    ) -> Iterator[tuple[str, Any, Any]]:
        """The table, index and new values of all that changes with a link's `up` or `cost`."""
        ends = np.flatnonzero(self.edges["link"] == link)
        if len(ends) != 2 or not self.edges["redundant"][ends].all():
            raise InputError(f"link {link} is not a redundant link of this network")
        edges, domains = self.edges.copy(), self.routers["domain"][self.edges["near"][ends]]
        if column == "cost" and not (domains[0] == domains[1] and 0 < value < FAR):
            raise InputError(f"link {link} cannot have the cost {value}")
        edges[column][ends] = value
        yield "edges", ends, edges[ends]
        for domain in self.domains[np.unique(domains)]:
            rows = domain_distances(domain, self.routers, edges).ravel()
            own = slice(domain["first_distance"], domain["first_distance"] + len(rows))
            rows[original.distances[own] == FAR] = FAR  # a drawn route keeps to its chain
            yield "distances", own, rows

    def address(self, interface: int) -> Address:
        return bytes(self.addresses[interface])

    def addresses_of(self, router: int) -> list[Address]:
        first, count = self.routers[["first_interface", "interfaces"]][router].item()
        return [self.address(interface) for interface in range(first, first + count)]

    def router_of(self, address: Address) -> int | None:
        interface = self.forwarder.locate(address)[1]
        return None if interface < 0 else int(self.owners[interface])

    def target(self, prefix: int, host: int = 1) -> Address:
        return (int(self.starts[prefix]) << 64 | host).to_bytes(16)

    def prefix_text(self, prefix: int) -> str:
        return f"{text(self.target(prefix, 0))}/{self.prefixes['length'][prefix]}"

    def vantage_name(self, vantage: int) -> str:
        return f"v{vantage:03}"

    def path(self, vantage: int, target: Address, label: int = 1, ports: int = 0) -> list[Hop]:
        """The routers that one UDP flow crosses, up to the last new one that a trace can reach."""
        trail: list[tuple[int, int, int, float]] = []
        self.forwarder.walk(vantage, target, UDP, label, ports, MAX_HOP_LIMIT, 0, trail)
        hops: dict[int, Hop] = {}
        for router, interface, edge, delay_s in trail:
            if router in hops:
                break
            address = self.source(router, interface, target)
            hops[router] = Hop(router, address, edge, min(delay_s, self.shape.longest_delay_s))
            if self.blinding[router]:
                break
        return list(hops.values())

    def source(self, router: int, interface: int, target: Address) -> Address | None:
        """Of a router's Time Exceeded, if it gives a usable one."""
        if self.mute[router]:
            return None
        if self.nameless[router] and self.routers["quirks"][router] & Quirk.AS_DESTINATION:
            return target
        return self.address(interface)

    @cached_property
    def sample_paths(self) -> list[list[Hop]]:
        """One flow each of random (vantage, prefix) pairs."""
        rng = np.random.default_rng(self.seed)
        bounds = (len(self.vantages), len(self.prefixes), 1 << 20)
        draws = rng.integers(0, bounds, (LOAD_SAMPLES, 3)).tolist()
        return [self.path(v, self.target(p, flow), flow, flow) for v, p, flow in draws]

    def router_loads(self) -> Table:
        """By router: the share of all paths that it lies on."""
        crossed = [hop.router for path in self.sample_paths for hop in path]
        return np.bincount(crossed, minlength=len(self.routers)) / LOAD_SAMPLES

    def busiest_links(self, count: int) -> list[int]:
        """The most used redundant links at core routers, for `without_link`."""
        used = self.edges[[hop.edge for path in self.sample_paths for hop in path]]
        links, uses = np.unique(
            used["link"][used["redundant"] & self.core[used["far"]]], return_counts=True
        )
        return [int(link) for link in links[np.argsort(-uses, kind="stable")[:count]]]

    def job(
        self,
        gateways: Sequence[str] = (),
        *,
        inventory: bool = True,
        asn: bool = True,
        settings: Settings | None = None,
    ) -> Job:
        """What the fleet is told. `asn` is the target file's optional column."""
        count = len(self.prefixes)
        network = np.zeros((count, 16), np.uint8)
        network[:, :8] = self.starts.astype(">u8").view(np.uint8).reshape(count, 8)
        probed = network.copy()
        probed[:, 15] = 1
        asns = self.routes["asn"][self.prefixes["route"]]
        targets = Targets(
            network=network,
            length=self.prefixes["length"].copy(),
            address=probed,
            free_bits=np.full(count, 16, np.uint8),
            asn=asns if asn else np.zeros_like(asns),
        )
        vantages = tuple(
            Vantage(
                self.vantage_name(n), bytes(a), gateways[n % len(gateways)] if gateways else None
            )
            for n, a in enumerate(self.vantages["address"])
        )
        settings = settings or Settings(budget=Budget(self.shape.rate, self.shape.burst))
        keys, origins = keys_of(self.routing_table), np.array([*self.routing_table.values()], ">u4")
        routers, table = (
            self._inventory() if inventory else (),
            Origins(bytes(keys), bytes(origins)),
        )
        return Job(targets, vantages, routers, settings=settings, origins=table)

    @cached_property
    def routing_table(self) -> dict[Prefix, int]:
        """In order, the /48 of each AS's routers. Nobody announces an exchange's."""
        asns = self.domains["asn"][self.routers["domain"]]
        named = np.flatnonzero((asns > 0) & ~self.nameless)
        asns, first = np.unique(asns[named], return_index=True)
        loopbacks = map(self.address, self.routers["first_interface"][named[first]].tolist())
        blocks = (Prefix(loopback[:6] + bytes(10), 48) for loopback in loopbacks)
        return dict(sorted(zip(blocks, asns.tolist(), strict=True), key=lambda row: row[0].network))

    def _inventory(self) -> tuple[Router, ...]:
        return tuple(
            Router(
                f"core-{router}",
                tuple(a for a in self.addresses_of(router) if self.router_of(a) is not None),
                Budget(*self.routers[["rate", "burst"]][router].item()),
            )
            for router in np.flatnonzero(self.routers["inventory"]).tolist()
        )

    def write_inputs(
        self, directory: Path, gateways: Sequence[str], *, asn: bool = True, address: bool = False
    ) -> None:
        """Write targets.csv, vantages.csv, routers.csv and origins.csv."""
        job = self.job(gateways)
        prefixes = range(len(self.prefixes))
        targets: dict[str, Iterable[object]] = {"prefix": map(self.prefix_text, prefixes)}
        if address:
            targets["address"] = (text(self.target(prefix)) for prefix in prefixes)
        if asn and job.targets.asn.any():
            targets["asn"] = job.targets.asn.tolist()
        directory.mkdir(parents=True, exist_ok=True)
        _write_csv(directory / "targets.csv", list(targets), zip(*targets.values(), strict=True))
        _write_csv(directory / "origins.csv", ["prefix", "asn"], self.routing_table.items())
        _write_csv(
            directory / "vantages.csv",
            ["name", "address", "gateway"],
            ((v.name, text(v.address), v.gateway) for v in job.vantages),
        )
        _write_csv(
            directory / "routers.csv",
            ["router", "address", "rate", "burst"],
            (
                (router.name, text(interface), f"{router.budget.rate:.10g}", router.budget.burst)
                for router in job.inventory
                for interface in router.addresses
            ),
        )


_ARRAYS = [field.name for field in fields(Network)][4:-1]


def _write_csv(path: Path, header: list[str], rows: Iterable[Iterable[object]]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header)
        writer.writerows(rows)
