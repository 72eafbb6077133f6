"""A small network written by hand, for one behaviour at a time."""

import re
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import cycle, islice, pairwise, product
from typing import Any, Self

import networkx as nx
import numpy as np

from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.generator import PRIVATE_ASNS, finish
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.prefixes import SPACE
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import (
    FAILURE,
    FAR,
    PREFIX,
    ROUTE,
    Fate,
    Hashed,
    Quirk,
    Source,
    Tier,
)
from hopfleet.lab.emulator.wiring import Link, Place, Wiring

_PLAIN = {
    "hashed": Hashed.SOURCE | Hashed.PORTS | Hashed.ICMP_HEADER | Hashed.LABEL,
    "source": Source.INGRESS,
    **dict.fromkeys(["silent", "echoes", "fragments", "port_reply", "inventory"], 0),
}
_SITE_BITS, _PREFIX_BITS = 32, 16  # a /32 for each site and a /48 for each target

Step = tuple[str, str]


class Drawing:
    """Routers are named in chains such as "core a#|b# edge#", which follow the probes' direction.

    `|` parts the branches of a balancer, and `#` stands for the number of a vantage or site. By
    default routers answer from the ingress, balance per flow and ignore alias probes. Each vantage
    starts on the chain `access`. `shape` takes parameters such as `loss` or `blackout_s`.
    """

    def __init__(
        self, vantages: int = 3, access: str = "gw# up# core", seed: int = 0, **shape: Any
    ) -> None:
        self._seed = seed
        self._shape: dict[str, Any] = {"changed_routes": 0, "changed_links": 0} | shape
        self._widths: dict[Step, int] = {}
        self._shared: list[Step] = []  # that packets take toward any destination
        self._sites: list[tuple[list[Step], str, list[Fate]]] = []
        self._detours: list[tuple[float, Step, Step]] = []
        self._traits: list[tuple[str, dict[str, Any]]] = []
        self._uplinks: list[tuple[int, dict[str, float]]] = []
        self._gateways = [_numbered(access, n).split()[0] for n in range(vantages)]
        for n in range(vantages):
            self.link(_numbered(access, n))

    @property
    def names(self) -> list[str]:
        """By router."""
        return list(dict.fromkeys(name for step in self._widths for name in step))

    def link(self, chain: str) -> Self:
        """Add links that serve all destinations."""
        self._shared += self._add(chain)
        return self

    def widen(self, chain: str, width: int) -> Self:
        """Make each of these links a bundle of parallel ones."""
        self._widths.update(dict.fromkeys(_steps(chain), width))
        return self

    def sites(
        self,
        chain: str,
        count: int = 1,
        targets: int = 10,
        fates: Sequence[Fate] = (Fate.ANSWERS, Fate.DARK),
    ) -> Self:
        """Add origin ASes, whose targets lie behind the chain's end and take the fates in turn."""
        turns = cycle(fates)
        for n in range(len(self._sites), len(self._sites) + count):
            own = _numbered(chain, n)
            self._sites.append((self._add(own), own.split()[-1], list(islice(turns, targets))))
        return self

    def reroute(self, old: str, new: str, at_s: float) -> Self:
        """So long after the first probe, one chain takes over from another with the same ends."""
        before, after = _steps(old), self._add(new)
        if before[0] not in self._widths or before[0] == after[0]:
            raise InputError(f"{old!r} must be drawn already, and part from {new!r} at once")
        self._shared += after
        self._detours.append((at_s, before[0], after[0]))
        return self

    def set(self, names: str, **traits: Any) -> Self:
        """Give routers values of `tables.ROUTER`. Here `#` matches any number.

        `answers_from` takes an address, or "destination" for that of the probe.
        """
        self._traits.append((names, traits))
        return self

    def set_vantage(self, vantage: int, **traits: float) -> Self:
        """Give it values of `tables.VANTAGE`."""
        self._uplinks.append((vantage, traits))
        return self

    def routers(self, names: str) -> list[int]:
        found = []
        for name in names.split():
            pattern = re.compile(r"\d+".join(map(re.escape, name.split("#"))))
            if not (own := [n for n, each in enumerate(self.names) if pattern.fullmatch(each)]):
                raise InputError(f"no router is named {name!r}")
            found += own
        return found

    def network(self) -> Network:
        if not self._sites:
            raise InputError("the drawing has no site")
        wiring, links = self._wire()
        network = finish(wiring)
        failures = sorted((at_s, link) for at_s, old, _ in self._detours for link in links[old])
        network = replace(network, failures=np.array(failures, FAILURE), **self._targets())
        self._confine_routes(network)
        for trait, value in _PLAIN.items():
            network.routers[trait] = value
        for names, traits in self._traits:
            _apply(network, self.routers(names), traits)
        for vantage, values in self._uplinks:
            for trait, amount in values.items():
                network.vantages[trait][vantage] = amount
        anonymous = network.routers["first_interface"][
            network.routers["quirks"] & Quirk.ANONYMOUS != 0
        ]
        return replace(
            network, by_address=network.by_address[~np.isin(network.by_address, anonymous)]
        )

    def _add(self, chain: str) -> list[Step]:
        for step in (steps := _steps(chain)):
            self._widths.setdefault(step, 1)
        return steps

    def _wire(self) -> tuple[Wiring, dict[Step, range]]:
        """A link costs what it gains in depth, so all drawn ways between two routers tie."""
        graph = nx.DiGraph(list(self._widths))
        if not nx.is_directed_acyclic_graph(graph):
            raise InputError("the chains run in a circle")
        depth = {
            name: n for n, names in enumerate(nx.topological_generations(graph)) for name in names
        }
        prefixes = sum(len(fates) for _, _, fates in self._sites)
        shape = Shape(agents=len(self._gateways), prefixes=prefixes, **self._shape)
        wiring, ids = Wiring(shape, self._seed), {name: n for n, name in enumerate(self.names)}
        wiring.spare_links = 0
        domain = wiring.add_domain(Tier.CORE, region=0)
        for _ in ids:
            wiring.add_router(Place(wiring.rng.uniform(0, 6), wiring.rng.uniform(0, 6), 0))
        domain.weight, domain.access = 1, domain.routers
        wiring.vantages = [ids[name] for name in self._gateways]
        failing, reserves = ({detour[n] for detour in self._detours} for n in (1, 2))
        links = {}
        for step, width in self._widths.items():
            cost = depth[step[1]] - depth[step[0]] + (step in reserves)
            links[step] = range(len(wiring.links), len(wiring.links) + width)
            wiring.links += [Link(ids[step[0]], ids[step[1]], cost, step in failing)] * width
        return wiring, links

    def _targets(self) -> dict[str, Any]:
        names, rows, starts = self.names, [], []
        for site, (_, last_hop, fates) in enumerate(self._sites):
            for n, fate in enumerate(fates):
                code = 3 if fate in (Fate.UNREACHABLE, Fate.LATE_UNREACHABLE) else 0
                rows.append((names.index(last_hop), site, 48, fate, code, 0))
                starts.append(SPACE | (site + 1) << _SITE_BITS | n << _PREFIX_BITS)
        routes = [(0, 0, False, PRIVATE_ASNS + site) for site in range(len(self._sites))]
        return {
            "prefixes": np.array(rows, PREFIX),
            "starts": np.array(starts, np.uint64),
            "routes": np.array(routes, ROUTE),
        }

    def _confine_routes(self, network: Network) -> None:
        """Packets for a site follow its own chain, even where another site's crosses it."""
        names = self.names
        distances = network.distances.reshape(len(names), len(names))
        for last_hop in {site[1] for site in self._sites}:
            own = [step for steps, end, _ in self._sites if end == last_hop for step in steps]
            graph = nx.DiGraph(self._shared + own)
            on_the_way = nx.ancestors(graph, last_hop) | {last_hop}
            distances[names.index(last_hop), [name not in on_the_way for name in names]] = FAR


def _numbered(chain: str, number: int) -> str:
    return chain.replace("#", str(number))


def _steps(chain: str) -> list[Step]:
    hops: Iterable[list[str]] = (hop.split("|") for hop in chain.split())
    return [step for near, far in pairwise(hops) for step in product(near, far)]


def _apply(network: Network, routers: list[int], traits: dict[str, Any]) -> None:
    table = network.routers
    for trait, value in traits.items():
        if trait == "quirks":
            table["quirks"][routers] |= int(value)
        elif trait != "answers_from":
            table[trait][routers] = value
        elif value == "destination":
            table["quirks"][routers] |= int(Quirk.AS_DESTINATION)
        else:
            table["quirks"][routers] |= int(Quirk.ANONYMOUS)
            table["source"][routers] = Source.LOOPBACK
            network.addresses[table["first_interface"][routers]] = list(parse(value))
