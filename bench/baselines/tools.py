"""The strategies of Ark, Doubletree and Yarrp. Each goes on until its wire has had enough."""

import random
from collections import defaultdict, deque
from itertools import islice

import numpy as np

from bench.baselines.wire import END, SILENCE

MAX_HOPS = 40
TRACES_AT_ONCE = 1_000
PROBES_PER_START = 20  # while the first traces begin, so that they do not run in lockstep
FILL_AFTER = 500  # probes, which stands for the round trip


def pairs(network, rng):
    """Pass after pass over the prefixes in random order, each from a vantage that is new to it."""
    prefixes, vantages = list(range(len(network.prefixes))), len(network.vantages)
    order = rng.sample(range(vantages), vantages)
    offsets = [rng.randrange(vantages) for _ in prefixes]
    for turn in range(1 << 30):
        rng.shuffle(prefixes)
        for prefix in prefixes:
            yield order[(offsets[prefix] + turn) % vantages], prefix


def random_flow(network, rng, vantage, prefix):
    return vantage, network.target(prefix, rng.randrange(1, 1 << 16)), rng.randrange(1, 1 << 20)


def interleave(traces):
    """Each trace is a generator that yields after every probe."""
    running, turn = deque(), 0
    while True:
        turn += 1
        if len(running) < TRACES_AT_ONCE and (turn % PROBES_PER_START == 0 or not running):
            running.append(next(traces))
        trace = running.popleft()
        running.append(trace if next(trace, False) else next(traces))


def forward(wire, flow, hop, near, gap_limit, stop_set=None):
    """Probe from `hop` on, until the end, a loop, a run of silence or the stop set."""
    seen, silent = {near}, 0
    while hop <= MAX_HOPS and silent < gap_limit:
        far = wire.probe(flow, hop)
        yield True
        wire.link(near, far)
        if far == END:
            return
        if far != SILENCE:
            if far in seen or (stop_set is not None and far in stop_set):
                return
            seen.add(far)
            if stop_set is not None:
                stop_set.add(far)
        hop, near, silent = hop + 1, far, silent + 1 if far == SILENCE else 0


def ark(wire, gap_limit=3):
    """Whole Paris traces to a random address of each prefix, from one more vantage each pass."""
    network, rng = wire.network, random.Random(0)
    flows = (random_flow(network, rng, *pair) for pair in pairs(network, rng))
    interleave(forward(wire, flow, 1, SILENCE, gap_limit) for flow in flows)


def doubletree(wire, first_hop=14, last_hop=22, gap_limit=3, step_back=3):
    """From a hop drawn between the two given: forward to the prefix's stop set, which the whole
    fleet shares without delay, and backward to the vantage's own. A start that finds no router is
    moved `step_back` hops, or with 0 halved, as in the paper."""
    network, rng = wire.network, random.Random(0)
    local, toward = defaultdict(set), defaultdict(set)

    def trace(vantage, prefix):
        flow, hop = random_flow(network, rng, vantage, prefix), rng.randint(first_hop, last_hop)
        while (start := wire.probe(flow, hop)) < 0 and hop > 1:
            yield True
            hop = max(hop - step_back, 1) if step_back else hop // 2
        yield True
        if start not in toward[prefix]:
            toward[prefix].add(start)
            yield from forward(wire, flow, hop + 1, start, gap_limit, toward[prefix])
        far = start
        while hop > 1:
            hop -= 1
            near = wire.probe(flow, hop)
            yield True
            wire.link(near, far)
            if near in local[vantage]:
                return
            if near >= 0:
                local[vantage].add(near)
            far = near

    interleave(trace(*pair) for pair in pairs(network, rng))


def sweep(wire, flows, first_hops, width, rng, fill=True):
    """Probe `width` hops of every flow in one random order. Returns each flow's results by hop.

    With `fill`, a reply from a flow's furthest hop adds a probe one further.
    """
    results = [{} for _ in flows]
    fills = deque()

    def probe(n, hop):
        own = results[n]
        own[hop] = result = wire.probe(flows[n], hop)
        if result >= 0:
            wire.link(own.get(hop - 1, SILENCE), result)
            wire.link(result, own.get(hop + 1, SILENCE))
            if fill and first_hops[n] + width - 1 <= hop < MAX_HOPS:
                fills.append((wire.probes + FILL_AFTER, n, hop + 1))

    for cell in np.random.default_rng(rng.getrandbits(32)).permutation(len(flows) * width).tolist():
        n, offset = divmod(cell, width)
        probe(n, first_hops[n] + offset)
        if fills and fills[0][0] <= wire.probes:
            probe(*fills.popleft()[1:])
    if fill:
        wire.next_phase()  # the last fills go round a few loops, and would set the whole rate
        while fills:
            probe(*fills.popleft()[1:])
        wire.next_phase()
    return results


def yarrp(wire, first_hop=1, last_hop=12, batch=10_000):
    """Stateless sweeps of `batch` targets, in fill mode."""
    network, rng = wire.network, random.Random(0)
    flows = (random_flow(network, rng, *pair) for pair in pairs(network, rng))
    while True:
        sweep(wire, list(islice(flows, batch)), [first_hop] * batch, last_hop - first_hop + 1, rng)
