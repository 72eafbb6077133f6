# A watched path was not the pair's trace, or lacked its end

## Who found it

An independent tester of the clients, a model.

## How it showed

Without any fault, behind balancers:

- With branches of two lengths and a silent router, up to 4 of 32 paths were a flow that broke off, and lacked the last hop.
- `watched` named a router in mid-path as the last hop, or a path went on with `?` after it: up to 14 of 48.
- A last hop that says No Route was missing.

## Cause

The builder took the flow with the most answers, and only its Time Exceeded replies. It told the end by comparing addresses with the prefix's last hop,
which fails at an unconfirmed alias. `watched` then chose a last hop again, among the replies of all flows.

## Fix

The trace is the pair's steady flow, which is the one that the planner sends for the watch list (`maps/own_results.py`). It is read to the target's reply,
a refusal, a loop's last hop or a long silence (`maps/watching.py`). Length, last hop and time are stored with it, and other flows' replies do not change it.
A flow that broke off or crossed a per-packet balancer is still pieced together with the pair's other replies, as are all in older maps.
Replies from before a route change counted there as measuring their hops, and no longer do. Still open: such a pair is not traced again, which would take more probes.

Tried and dropped: ending a loop at the distance of its tree's last hop, which named the router before it on longer branches. A loop that is entered by an interface
which its tree lacks cannot be told from one that comes back by another link. It shows one turn and `?`.

## Test

`tests/maps/test_watched_traces.py` compares each pair with the emulator's answers to its flow. All ten such cases failed before.

## Cost

No probes. A watched path no longer lists branches that other flows of the pair met.
