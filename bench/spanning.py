"""Spanning, grafts and checks alone, on a slice of one shard of the full-size network.

    PYTHONHASHSEED=0 python -m bench.spanning --seed 1

No round that one core can simulate has enough vantages and origins to show what these cost. So
there is no census, calendar, proof or search: classes and identities are true, links come from
random flows, and a router's load follows its traffic. Figures are scaled to the whole round.
"""

import argparse
import heapq
import itertools
from collections import Counter, defaultdict
from functools import cache
from random import Random

import numpy as np

from hopfleet.core.findings import Ending
from hopfleet.core.job import Settings
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future, Tasks
from hopfleet.lab.emulator import SIZES, Routers
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.emulator.truth import Flows
from hopfleet.planner import constants
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.model.tree import Destination, Tree
from hopfleet.planner.paths.steps.attaching import Border, graft
from hopfleet.planner.paths.steps.checks import check_steps
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.steps.uplinks import check_uplinks
from hopfleet.planner.paths.tracing.tracer import Tracer

SHARDS, BLOCKS_AT_ONCE, TAILS, HUBS, KNOWN_PAIRS, JUDGED = 17, 30, 5, 20, 40_000, 100
HUB_S, HOTTEST_S = 320, 800  # the loads of the busiest hub, and of the largest last hop
ENDINGS = {Fate.ANSWERS: Ending.REACHED, Fate.DARK: Ending.DARK}


class Prober:
    """Every router answers in half a second."""

    def __init__(self, network):
        self.tasks, self.now, self.blocklist = Tasks(), 0.0, ()
        self.alive, self.router_of = range(len(network.vantages)), cache(network.router_of)
        self.loads_s, self.hubs, self.scales = {}, set(), {}
        self.probes, self.at_hubs = Counter(), Counter()
        self.note = self.intake = self.learned_rate = lambda *_: None
        self._routers, self._due, self._ids = Routers(network, 1), [], itertools.count()

    def load_s(self, address):
        return self.loads_s.get(self.router_of(address), 0.0)

    def heat(self, address):
        return self.load_s(address) / HOTTEST_S

    def sleep(self, seconds, flow=None, result=None):
        heapq.heappush(
            self._due, (self.now + seconds, next(self._ids), it := Future(), flow, result)
        )
        return it

    def until(self, time):
        return self.sleep(time - self.now)

    def probe(self, flow, hop, footprint, like, wait_s=0.0):
        sent, scale = (flow.method, flow.target, flow.number), self.scales[flow.prefix]
        answer = self._routers.draft(flow.vantage, *sent, flow.number, hop, 0.0)
        result = Result(next(self._ids), *sent, hop, Outcome.UNANSWERED)
        self.probes[like[0]] += scale
        if answer:
            for name in "outcome", "responder", "code", "quoted_hop_limit":
                setattr(result, name, getattr(answer, name))
            self.at_hubs[like[0]] += scale / HUBS * (answer.router in self.hubs)
        return self.sleep(0.5 if answer else 1.2, flow, result)

    def run(self, work):
        self.tasks.spawn(work)
        while self.tasks.run(-1) or self._due:
            self.now, _, future, flow, result = heapq.heappop(self._due)
            if flow:
                flow.results[result.hop_limit] = result
            self.tasks.resolve(future, result)


async def holds(*_):
    return True


class Slice:
    def __init__(self, network):
        self.network, self.job = network, network.job(settings=Settings(shards=SHARDS, seed=1))
        self.prober = Prober(network)
        self.tracer = tracer = Tracer(self.prober, self.job, Random(1))
        tracer.proving.prove = tracer.proving.bear_out = tracer.vantages.was_hearing = holds
        tracer.vantages.heard = tracer.proving.note_silences = lambda *_: None
        tracer.recurring.prove_links = tracer.recurring.suspicion = lambda *_: None
        addresses = list(map(bytes, network.addresses))
        firsts = network.routers["first_interface"][network.owners]
        tracer.graph.identify({a: addresses[k] for a, k in zip(addresses, firsts, strict=True)})
        self.spanning, self.truth, self.classes = Spanning(tracer), Flows(network), []
        self.origins = np.unique(self.job.targets.asn, return_index=True)[1].tolist()
        self._learn_links()

    def _learn_links(self):
        """As other shards would tell them."""
        network, random, traffic = self.network, Random(2), Counter()
        for _ in range(KNOWN_PAIRS):
            vantage, prefix, taken = (
                random.choice(self.prober.alive),
                random.choice(self.origins),
                {},
            )
            for _ in range(2):
                host, label, ports = (random.randrange(1, 1 << 16) for _ in range(3))
                path = network.path(vantage, network.target(prefix, host), label, ports)[:-2]
                traffic.update(hop.router for hop in path)
                for arc in self._arcs(path):
                    if (other := taken.setdefault(arc.near, arc)) is not arc:
                        arc.twins, other.twins = arc.twins | {other}, other.twins | {arc}
        ranked, core = traffic.most_common(), network.core
        self.prober.hubs = {*[router for router, _ in ranked if core[router]][:HUBS]}
        self.prober.loads_s = {
            router: HUB_S * (n / ranked[0][1]) ** (0.5 if core[router] else 0.75)
            for router, n in ranked
        }

    def _arcs(self, path):
        graph = self.tracer.graph
        met = [(n, graph.interface(hop.address)) for n, hop in enumerate(path) if hop.address]
        pairs = itertools.pairwise(met)
        links = [graph.link(a, b, (None,) * (j - i - 1)) for (i, a), (j, b) in pairs if a is not b]
        return [link.arc for link in links]

    def run(self, blocks):
        """Each comes with the number of blocks that it stands for."""
        for figures in self.classes, self.prober.probes, self.prober.at_hubs:
            figures.clear()
        self.prober.run(self.prober.tasks.each(enumerate(blocks), self._block, BLOCKS_AT_ONCE))

    async def _block(self, ranked):
        rank, (block, scale) = ranked
        weight = len(block) * len(self.origins) / len(self.job.targets)
        weight = min(max(weight, constants.LIGHTEST), constants.HEAVIEST)
        destination = Destination(rank, constants.DOUBT / weight, prefixes=len(block))
        sites, table = defaultdict(lambda: defaultdict(list)), self.network.prefixes
        for prefix in block.tolist():
            sites[table["route"][prefix]][table["router"][prefix]].append(prefix)
        classes = (self._class(destination, each.values(), scale) for each in sites.values())
        await self.prober.tasks.gather(classes)

    def _leaders(self, sites):
        network, fates = self.network, self.network.prefixes["fate"]
        for site in sites:
            prefix = min(site, key=lambda k: ENDINGS.get(fates[k], len(Ending)))
            last = network.path(0, network.target(prefix))[-1]
            is_fit = fates[prefix] in ENDINGS and last.router == network.prefixes["router"][prefix]
            if is_fit and last.address:
                goal = self.tracer.graph.interface(last.address)
                yield prefix, goal, ENDINGS[fates[prefix]], len(site)

    async def _class(self, destination, sites, scale):
        tracer, tasks = self.tracer, self.prober.tasks
        if not (leaders := list(self._leaders(sites))):
            return
        destination.last_hops |= {goal: None for _, goal, *_ in leaders}
        (prefix, goal, ending, _), *others = tracer.random.sample(leaders, len(leaders))
        base = Tree(tracer.graph, destination, prefix, goal, ending=ending, witness=0)
        self.prober.scales[prefix], size = scale, sum(each[-1] for each in leaders)
        await self.spanning.span(base, list(self.prober.alive))
        destination.learn_networks()
        border = Border(base)

        async def attach(prefix, goal, ending, size):
            tail = Tree(tracer.graph, destination, prefix, goal, base, ending=ending, witness=0)
            self.prober.scales[prefix] = scale * max(len(others) / TAILS, 1)
            await graft(tracer, tail, border)
            await check_steps(tracer, tail, size)

        checks = check_steps(tracer, base, size), check_uplinks(tracer, base)
        await tasks.gather([*checks, *(attach(*each) for each in others[:TAILS])])
        self.classes.append((base, size * scale))

    def is_right(self, tree, vantage):
        """Whether each router of its reference path is on some flow, at that hop."""
        layers, hop, router = self.truth.layers(vantage, tree.prefix), 0, None
        for arc in tree.reference_path(self.tracer.graph.vantages[vantage].node):
            if arc.far is self.tracer.graph.end.node:
                return router == self.network.prefixes["router"][tree.prefix]
            router, hop = self.prober.router_of(arc.links[0].far.address), hop + arc.length
            if hop > len(layers) or all(step.router != router for step in layers[hop - 1]):
                break
        return False

    def accuracy(self):
        shares, random = [], Random(3)
        for tree, _ in self.classes:
            tree.refresh()
            judged = random.sample(self.prober.alive, JUDGED)
            shares.append(np.mean([self.is_right(tree, vantage) for vantage in judged]))
        return np.average(shares, weights=[prefixes for _, prefixes in self.classes])


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", default="plain")
    options = parser.parse_args()
    profile = Profile.named(options.profile, SIZES["meridian"], ["per_packet=0"])
    part = Slice(profile.network(options.seed))
    part.run([(block, 1) for block in blocks_of(part.job, 4)[2::4]])  # for forecasts to learn from
    blocks = blocks_of(part.job, 3)
    part.run([(k, 3 * SHARDS) for k in blocks[1:40:3]] + [(k, 8 * SHARDS) for k in blocks[40::8]])
    for step, probes in part.prober.probes.most_common():
        print(f"{step:8}{probes / 1e6:6.2f}M probes, {part.prober.at_hubs[step]:6.0f} at a hub")
    print(f"{part.accuracy():.2%} of {len(part.classes)} classes' reference paths are right")


if __name__ == "__main__":
    main()
