"""Routers that answer alias probes in virtual time, behind the resolver's `Prober`."""

import heapq
import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass, field

import networkx as nx

from hopfleet.aliases.resolver import Resolver
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.tasks import Future, Tasks


@dataclass(eq=False)
class Responder:
    addresses: list
    ids: str = "none"  # or "counter", "random", "per-interface"
    start: int = 0
    speed: float = 0.0
    source: bytes | None = None
    drawn: Counter = field(default_factory=Counter)

    def next_id(self, address, now, rng):
        if self.ids == "random":
            return rng.getrandbits(32)
        key = address if self.ids == "per-interface" else None
        self.drawn[key] += 1
        start = random.Random(key).randrange(self.start + 1) if key else self.start
        return (start + self.drawn[key] + int(self.speed * now)) % 2**32


def population(count, seed, start_below=2**32, max_speed=0.0):
    """A third have a counter and a fifth a common source. One in 200 has 40 interfaces."""
    rng = random.Random(seed)
    routers = []
    for index in range(count):
        size = 40 if index % 200 == 0 else 1 + int(rng.expovariate(1 / 4))
        network = (0x20010DB80000 + index // 6).to_bytes(6)
        addresses = [network + rng.randbytes(10) for _ in range(size)]
        router = Responder(
            addresses, rng.choice(["counter", "random", "none"] * 3 + ["per-interface"])
        )
        router.start = rng.randrange(start_below)
        router.speed = max_speed * rng.random() ** 3
        router.source = addresses[0] if rng.random() < 0.2 else None
        routers.append(router)
    return routers


class World:
    def __init__(self, routers, seed=0, loss=0.0, path_mtu_s=600.0, echo_rate=math.inf):
        self.router = {address: router for router in routers for address in router.addresses}
        self.rng, self.loss, self.path_mtu_s = random.Random(seed), loss, path_mtu_s
        self.now = 0.0
        self.sent = []
        self.rows, self.readings = [], []
        self.dead = set()  # vantages
        self._told = {}
        self._echo_s, self._free_at = 1 / echo_rate, {}  # each router's budget, and its next slot
        self._order = itertools.count()
        self.restart()

    def restart(self):
        """A new resolver, as after a failover."""
        self.tasks, self._events = Tasks(), []
        self.resolver = Resolver(self.tasks, self, lambda *row: self.rows.append(row))
        for row in self.rows:
            self.resolver.restore(*row)

    def vantage_for(self, address):
        return next(v % 8 for v in range(address[-1], address[-1] + 8) if v % 8 not in self.dead)

    def ask(self, method, address, vantage, hop_limit):
        future = Future()
        if vantage in self.dead:
            self.tasks.resolve(future, None)
            return future

        def arrive():
            result = self.answer(method, address, vantage, hop_limit)
            waits = result.outcome == Outcome.UNANSWERED and method != Method.TOO_BIG
            delay = self.rng.uniform(0.05, 0.3) + 0.8 * waits
            self.after(delay, lambda: self.tasks.resolve(future, result))

        self.sent.append((self.now, method, address))
        at = self.now + self.rng.uniform(0.15, 0.4)
        if self._echo_s and method != Method.UDP:
            at = max(at, self._free_at.get(router := self.router.get(address), 0))
            self._free_at[router] = at + self._echo_s
        self.after(at - self.now, arrive)
        return future

    def save(self, result, reading):
        self.readings.append((result.target, len(self.readings), *reading))

    def suspect(self, address, source):
        pass

    def sleep(self, seconds):
        future = Future()
        self.after(seconds, lambda: self.tasks.resolve(future, None))
        return future

    def answer(self, method, address, vantage, hop_limit):
        result = Result(0, method, address, 0, hop_limit, Outcome.UNANSWERED)
        router = self.router.get(address)
        if router is None or self.rng.random() < self.loss:
            return result
        if method == Method.TOO_BIG:
            self._told[address, vantage] = self.now + self.path_mtu_s
            return result
        fragments = router.ids != "none" and self._told.get((address, vantage), 0) > self.now
        echo, is_big = method != Method.UDP, method == Method.BIG_ECHO
        id = router.next_id(address, self.now, self.rng) if is_big and fragments else None
        if self.rng.random() >= self.loss:
            result.outcome, result.code = (Outcome.REACHED, 0) if echo else (Outcome.UNREACHABLE, 4)
            result.responder = address if echo else router.source or address
            result.fragment_id = id
        return result

    def after(self, delay, action):
        heapq.heappush(self._events, (self.now + delay, next(self._order), action))

    def add(self, addresses, over_s=0.0):
        for index, address in enumerate(addresses):
            delay = over_s * index / len(addresses)
            self.after(delay, lambda address=address: self.resolver.add(address, 1.0))

    def run(self, until=math.inf):
        self.tasks.run(10**9)
        while self._events and self._events[0][0] <= until:
            self.now, _, action = heapq.heappop(self._events)
            action()
            self.tasks.run(10**9)

    def alias_sets(self):
        graph = nx.Graph((address, alias) for address, _, alias in self.rows if alias)
        return list(nx.connected_components(graph))

    def score(self):
        """Precision of the published pairs, and their recall on routers that give a signal."""
        published = right = 0
        for addresses in self.alias_sets():
            published += math.comb(len(addresses), 2)
            right += sum(math.comb(n, 2) for n in Counter(map(self.router.get, addresses)).values())
        signalling = {r for r in self.router.values() if r.ids == "counter" or r.source}
        possible = sum(math.comb(len(router.addresses), 2) for router in signalling)
        return right / published if published else 1.0, right / possible if possible else 1.0
