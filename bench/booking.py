"""Two ways to keep one sequence of slots for each router, under a synthetic planner.

    python -m bench.booking [--shards 20] [--delay-ms 25] [--chains 12000]

`service` is the fleet's calendar. In `owners`, each hot router has a shard that leases out runs of
its slots, and the shards take turns at all other routers. Time is virtual, and CPU time is real.
In the second half, the calendar or one owner is away for a takeover.
"""

import argparse
import heapq
import itertools
import math
import statistics
import time
from collections import Counter, defaultdict, deque
from random import Random

import msgspec

from hopfleet.budget.calendar import Calendar
from hopfleet.budget.pricing.booker import Booker
from hopfleet.core.bookings import Booking
from hopfleet.core.job import Budget, Job, Router

AGENTS, ROUTERS, HOT = 1_000, 20_000, 30
HOT_CHANCE = 0.06  # of each router in a footprint
TICK_S, SLOT_S, REPLY_S, TAKEOVER_S = 0.02, 0.02, 0.3, 4.5
WARM_S, PHASE_S = 15.0, 15.0
ADDRESSES = [n.to_bytes(16) for n in range(1, ROUTERS + 1)]
HOTTEST = frozenset(ADDRESSES[:HOT])


class Clock:
    def __init__(self):
        self.now, self._events, self._order = 0.0, [], itertools.count()

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action, arguments))

    def run(self, until):
        while self._events[0][0] < until:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)


class Service:
    def __init__(self, clock, shards, delay_s, give):
        inventory = tuple(Router(a.hex(), (a,), Budget()) for a in ADDRESSES)
        self.clock, self.delay_s, self.give = clock, delay_s, give
        self.job, self.epoch, self.cpu_s = Job(range(2_000_000), (), inventory), 0, 0.0
        self.bookers = [Booker(shard, 1) for shard in range(shards)]
        self.fresh, self.claimed = [[] for _ in range(shards)], [{} for _ in range(shards)]
        self.calling = set()
        self.take_over()

    def take_over(self):
        self.epoch += 1
        self.calendar = Calendar(self.job, self.epoch, self.clock.now)
        self.calendar.credit(dict.fromkeys(ADDRESSES, 1))

    def fail(self):
        self.calendar = None
        self.clock.after(TAKEOVER_S, self.take_over)

    def ask(self, shard, number, footprint):
        vantage, hop = number % AGENTS, number % 13 + 1
        streams = number % 499, -1 - number % 97, vantage << 8 | hop, b"step", b"fleet"
        self.fresh[shard].append((number, vantage, hop, 0, 0, 0, 0, streams, footprint))

    def answer(self, shard, number, router):
        self.bookers[shard].answers.append((number, router, 0, False))

    def tick(self, shard):
        if shard in self.calling:
            return
        booker, claims = self.bookers[shard], []
        if booker.is_ready:
            claims, self.fresh[shard] = self.fresh[shard], []
            self.claimed[shard] |= {claim[0]: claim for claim in claims}
        self.calling.add(shard)
        booking = booker.ask(claims, 0.0, self.clock.now, eager=True)
        self.clock.after(self.delay_s, self._book, shard, msgspec.msgpack.encode(booking))

    def _book(self, shard, message):
        if self.calendar is None:
            return self.calling.discard(shard)
        began, booking = time.process_time(), msgspec.msgpack.decode(message, type=Booking)
        slots = self.calendar.book(booking, self.clock.now, math.inf)
        self.cpu_s += time.process_time() - began
        self.clock.after(self.delay_s, self._accept, shard, slots)

    def _accept(self, shard, slots):
        self.calling.discard(shard)
        claimed = self.claimed[shard]
        if (booked := self.bookers[shard].accept(slots, self.clock.now)) is None:
            self.fresh[shard] += claimed.values()
            claimed.clear()
        for number, slot in booked or ():
            self.give(shard, number, claimed.pop(number)[-1], slot)


class Owners:
    """A probe with a hot router is spared its turn at the cool ones, which flatters this design."""

    RUN_S, MEET_S, SEARCHED = 0.1, 0.05, 50

    def __init__(self, clock, shards, delay_s, give):
        self.clock, self.shards, self.delay_s, self.give = clock, shards, delay_s, give
        self.cpu_s, self.back_at = 0.0, 0.0
        self.free_at = defaultdict(float)  # as each router's owner knows it
        self.cool = [deque() for _ in range(shards)]
        self.queues = [defaultdict(list) for _ in range(shards)]  # by hot router
        self.runs = [{} for _ in range(shards)]  # by hot router: None while it is asked for

    def fail(self):
        self.back_at = self.clock.now + TAKEOVER_S

    def ask(self, shard, number, footprint):
        hot = [each for each in footprint if each[0] in HOTTEST]
        for router, _ in hot:
            self.queues[shard][router].append((number, footprint, hot))
        if not hot:
            self.cool[shard].append((number, footprint))

    def answer(self, shard, number, router):
        pass

    def tick(self, shard):
        began, now, runs = time.process_time(), self.clock.now, self.runs[shard]
        if round(now / SLOT_S) % self.shards == shard:
            self._take_turn(shard)
        for router, queue in self.queues[shard].items():
            if run := runs.get(router):
                self._spend(shard, queue, run)
                if run[0] >= run[1] or run[1] < now:
                    del runs[router]
            if queue and router not in runs:
                runs[router] = None
                wanted_s = SLOT_S * sum(dict(hot)[router] for _, _, hot in queue[:20])
                self.clock.after(self.delay_s, self._lease, shard, router, wanted_s)
        self.cpu_s += time.process_time() - began

    def _take_turn(self, shard):
        used, waiting, self.cool[shard] = Counter(), self.cool[shard], deque()
        for number, footprint in waiting:
            if all(used[router] + chance <= 1 for router, chance in footprint):
                used.update(dict(footprint))
                self.give(shard, number, footprint, self.clock.now)
            else:
                self.cool[shard].append((number, footprint))

    def _lease(self, shard, router, wanted_s):
        if self.clock.now < self.back_at and int.from_bytes(router) % self.shards == 1:
            return self.clock.after(TICK_S, self._lease, shard, router, wanted_s)
        start = max(self.free_at[router], self.clock.now + self.delay_s + TICK_S)
        self.free_at[router] = start + min(wanted_s, self.RUN_S)
        run = [start, self.free_at[router]]
        self.clock.after(self.delay_s, self.runs[shard].__setitem__, router, run)

    def _spend(self, shard, queue, run):
        runs = self.runs[shard]
        for claim in queue[: self.SEARCHED]:
            number, footprint, hot = claim
            held = [runs.get(router) for router, _ in hot]
            if all(
                each
                and each[0] + chance * SLOT_S <= each[1] + 1e-9
                and abs(each[0] - run[0]) < self.MEET_S
                for each, (_, chance) in zip(held, hot, strict=True)
            ):
                self.give(shard, number, footprint, max(run[0], self.clock.now))
                for each, (router, chance) in zip(held, hot, strict=True):
                    each[0] += chance * SLOT_S
                    self.queues[shard][router].remove(claim)


class Planner:
    """Chains of probes, each of which waits for the one before."""

    def __init__(self, design, shards, delay_s, chains):
        self.clock, self.random, self.numbers = Clock(), Random(1), itertools.count()
        self.design = design(self.clock, shards, delay_s, self._send)
        self.asked_at, self.replies, self.waits = {}, Counter(), []
        for chain in range(chains):
            self.clock.after(self.random.random(), self._ask, chain % shards)
        for shard in range(shards):
            self.clock.after(0, self._tick, shard)

    def _tick(self, shard):
        self.design.tick(shard)
        self.clock.after(TICK_S, self._tick, shard)

    def _ask(self, shard):
        random, number = self.random, next(self.numbers)
        picks = range(random.choice((1, 1, 1, 2, 2, 4, 8)))
        ids = {random.randrange(HOT if random.random() < HOT_CHANCE else ROUTERS) for _ in picks}
        self.asked_at[number] = self.clock.now
        self.design.ask(shard, number, tuple((ADDRESSES[each], 1 / len(ids)) for each in ids))

    def _send(self, shard, number, footprint, slot):
        waited_s = slot - self.asked_at.pop(number)
        if HOTTEST.isdisjoint(dict(footprint)):
            self.waits.append(waited_s)
        router = self.random.choice(footprint)[0]
        self.clock.after(slot - self.clock.now + REPLY_S, self._hear, shard, number, router)

    def _hear(self, shard, number, router):
        self.replies[router] += 1
        self.design.answer(shard, number, router)
        self._ask(shard)

    def measure(self, seconds):
        self.replies, self.waits, self.design.cpu_s = Counter(), [], 0.0
        self.clock.run(self.clock.now + seconds)
        probes, waits = self.replies.total(), statistics.quantiles(self.waits, n=100)
        hot = statistics.mean(self.replies[router] for router in HOTTEST) / seconds
        return (
            f"{probes / seconds:,.0f} | {hot:.1f} | {1000 * waits[49]:.0f} | {1000 * waits[98]:.0f}"
            f" | {1e6 * self.design.cpu_s / probes:.0f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=20)
    parser.add_argument("--delay-ms", type=float, default=25, help="one way, between processes")
    parser.add_argument("--chains", type=int, default=12_000)
    options = parser.parse_args()
    print("| design | probes/s | a hot router's | wait if cool, ms: median | 99% | CPU, µs |")
    for design in Service, Owners:
        planner = Planner(design, options.shards, options.delay_ms / 1000, options.chains)
        planner.measure(WARM_S)
        print(f"| {design.__name__.lower()} | {planner.measure(PHASE_S)} |")
        planner.design.fail()
        print(f"| with a takeover | {planner.measure(PHASE_S)} |", flush=True)


if __name__ == "__main__":
    main()
