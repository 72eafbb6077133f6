# Where a tight router lies

## Problem

A listed router of a few replies a second was overrun by the first probes to reach it, and for the whole round if its replies never arrived. Once heard, it slowed every probe:
at so small a bucket, the effective bandwidth of a chance of 0.1% is two thirds of a slot, and pools never forget such a router.

## With a place

The inventory gives `toward`, and may give `after`. One flow for each vantage and origin finds the router, and other probes wait for that. No router is overrun in `tests/budget/test_places.py`:
six shapes, with and without `after`.

| tried | result, in virtual time |
|---|---|
| a chance near the router that falls with the square of the misses | 2,245 s for 161 replies at 1 a second, since any chance costs most of a slot. Paying in full for 8 flows and then nothing: 995 s |
| counting those flows across origins only | overran a router behind ways of two lengths. A hop at which it has turned up toward any origin now always pays |
| taking the silence after the last reply for an unheard router | overran one that was a balancer's other branch |

`after` alone is refused. Every doubtful probe of the job would have to pay until its flow had shown the hop before. Placing a router by the last map was not built.

## Without one

Pools now leave a frail router out where a vantage and hop have 16 results without it. A reply pays only what its booking had not.

| a router of 2 a second, 80 prefixes | before | small chances left out | and no second payment | and any chance short of it left out |
|---|--:|--:|--:|--:|
| in mid-path | 1,138 s | 415 to 839 s | 408 to 827 s | 598 to 846 s |
| as their last hop | 2,029 s | 1,919 to 1,968 s | 1,773 to 1,905 s | 1,580 to 1,595 s |

A router of 1 a second that refuses 50 origins dropped the same 0 to 7 replies on 12 seeds, before and after. Exempting such probes from the narrow pools' slowdown too gained nothing.
