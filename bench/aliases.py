"""Score both alias relations in a simulated cold round, against the emulator's truth.

    python bench/aliases.py medium --seed 1 --no-inventory core_routers=20
    python bench/aliases.py meridian --traces 256000

For each stretch of the round it takes the routers and the identities that drew the most replies:

    whole      the part of a router's replies that went to its largest identity: mean, and least
    stray      the most replies in one second that any router gave outside its largest identity
    inflation  an identity's replies over those of its busiest router: mean, and that of the hottest
    routers    the most routers that shared one identity

The baseline is the plain rule that all predecessors of an address are one router.
"""

import argparse
import gc
import random
import tempfile
import time
from collections import Counter, defaultdict
from functools import cache, partial
from itertools import pairwise
from pathlib import Path
from statistics import mean

import networkx as nx

from hopfleet.aliases.identities import Identities
from hopfleet.core.findings import SCHEMAS, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.graphs import from_operators, read_graphs
from hopfleet.lab.simulator import simulate
from hopfleet.shard.shard import Shard

HOTTEST = 20
FIRST_STRETCH_S = 5
TRACES_PER_S = 200
RESOLVE_S = 0.25
ERRORS = (Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE)


class Watched(Shard):
    """Counts each reply under the identity that was charged for it."""

    def __init__(self, replies, router_of, *args):
        super().__init__(*args)
        self.replies, self.router_of, self.began = replies, router_of, args[4]

    def receive(self, ask, send, now):
        second, identities = self.replies[int(now - self.began)], self.prober.gauges.identities
        for result in ask.results:
            if (
                result.outcome in ERRORS
                and (router := self.router_of(result.responder)) is not None
            ):
                second[router, identities.get(result.responder, result.responder)] += 1
        super().receive(ask, send, now)


def by_identity(seconds):
    """Each identity's replies by router, the busiest identity first."""
    identities = defaultdict(Counter)
    for second in seconds:
        for (router, identity), count in second.items():
            identities[identity][router] += count
    return sorted(identities.values(), key=Counter.total, reverse=True)


def describe(seconds):
    # An identity's name changes as it grows, so shares are taken second by second.
    whole, totals, stray = Counter(), Counter(), 0
    for second in seconds:
        largest, total = Counter(), Counter()
        for (router, _), count in second.items():
            largest[router] = max(largest[router], count)
            total[router] += count
        whole.update(largest)
        totals.update(total)
        stray = max([stray, *(total - largest).values()])
    shares = [whole[router] / total for router, total in totals.most_common(HOTTEST)]
    identities = by_identity(seconds)
    inflation = [routers.total() / max(routers.values()) for routers in identities[:HOTTEST]]
    return (
        f"{totals.total():>9,} replies  whole {mean(shares):.2f} {min(shares):.2f}  "
        f"stray {stray:>2}  inflation {mean(inflation):.2f} {inflation[0]:.2f}  "
        f"routers {max(map(len, identities))}"
    )


def report(replies, steps, network):
    start, end = 0, FIRST_STRETCH_S
    while start <= max(replies):
        if seconds := [replies[second] for second in range(start, end) if replies[second]]:
            print(f"{start:>5} s {describe(seconds)}")
        start, end = end, 2 * end
    graph = nx.Graph((("near", near), ("far", far)) for near, far in steps)
    most = max(
        len({network.router_of(address) for end, address in part if end == "near"})
        for part in nx.connected_components(graph)
    )
    print(f"the plain rule would put {most:,} routers on one budget")


def links_along(path):
    """Each (near, far, gap) of two hops that answer, with `gap` silent ones between them."""
    answers = [(number, hop.address) for number, hop in enumerate(path) if hop.address]
    return [(near, far, end - start - 1) for (start, near), (end, far) in pairwise(answers)]


def replay(network, traces, seed):
    """Full traces straight from the emulator, and no alias probes: quick enough for any size."""
    rng, identities = random.Random(seed), Identities()
    replies, known, steps, last_hops, calls_s = defaultdict(Counter), {}, set(), {}, []
    gc.disable()  # so that a call's time is its own
    for count in range(traces):
        if count % 2 == 0:  # each prefix is traced twice
            prefix = rng.randrange(len(network.prefixes))
        vantage, flow = rng.randrange(len(network.vantages)), rng.randrange(1, 1 << 16)
        path = network.path(vantage, network.target(prefix, flow), flow, flow)
        answers = [hop for hop in path if hop.address]
        second = replies[count // TRACES_PER_S]
        second.update((hop.router, known.get(hop.address, hop.address)) for hop in answers)
        for step in links_along(path):
            if step not in steps:
                steps.add(step)
                identities.add_step(*step)
        for hop in answers[-1:]:
            identities.add_siblings(last_hops.setdefault(prefix, hop.address), hop.address, True)
        if count % round(TRACES_PER_S * RESOLVE_S) == 0:
            began = time.process_time()
            known |= identities.resolve()
            calls_s.append(time.process_time() - began)
    report(replies, [(near, far) for near, far, gap in steps if not gap], network)
    print(
        f"{len(steps):,} steps resolved in {sum(calls_s):.1f} s, slowest call {max(calls_s):.3f} s"
    )


def measure(network, job, seed):
    replies = defaultdict(Counter)
    watched = partial(Watched, replies, cache(network.router_of))
    with tempfile.TemporaryDirectory() as out:
        run = simulate(network, job, Path(out), seed=seed, make_shard=watched)
        aliases, load = run.score.aliases, run.score.load
    tables = {name: [b[name] for b in run.batches if name in b] for name in SCHEMAS}
    links = (link for table in tables["links"] for link in table.to_pylist())
    adjacent = (link for link in links if not link["gap"] and not link["per_packet"])
    report(replies, [(link["near"], link["far"]) for link in adjacent], network)
    probes = sum(table["purpose"].to_pylist().count(Purpose.ALIAS) for table in tables["hops"])
    addresses = {address for table in tables["aliases"] for address in table["address"].to_pylist()}
    print(f"round {run.round_s:.0f} s, {load.overruns} overruns, peak {load.highest_peak:.0%}")
    print(f"{probes / len(addresses):.2f} alias probes for each of {len(addresses):,} addresses")
    print(
        f"pairs right {aliases.precision}, found where there is a signal",
        aliases.recall_with_signal,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("changes", nargs="*", help="network parameters, such as core_routers=20")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rough", action="store_true")
    parser.add_argument("--no-inventory", action="store_true")
    parser.add_argument("--operators", type=Path, help="a folder of graphs for the ASes' interiors")
    parser.add_argument("--traces", type=int, help="replay so many full traces in place of a round")
    options = parser.parse_intermixed_args()
    shape = SIZES[options.size].changed(options.changes)
    make = (
        partial(from_operators, read_graphs(options.operators)) if options.operators else generate
    )
    network = make(shape.rough() if options.rough else shape, options.seed)
    if options.traces:
        replay(network, options.traces, options.seed)
    else:
        measure(network, network.job(inventory=not options.no_inventory), options.seed)


if __name__ == "__main__":
    main()
