# Behind a per-packet balancer, the census sent 200 probes a prefix

## How it showed

In a round of 400,000 prefixes, an origin behind a core router with branches of two lengths took 241 probes a prefix. A drawn one with 1,000 prefixes took 939 s.

## Cause

- The last hop answered at two distances, with the router before it in between. That counted as a path that goes on, so no prefix could rest on the others' silences.
- Three misses at the last hop made one trace take it for a rare branch's, worth 272 more probes. With even branches that is plain luck.
- Those misses also counted as loss, so the whole shard repeated its long looks.
- A block left only one vantage to another, and only within its first 64 ends.

## Fix

A router that comes again as the last hop has not been passed. Whether it lies on a rare branch is measured once, with 24 probes. Misses in such a view are no loss.
A large block leaves up to three vantages within its first quarter, and those that have often left are picked last.

Drawn, in virtual time: 193 to 42 probes a prefix and 647 to 308 s, with 500 prefixes. With 120 dark ones, 200 or more to 55.
A router that hardly any probe meets now gets 216 silences in place of 144, since 144 missed a sixteenth's branch in one drawn round of 240 prefixes.

## Test

`test_cohorts.py`: `test_prefixes_behind_a_per_packet_balancer_share_what_it_costs`.

## A first version

It also measured routers that only lose probes. One behind lossy links then passed for often met, got few silences, and was a false last hop in `test_weather.py`. Only a view that has seen two ways is measured.

## It spared too much at first

A router that is met often also lost the repeats of its long look. But one on the longer of two even branches is met often too, and past it only that branch reaches a last hop behind silent routers.
So those repeats are spared only where many paths have ended at the router and none has passed it. Of 4,800 drawn dark ends behind uneven branches:

| | wrong | probes |
|---|--:|--:|
| before the fix above | 1 | 2.44M |
| with it | 15 | 1.54M |
| with the long look's repeats back | 1 | 1.76M |
