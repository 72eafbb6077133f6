# The simulator

## Problem

Planners must be tried in seconds, and faults replayed from a seed, on the code that really runs.

## Choice

A heap of callbacks drives the shards, the keeper and the agent's core, none of which has I/O or a
clock. Running the real processes on a virtual asyncio loop would cover more code, but would pay for
tasks, framing and packets on every probe and poll. It was not built.

A probe is one event, its send, since buckets need requests in order. Replies and timeouts wait in
the agent until its next poll, as they do in a real agent's socket. On a quiet network a call is a
plain function call.

## Measured

With a planner that only sweeps, a probe took 40 to 54 µs in all (`medium`, 5,000 probes a second).
The profile is flat. With an early real planner on `medium` and 4 shards, the time split as follows:

| planner, budget, aliases | event loop and glue | agent core and desk | routers |
|---|---|---|---|
| 51% | 21% | 20% | 8% |

Skipping idle polls would save a part of the second column, but would no longer run the real
exchange, so it was left.

## What it found

The first 500 seeds of `bench/simulated_faults.py` on that planner held 1,519 failovers. Every round
ended and no confirmed result was lost, but 5 seeds overran a router. In one, 11 alias probes to
unmerged interfaces of one router left within 12 ms. In three others the router was asked mostly by
probes that looked for balancer branches.

Seeds did not replay at first, because the planner iterates over sets of addresses, whose order
follows Python's hash seed. The runner now fixes that too.
