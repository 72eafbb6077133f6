# Which inferred steps are worth a check

## The problem

In a full-size round, checks of inferred steps took 13.6M probes and drew 35,900 replies from each of the 20 hottest core routers, more than any other step.
Small networks hide that. A step was checked if some 47 vantages passed it, at any price, and `bench.anatomy hubs` has only 80: there checks drew 41 of the hottest router's 6,023 replies.

So spanning, grafts and checks ran alone, on an eighth of one shard's origins of `meridian` 1 with all 600 vantages, after 175 other origins (`python -m bench.spanning`).
Proofs, searches and the calendar were left out, identities were true, and routers had fixed loads. Figures are scaled to the whole round, one run each, on the seed that they were tuned on.
Checks then came to 14.7M probes and 22,400 replies at each hub, close to the real round.

## What checks find

Each inferred step was set against the truth before any check. The last column is the share of all paths that the wrong ones spoil.

| step | in a round | wrong | paths, % |
|---|--:|--:|--:|
| after a gateway | 9.8M | 0.04% | 0.02 |
| between two replies, for under 4 vantages | 20.8M | 0.04% | 0.07 |
| the same, for more | 1.0M | 0.2% | 0.05 |
| guessed, for under 4 vantages | 8.1M | 0.75% | 0.30 |
| guessed, for more | 0.3M | 2% | 0.20 |

The old rule took a step's doubt from how often other trees leave its router that way. At a hub that is always low, but the walk had already allowed for it.
A step between two replies was wrong 0.09% of the time even where that doubt was over a quarter. Nor did the rule count a tree's prefixes.

## The rule

A step is checked if its doubt, times the paths through it, is worth the next router's price. The doubt starts at 2% for a guess, 0.2% between replies and a half after a gateway.
From there it follows the checks at that router, so they die out where they hold, and go on where they put steps right. That replaced the second hop's own check in every tree, and each tree's quota of further checks.

| | probes for checks | their replies at a hub | right reference paths: of classes, of tails |
|---|--:|--:|--:|
| before | 14.7M | 22,400 | 99.70%, 99.62% |
| no checks | 0.2M | 14 | 99.15%, 99.28% |
| **the rule** | 4.2M | 4,900 | 99.41%, 99.65% |

The counts at routers began empty, and had 132 trees where a shard has 900.

Those runs used an earlier form of the benchmark, and priced checks by the hottest router alone. As it stands, on `--seed 7`, which nothing was tuned on, checks take 3.1M probes and 5,300 replies at a hub, and spanning 16.1M and 19,900.
98.96% of the reference paths are right. The old rule was not run on that seed. A real round of 400,000 prefixes sent 0.38M checks among 23M probes.
**Only 96.6% of its paths were right.** It still priced walks by [the credit](router-credit.md), which costs 0.7 points here, and no large round has run since. If that was not the cause, raise `PREFIX_WORTH` first.

A tree counts for 16 prefixes at least. Without that, a drawn network with origins of four had a wrong step in one run of ten.

## Tried

| option | spanning and checks: probes; replies at a hub | paths of classes | verdict |
|---|--:|--:|---|
| the rule | 19.3M; 21,900 | 99.41% | |
| walks bear three times the doubt | 17.0M; 21,300 | 98.74% | checks take back what hubs gain |
| a fifth of the doubt between two replies | 17.9M; 19,500 | 99.14% | too dear for 3% of a round's probes |
| the price by the round's own heat | | | a drawn network's wrong step stood, since a small round has a hottest router too |

Checking a step into a hub at the next router was not built. Few such checks are left, and in the core the next router is mostly a hub as well.

## Grafts

They took 8.9M probes in that full-size round, on an independent network. On `meridian` they take about 1M, and under 600 replies at a hub.
That stayed so with no balancer known, and with addresses that do not tell where the origin begins. Their cost follows last hops times ways in: in origins that host 25 vantages each, a tail took 98 probes.
The cause on the other network was not found, and nothing was changed.
