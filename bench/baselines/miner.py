"""Diamond-Miner's pooled multipath rounds, and Zeph's choice of prefixes from the last cycle."""

import heapq
import math
import random
from collections import Counter, defaultdict
from itertools import chain, islice

from bench.baselines.tools import MAX_HOPS, pairs, sweep

TOP_UP_ROUNDS = 10
WITNESSES = 32  # kept for each interface
WIDEST_BALANCER = 16
EXPLORING = 0.1  # of the pairs that Zeph chooses


def stopping_point(successors, doubt):
    """The flows after which one more successor would have shown, but for a chance of `doubt`."""
    k = max(successors, 1)
    return math.ceil(math.log(doubt / (k + 1)) / math.log(k / (k + 1)))


class Miner:
    """Sweeps a batch of (vantage, prefix) pairs, then tops up every interface that the whole
    fleet's flows have crossed too seldom for its number of successors. `chosen` pairs go first."""

    def __init__(self, chosen=(), flows=1, first_hop=1, last_hop=16, batch=20_000, doubt=0.05):
        self._chosen, self._flows, self._batch, self._doubt = chosen, flows, batch, doubt
        self._first_hop, self._width = first_hop, last_hop - first_hop + 1
        self._rng = random.Random(len(chosen))
        self._sent = Counter()  # flows, by pair
        self._crossed, self._aimed, self._reached = Counter(), Counter(), Counter()
        self._successors = defaultdict(set)
        self._witnesses = defaultdict(list)  # pairs that reached an interface, and at which hop
        self.links = defaultdict(set)  # by pair

    def __call__(self, wire):
        remaining = chain(self._chosen, pairs(wire.network, self._rng))
        size = len(self._chosen) or self._batch
        while True:
            batch = list(islice(remaining, size)) * self._flows
            self._probe(wire, batch, [self._first_hop] * len(batch), self._width, fill=True)
            for _ in range(TOP_UP_ROUNDS):
                self._top_up(wire)
            size = self._batch

    def _top_up(self, wire):
        aims = []
        for near, witnesses in self._witnesses.items():
            wanted = stopping_point(len(self._successors[near]), self._doubt)
            misses = min((self._aimed[near] + 1) / (self._reached[near] + 1), WIDEST_BALANCER)
            count = math.ceil((wanted - self._crossed[near]) * misses)
            if count > 0 and self._aimed[near] < wanted * WIDEST_BALANCER:
                aims += [(near, *witness) for witness in self._rng.choices(witnesses, k=count)]
        if aims:
            nears, batch, hops = zip(*aims, strict=True)
            results = self._probe(wire, batch, hops, 2, fill=False)
            self._aimed.update(nears)
            self._reached.update(
                near
                for near, hop, own in zip(nears, hops, results, strict=True)
                if own[hop] == near
            )
            wire.next_phase()

    def _probe(self, wire, batch, first_hops, width, fill):
        flows = []
        for pair in batch:
            # A pair's flows are the same in every cycle, so what it found it finds again.
            self._sent[pair] += 1
            number = self._sent[pair] + 64 * pair[0]
            flows.append((pair[0], wire.network.target(pair[1], number & 0xFFFF), number))
        results = sweep(wire, flows, first_hops, width, self._rng, fill)
        for pair, own in zip(batch, results, strict=True):
            for hop, near in own.items():
                if near >= 0 and hop < MAX_HOPS:
                    self._note(pair, hop, near, own.get(hop + 1))
        return results

    def _note(self, pair, hop, near, far):
        if len(witnesses := self._witnesses[near]) < WITNESSES:
            witnesses.append((pair, hop))
        if far is not None:
            self._crossed[near] += 1
            if far >= 0:
                self._successors[near].add(far)
                self.links[pair].add(near << 32 | far)


def zeph(network, links, rng):
    """A greedy cover of the last cycle's `links`, and some pairs at random."""
    heap = [(-len(own), pair) for pair, own in links.items()]
    heapq.heapify(heap)
    covered, chosen = set(), []
    while heap:
        _, pair = heapq.heappop(heap)
        if not (gain := len(links[pair] - covered)):
            continue
        if heap and gain < -heap[0][0]:
            heapq.heappush(heap, (-gain, pair))
        else:
            chosen.append(pair)
            covered |= links[pair]
    return [*chosen, *islice(pairs(network, rng), round(len(chosen) * EXPLORING / (1 - EXPLORING)))]
