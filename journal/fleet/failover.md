# Taking over a shard quickly, and without repeating its work

## Problem

After a coordinator was killed or frozen, probing was back at 90% of its rate in a median of 13 s,
against a goal of 10 s at most. A shard's crash every 30 s cost a simulated `medium` round 6.4% and
6.5% more probes (seeds 2 and 3), against a goal of 2%.

## Where the time went

The guess was 5 s for the term and the start, and 8 s for the ramps. That was wrong twice.

The benchmark struck wherever the rate was above half its highest, mostly on the long way down, and so
waited for rates that would not have come without the fault either. It now runs a round without faults first.
A first version also struck on the way up, which was too kind, and was stopped after five tries (5.3 to 7.9 s).

In the simulator, where computing is free, the ramps took under 3 s. Real successors on `medium` showed the rest:

| seconds after the fault | |
|---|---|
| 4.0 to 4.6 | the process starts |
| 4.6 to 5.6 | it has read its log |
| 5.9 to 7.4 | it has met the agents, has the keeper's identities, and has rebuilt its trees |
| 7.0 to 8.4 | the first probes: tasks run in order, so every tree planned before any probed |
| 9.3 to 11 | the ramps are over |

## Options

| option | outcome |
|---|---|
| **Claim after 2 s of silence, grant after the term** | Chosen. It hides the first three rows behind the term. |
| **Trees set out over 1.5 s** | Chosen. The ramps climb while the rest plan. |
| **Deal a failed replica's workers out** | Chosen. All had gone to the same replica, so the next fault took three shards of four. |
| An understudy that reads the log without claiming | Not built. It costs no false takeover, but hides only the second row. |
| Start at the predecessor's rates | Not built. A successor's contexts are empty, so its first probes surprise most. The ramps are unchanged; pools only keep their true counts of trials. |

Four tries on seed 2 took 7.1, 9.5, 11.0 and 17.8 s just before the first two changes, and 6.1, 7.6, 6.8 and 7.6 s
after. [The figures](../testing/figures-of-the-parts.md#faults-on-separate-machines) are from another seed.

An early claim had been turned down, because a stall of 2 s then costs a takeover. Three things answer that: takeovers
are cheaper, a watcher that was itself cut off waits the whole term, and a holder asks for more patience while it is
new or its renewals are slow. It has not been tried at `meridian`.

Two traps. If authority began at a fixed time after the claim, an embedded store that forgot the claim would let the
old holder renew beside it; so authority needs a renewal asked for after the term. And the keeper freed a shard's parts
when that shard next reported, which a successor now does while its predecessor may still use them; so leases go by epoch.

## What a successor repeated

Extra probes by pool, in percent of the round, on four simulated networks of 25,000 prefixes with a shard's crash
every 30 s. The first column has three of them. Rounds differ by about half a point by chance.

| | before | with tallies | and counters |
|---|--:|--:|--:|
| searches for branches and pairs, and walks back | 3.3 | -0.1 | -0.1 |
| sorting prefixes into trees | 0.8 | 0.7 | 0.5 |
| reading routers' counters | 0.4 | 0.7 | 0.0 |
| last hops | 0.3 | 0.4 | 0.4 |
| all | 4.6 | 1.7 | 0.8 |

It was mostly not the traces under way, but forgotten evidence: which stretches had their flows, which interfaces
another shard explores, which vantages had been asked. Saved `hops` do not say why a probe was sent, so little of that
can be rebuilt from them. **Tallies** are counters that note their changed keys, and each batch carries those. They make
the batches of a `small` round 30% larger. Comparing snapshots was not built: it would copy millions of entries at `meridian`.

- Saved readings of counters are on another clock. The successor assumes a usual outage, reads the 16 that would first
  show a longer one, and reads all again only if those fail.
- The repeats had been hiding losses. With them gone, link recall fell to 99.1% in two of four rounds. A successor had
  judged its searches dry by its own age, and counted flows that never left. With both mended, `medium` had 99.56% with
  crashes and 99.58% without.
- Tallies dropped a first value of zero, so links that vantage 0 had confirmed were never doubted.
- Telling a successor of related sites let one without a tree be sorted again, in an endless loop. That stopped the
  `medium` run of seed 2 with single crashes.

## Two shards at once

Losing two shards and the keeper every 30 s still cost simulated `medium` rounds 6.7% and 8.6%. On seven networks of 25,000 prefixes it cost 5.6%.
Two changes took that to 2.2% (686c17c). Only the first was kept.

| change | extra probes of that kind, in percent of the round |
|---|--:|
| **The census is answered from saved results** | 0.4 to -0.2 |
| A successor takes up only the searches for branches that were under way | 2.3 to 0.7 |

The census uses one flow for each prefix. So `hops` now keeps both hop limits of a reply, and a successor's first probe at each hop is answered
from there. Only the first: a link's confirmation must be a fresh probe, or a route change could lie between its ends.

A tree counts as explored only when its last flow has left a hot router's queue. Until then a successor explores it again: from a new sample of vantages,
and under keys that have changed as identities merged. The second change marked a tree when its search began. In the simulator that cost 0.04 points of recall.

Real `medium` rounds with a fault every 30 s still cost 0.7 to 12.6% more probes in six pairs, and two missed the gate: seeds 12003 and 12004 had 98.94% and 98.72% of their
links, against 99.46% and 99.42% without faults. I blamed the second change and took it out (7e964f7). That was wrong: see [below](#a-keeper-that-never-caught-up).
Without it, five pairs cost 2.6 to 7.0%.

Spot checks and second sortings that were waiting are not taken up either. On nine other networks the crashes made sorting send 1.5 points fewer probes, paths fell from 97.1 to 96.6%,
and untrue silences rose from 10 to 24 in 10,000.

Killing or pausing a quarter of the agents every 30 s costs under 1%. The simulator still starts a successor at the end of the term, ready at once.

## A keeper that never caught up

Nearly all the links that those two rounds missed were pairs at routers that answer from their egress. One real round for each cell, with the same seeded faults:

| link recall, % | 12003 | 12004 |
|---|--:|--:|
| 13fdc06, before any of this | 99.05 | 98.75 |
| 7e964f7 | 98.66 | 98.69 |
| a successor forgets what searches for pairs have spent | 98.86 | 98.68 |
| searches are judged dry over 25 s, not 5 | 98.86 | 98.88 |
| both | 98.83 | 98.70 |
| no [brackets](../paths/brackets.md) | 99.10 | 98.84 |
| a new keeper drops its predecessor's ties once it has weighed the evidence | 98.84, 98.88 | 98.68 |
| **a new keeper weighs the evidence** (fb8e2b9; on a faster machine, so with 8 faults for 10) | 99.19 | 99.01 |

Both seeds lose processes early, 12004 its keeper three times. In the simulator, three crashes of the keeper alone took eight networks from 99.42% to 99.06%. A new keeper took the
next part of the saved evidence only if it was settled at the start of a tick, and while shards probe, news comes between any two ticks. So it worked without the old evidence
until the round went quiet, and the seventh row changed nothing. It now looks after resolving.

That wins back a third: 99.18% on those eight, and such rounds take 163 s against 143. The rest lay in the saved identities.

## A keeper without its predecessor's guesses

A new keeper took each saved identity as a vote, as a warm round does. But identities from a round's first minute are generous guesses, and with a vote they were never undone.
A false merge also makes a pair look known, so its search is skipped. Six simulated networks of 25,000 prefixes (seeds 13001 to 13006) lost their keeper at 14, 29 and 44 s:

| | seconds | more probes | link recall, % | paths, % |
|---|--:|--:|--:|--:|
| no crash | 110 | | 99.47 | 97.2 |
| saved identities vote (b5b92ce) | 121 | 1.6% | 99.38 | 96.5 |
| they vote until the evidence is weighed | 124 | 3.0% | 99.46 | 97.1 |
| the same, and searches wait for the keeper | 111 | 2.1% | 99.46 | 97.3 |
| they only serve, while the evidence is resolved afresh | 121 | 4.0% | 99.53 | 97.2 |
| **the same, catching up without a pause, and searches wait** | 109 | 1.3% | 99.53 | 97.5 |

Right identities cost more probes than wrong ones, which had hidden what the keeper's absence costs: for five seconds each shard explores what the others do, under keys that are about to merge.
So searches and sortings wait, for at most 10 s. Stopping all probing was not built, since the rest does not need the keeper.

The last row has a price. New addresses get no identity while the keeper catches up, and that took 32 s of CPU on a finished `meridian` round's evidence, in steps of at most 1 s.
Early in a round, when new addresses matter most, there is little to weigh. Neither has been tried in a running `meridian` round. The third row's code was never committed.

## Saving the work that waits

Ten such networks lost two shards and the keeper every 30 s. One run each, and the mean moves by about half a point by chance.

| | more probes | link recall, % | paths, % |
|---|--:|--:|--:|
| no crash | | 99.49 | 97.2 |
| b5b92ce (nine of them) | 3.7% | 99.50 | 96.4 |
| the new keeper, and each tree's unfinished searches are a tally | 1.6% | 99.53 | 96.6 |
| **and the five below** | 0.2% | 99.47 | 96.9 |
| and second sortings that were waiting are a tally (nine; against -0.3% without). Not kept | 1.0% | 99.48 | 96.8 |

Counting probes by the task that asked for them showed that a successor did things that no other owner does. It forgot who had been asked at a whole router if one flow there was under way.
It searched at every interface short of flows, checked again every link that had ever failed its check, learned grafts' gates anew, and took hot routers for cooler than they were.

Real `medium` rounds did not follow: 3.8 to 7.3% on four seeds, on a slow machine that gave them 8 to 16 takeovers each. I guessed that more trees were spanned, and a count of their states showed too few for that.

| cause | fix | real pairs after it |
|---|---|---|
| A successor planned while other shards' news was still arriving, so its paths were cut short. The smaller simulated networks have little news | Its trees wait for the news, which it asks for without a pause. It is no longer sent its own | 2.3 to 4.5% on those four |
| A tree has up to 32 traces under way, and reviews wait long at hot routers. All were begun again | Traces go on along their saved flows. Unsettled doubts are a tally. A loose end is retraced once in a round | 2.2% and 0.7% on two of them |

Six fresh seeds then had [-1.5 to 1.0%](../testing/figures-of-the-parts.md#faults-on-separate-machines). That is a balance, and not a takeover without loss: about 0.8% is probes that were not saved or not yet tallied,
0.2% is counters read again, and dropped checks and sortings give back about 1%.
