# A successor replays saved results

## Problem

A round never ended while its shard crashed faster than [one tree](../bugs/takeovers-on-a-tight-budget.md) or [one loop](../bugs/takeovers-in-a-silent-loop.md) took. Reusing saved
results had worked before, but without times they would also have answered the checks for outages.

## Design

For a successor's first 40 s, a saved result answers the same probe of the same step, once. Nobody can have waited out an outage by then. Proofs and checks always send.
The census gets results about a saved end only if they came 40 s after it.

The earlier prototype made every draw repeat. Here a flow that was drawn at random takes the number of one that the predecessor drew for the same step, pair and hop, so the planner is unchanged.
Saving unfinished trees was not tried: it is a new stored format, for steps that are still changing.

## Figures

Seconds of virtual time, one run each; "never" is over 1,200.

| network | no crash | every 30 s, before | after | every 20 s, before | after |
|---|--:|--:|--:|--:|--:|
| 120 prefixes | 160 | never | 279 | never | 871 |
| 12 prefixes at 10 replies a second | 345 to 393 | 973 | 537 | never | 791, and 713 on another seed |
| a loop through a silent router | 93 | never | 263 | never | 379 |

With answers alone and no census results for ended prefixes, the first two took 430 and 597 s at 30 s, and the rest never ended. Results after an end's 40 s ended the loop at 30 s.
The column for 20 s needed the silences of probes that wait for a late refusal, which a slip had left out.

## Not done

Proofs are not replayed: old repeats at one end and new ones at the other could prove a link across a route change. They were [later resumed](../bugs/successors-repeated-proofs.md) in another way.
With 600 vantages a search seldom draws the same pair again, so mostly the census and the walks gain. That was not measured.

## Tests

`tests/shard/test_replay.py`, `tests/shard/test_slow_rounds.py`.
