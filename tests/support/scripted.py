"""Networks drawn by hand, and what a simulated round makes of them."""

from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq

from hopfleet.core.addresses import parse
from hopfleet.core.job import Budget, Router, Settings
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import Shape
from hopfleet.lab.emulator.generator import finish
from hopfleet.lab.emulator.tables import Fate, Hashed, Source, Tier
from hopfleet.lab.emulator.wiring import Link, Place, Wiring
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map

PLAIN = {
    "hashed": Hashed.SOURCE | Hashed.PORTS | Hashed.LABEL,
    "source": Source.INGRESS,
    **dict.fromkeys(["silent", "echoes", "fragments", "port_reply", "inventory"], 0),
}


class Script:
    """One AS. Each chain, such as "a b c", adds its links; a repeated link is a parallel one.

    Chains with the same two ends cost the same, whatever their length. Routers answer from the
    ingress, balance per flow, and ignore alias probes. `prefixes` counts those behind each router.
    """

    def __init__(self, *chains, vantages, prefixes, fate=Fate.DARK):
        chains, vantages = [chain.split() for chain in chains], vantages.split()
        self.names = list(dict.fromkeys(name for chain in chains for name in chain))
        shape = Shape(agents=len(vantages), prefixes=sum(prefixes.values()))
        wiring = Wiring(shape, seed=0)
        domain = wiring.add_domain(Tier.CORE, region=0)
        for n in range(len(self.names)):
            wiring.add_router(Place(n % 5, n % 7, 0))
        for chain in chains:
            ids = [self.names.index(name) for name in chain]
            costs = [1] * (len(ids) - 2) + [102 - len(ids)]
            wiring.links += map(Link, ids, ids[1:], costs, [False] * len(costs))
        domain.weight, domain.access = 1, domain.routers
        wiring.vantages = [self.names.index(name) for name in vantages]
        self.network = network = finish(wiring)
        for trait, value in PLAIN.items():
            network.routers[trait] = value
        last_hops = [self.names.index(name) for name in prefixes]
        network.prefixes["router"] = np.repeat(last_hops, list(prefixes.values()))
        network.prefixes["fate"], network.prefixes["code"] = fate, 0

    def set(self, names, **traits):
        for name in names.split():
            for trait, value in traits.items():
                self.network.routers[trait][self.names.index(name)] = value
        return self

    def addresses(self, name):
        return self.network.addresses_of(self.names.index(name))

    def listed(self, name, rate=100, burst=10):
        """The router's entry for an inventory."""
        return Router(name, tuple(self.addresses(name)), Budget(rate, burst))

    def run(self, out_dir, shards=1, job=None, **options):
        """`job` holds changes to the network's own."""
        plain = self.network.job(settings=Settings(shards=shards))
        return Round(self.network, replace(plain, **job or {}), out_dir, self.names, **options)


class Round:
    """A simulated round, read from its map's public files and the routers' counters."""

    def __init__(self, network, job, out_dir, names=None, limit_s=1800, **options):
        self.run = simulate(network, job, out_dir, limit_s=limit_s, **options)
        self.score = audit(network, out_dir, self.run.counters, self.run.previous_map, pairs=300)
        self._names = names or range(len(network.routers))

    def rows(self, table):
        return pq.read_table(self.run.map_dir / f"{table}.parquet").to_pylist()

    def name(self, address):
        """Of the router that has the address. An address that is no router's stands for itself."""
        router = self.run.network.router_of(parse(address))
        return address if router is None else self._names[router]

    def links(self, table="links"):
        """Such as "a b", or "a * c" across a silent hop."""
        return {
            " ".join([self.name(row["near"]), *"*" * row["gap"], self.name(row["far"])])
            for row in self.rows(table)
        }

    def path(self, vantage=0, prefix=0):
        """Such as "a b|c * ?", with branches, a silent hop and an unknown one."""
        [route] = routes(Map(self.run.map_dir), [vantage], [prefix])
        marks = {"silent": "*", "unknown": "?"}
        return " ".join(
            marks.get(hop.evidence) or "|".join(sorted(set(map(self.name, hop.addresses))))
            for hop in route.hops
        )

    def ends(self):
        """The distinct (ending, last router, its distance) of all targets."""
        return {
            (row["ending"], row["last_hop"] and self.name(row["last_hop"]), row["hop"])
            for row in self.rows("destinations")
        }

    def tally(self, name):
        tallies = self.run.counters.tallies
        [tally] = tallies[tallies["router"] == self._names.index(name)]
        return tally

    def check_promises(self):
        """What must hold on any network whose budgets the fleet was told."""
        score, report = self.score, self.score.render(examples=3)
        assert self.run.finished, "the round did not end"
        assert self.run.lost_results == 0
        assert score.load.overruns == score.load.echo_overruns == 0, report
        assert score.targets.false_last_hops == score.targets.wrong_ends == 0, report
        assert score.targets.accounted.share == 1, report
        assert score.links.false == score.false_silent_hops == 0, report
        return self
