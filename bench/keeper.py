"""The calendar's CPU time for each probe, at full size and with a backlog.

    python -m bench.keeper [--rate 200000] [--waiting 500000] [--run 20]

Half of the probes come in runs of like ones, as a census sends them, and the rest one by one.
Time is virtual, and CPU time is real.
"""

import argparse
import math
import time
from collections import defaultdict

import numpy as np

from hopfleet.budget.calendar import Calendar
from hopfleet.core.bookings import ANSWER, Booking
from hopfleet.core.job import Budget, Job, Router

ROUTERS, HUBS, VANTAGES, ORIGINS, LIKES, HOPS, SHARDS = 80_000, 100, 600, 12_000, 100_000, 20, 10
TICK_S, REPLY_S, WARM_S, TIMED_S = 0.02, 0.3, 10, 5
# As in budget/_wire.h.
GUESS = np.dtype([("address", "u8", 2), ("chance", "f8")])
WISH = np.dtype(
    [
        ("id", "i8"),
        *((name, "f8") for name in ("rank", "hold_s", "delay_s")),
        ("vantage", "i4"),
        *((name, "u1") for name in ("hop_limit", "flags", "joined", "named")),
        ("streams", "u8", 6),
        ("guess", GUESS),
    ]
)
SLOT = np.dtype([("id", "i8"), ("at", "f8")])


def wishes(random, routers, first_id, run=1):
    """An id ends with the router that will answer."""
    count = len(routers)
    drawn = np.zeros(count, WISH)
    like, step = random.integers(LIKES, size=count), random.integers(3, size=count)
    drawn["vantage"] = vantage = random.integers(VANTAGES, size=count)
    drawn["hop_limit"] = hop = random.integers(1, HOPS, count)
    keys = like, routers * 3 + step, like % ORIGINS, vantage * HOPS + hop, step * HOPS + hop, step
    drawn["streams"] = np.column_stack(keys) * 6 + np.arange(6)
    drawn["joined"], drawn["named"], drawn["delay_s"] = 6, 1, random.uniform(0, 0.15, count)
    drawn["guess"]["address"][:, 1] = routers + 1
    drawn["guess"]["chance"] = random.choice([0.98, 0.6], count)
    drawn = np.repeat(drawn, run)
    is_right = random.random(len(drawn)) < drawn["guess"]["chance"]
    answering = np.where(
        is_right, np.repeat(routers, run), random.integers(ROUTERS, size=len(drawn))
    )
    drawn["id"] = answering << 40 | first_id + np.arange(len(drawn))
    return drawn


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=200_000, help="probes a second")
    parser.add_argument("--waiting", type=int, default=500_000, help="at the hubs")
    parser.add_argument("--run", type=int, default=20)
    options, random = parser.parse_args(), np.random.default_rng(1)
    addresses = [np.array([0, n + 1], "u8").tobytes() for n in range(ROUTERS)]
    packed = np.frombuffer(b"".join(addresses), "V16")
    inventory = tuple(Router(address.hex(), (address,), Budget()) for address in addresses)
    calendar = Calendar(Job(range(2_000_000), (), inventory), 1, 0.0)
    calendar.credit(dict.fromkeys(addresses, 300))
    due, ids, cpu_s, booked = defaultdict(list), [0] * SHARDS, 0.0, 0
    for tick in range(round((WARM_S + TIMED_S) / TICK_S)):
        is_timed = tick * TICK_S >= WARM_S
        rate = options.rate * min(tick * TICK_S / WARM_S / 0.7, 1) ** 3
        half = round(rate * TICK_S / SHARDS / 2)
        backlog = 0 if is_timed else round(options.waiting * TICK_S / WARM_S / SHARDS * 1.15)
        for shard in range(SHARDS):
            claims = b""
            loads = (ROUTERS, half, 1), (ROUTERS, half // options.run, options.run)
            for among, count, run in *loads, (HUBS, backlog, 1):
                routers = random.integers(among, size=count)
                claims += wishes(random, routers, ids[shard], run).tobytes()
                ids[shard] += count * run
            answers = b"".join(due.pop((shard, tick), ()))
            booking = Booking(shard, 1, 1, tick, TICK_S, 2 * TICK_S, claims, answers)
            began = time.thread_time()
            slots = calendar.book(booking, (tick + shard / SHARDS) * TICK_S, math.inf)
            cpu_s += is_timed * (time.thread_time() - began)
            slots = np.frombuffer(slots.packed, SLOT)
            booked += is_timed * len(slots)
            answers = np.zeros(len(slots), ANSWER)
            answers["id"], answers["is_answered"] = slots["id"], True
            answers["responder"] = packed[slots["id"] >> 40]
            due[shard, tick + round(REPLY_S / TICK_S)].append(answers.tobytes())
    print(
        f"{booked / TIMED_S:,.0f} probes a second at {1e6 * cpu_s / booked:.1f} µs each, with "
        f"{sum(each.waiting for each in calendar.queues):,} waiting"
    )


if __name__ == "__main__":
    main()
