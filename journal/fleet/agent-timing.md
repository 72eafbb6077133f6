# Sending on another machine's clock

## Problem

A slot is a time on a shard's clock. Routers check no token, so a late probe can land in a
successor's slots, and a bunch of late ones empties a bucket of 10. Clocks are unsynchronised, and
an agent may be 200 ms from its shard.

## Reading the shard's clock

A Grant is stamped between its Ask and its arrival. Intersecting those intervals, widened by drift,
leaves a doubt of about one shortest round trip. At 200 ms, no send can be proved to lie inside a
slot of 30 ms, so the error has to go somewhere. These were weighed on paper:

| option | cost |
|---|---|
| send only when provably inside the slot | distant agents never send |
| count from the Ask, and report the doubt (until d4d37b0) | early by up to a round trip, which the ledger must allow for |
| aim at the middle, as NTP does (chosen) | off by half the asymmetry; at worst late by half a round trip |

Counting from the Ask came first, because an early probe is always inside its owner's authority. But
the ledger then paced every router for the furthest agent: one agent 200 ms away cut 50 slots a second
to 26. Now the shard stops booking 310 ms
before its authority ends, which costs nothing while tenures are renewed and keeps that guarantee.
What was given up is the proof of even spacing on very asymmetric routes. That is now assumed, like the
delay to the router, which is the larger term.

With counting from the Ask, and polling, distance cost time twice:
each step of a trace waited for two more round trips, and the ledger's
pace fell. A cold `small` round (seed 1, one shard, virtual time, an early planner, one run each):

| one-way delay | 0 | 20 ms | 100 ms | 200 ms |
|---|---|---|---|---|
| round | 66 s | 114 s | 207 s | 254 s |
| missed slots, overruns | 0 | 0 | 0 | 0 |

The lead was first to be a high quantile of round trips. That would starve the one distant agent in
a nearby fleet for good, so the largest doubt is a floor under it. The first exchange includes the
TLS handshake and overstates the doubt, so an agent that is unsure stays out for its first second.

## The fence

Checking the clock and then sending leaks a probe whenever the process stops in between. A test
stops it exactly there, with an audit hook inside `sendto`: the plain check leaks, and the fence
does not. The fence makes a timer for each send instead of keeping one. That costs 3.6 µs a probe,
and leaves nothing to repair after a fork.

## Wake-ups are the cost

Building and parsing a probe take 3.5 µs in a loop, but an agent at 100 probes a second spends about
400 µs on each. Its profile is flat, with `epoll` on top: a process that sleeps between probes runs
everything with cold caches. Reading replies only when awake anyway, with kernel timestamps, gained
less than the halving that the count of wake-ups suggested. Side by side on a busy machine:

| | share of a core |
|---|---|
| wake for each reply | 4.9%, 5.2% |
| read when awake (chosen) | 4.4%, 4.8% |

## What failed

An agent first changed rounds on a coordinator's word. A test with one stale coordinator showed it
dropping unsaved results in the middle of a failover. Now it keeps them until a shard of the other
round has answered.
