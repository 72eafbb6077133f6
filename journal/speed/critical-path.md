# The planner's critical path

## The problem

Real rounds of `medium` took 535 to 612 s where their hottest router needed 100 to 250. The last few percent of the probes took minutes.

To see why, we gave every probe and sleep in the simulator a pointer to the one that woke its task, and followed those back from the round's end.
Rounds ran with the usual budgets, and *lifted*: routers at 5,000 a second, with the scale of heat kept. All figures are virtual time, one run each unless
a number of seeds is given. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents, on 4 shards. The calendar changed between some runs,
so compare only the figures of one row.

## What the chains were

| chain | seen | now |
|---|---|---|
| a view that meets no router traced its prefixes one at a time, each down 22 hops by timeouts | 160 s on `small` 3 | its window widens |
| every flow that ended before a silent last hop asked 6 or 16 more times, 1.5 s apart, and three flows did so in turn | 45 s | one flow asks for all, 1 s apart |
| a vantage that meets no router tried four flows in turn, and again after the shard's last block | 25 s | one flow, then two, and no more |
| a silence's proof took two turns of 2 s | 4.5 s, six times on one chain | the turns overlap: 2.5 s |
| a graft waited for all five waves at its first door | up to 50 s | for one flow; and three waves |
| a large block found one class after another, most of them copies | 6 trees for 2 classes | see [sorting](../paths/sorting-tests.md) |
| a walk waited for a proof that a block of lower rank had begun | 29 and 44 s in one queue | proofs go first |
| the first blocks' searches queued ahead of the other blocks' spanning | | probes are ranked by the steps that still follow |
| sorting waited for a tree's slowest walk | | for nine tenths of them |
| a warm round's trees waited for the last replay of any shard | 37 s, where 97% had come in 10 | for 98% of the flows and three quarters of the seeks |
| without `asn`, no tree began before the shard's slowest census | 60 to 75 s | origins are handed over when a tenth of the blocks are left |

## What it gave

These were measured in groups, and not one by one.

| change | network | before | after |
|---|---|---|---|
| the first five rows and the ranks | `small`, lifted, 7 rounds of 4 profiles | 39 to 213 s, median 55 | 37 to 79 s, median 47 |
| those and the new sorting | `small` 11 to 22, without the sample | 124 s, at worst 156; links 99.60%, paths 98.6% | 97 s, at worst 127; 99.58%, 98.2% |
| proofs first, nine tenths, a first batch of trials, growing waves across a silence | the same | 97 s | 96 s; 99.55%, 98.7% |
| origins in two batches | `mid` 6 without `asn` | 285 s, 898k probes | 222 s, 909k |

The third row gained nothing that twelve seeds of `small` can show. There the chain is now mostly queueing at routers that are still earning their rate.

With everything here, and the same day's changes to the search and the census, `medium` 7001 lifted went from 80 to 63 s. Lifted rounds outrun their prices, so their hot loads mean little.

## One question for each new link

On `medium` 7002 one hub gave 8,833 replies and the next router 3,954. Of those, 1,942 went to walks that had met a new interface and asked for the hop before it, and 2,064 to proofs.
The interface stayed new until that reply and its proof were through the hub's queue, so every walk that met it meanwhile joined the queue too. Now one walk in a shard asks, ahead of the queue, and the others wait.

| 7 shards, with the sample | round | probes | hot load | of that, spanning and proofs | links | paths |
|---|--:|--:|--:|--:|--:|--:|
| before | 271 s | 2.19M | 8,878 | 4,243 and 2,064 | 99.49% | 98.3% |
| after | 159 s | 2.05M | 4,036 | 961 and 827 | 99.31% | 97.6% |

The calendar and the search also changed between the two, and the second run had false silent hops. On `mid` 4, whose hubs queue little, the round went from 154 to 148 s.

## How much doubt a large block bears

The doubt that is worth a probe fell in proportion to a block's size, so the largest of `meridian` were traced almost in full. With every block of `small` given
one weight (60 agents, lifted, 8 seeds):

| weight | spanning probes | paths |
|--:|--:|--:|
| 5 | 16,400 | 98.5% |
| 50 | 21,800 | 98.7% |

The weight now stops at 8.

## Loops, and a faster start

A loop was followed back only once its tail was written, which waits for the whole base's search. It now starts when the tail's own search ends. `mid` 1 went from 137 to 129 s.
Starting 256 walks at once, with six more for each, took it from 127 to 147 s: they queue at routers that have not yet earned their rate.

Of that 137 s chain, about 105 s were spent in queues, at some 0.7 s a probe. A probe that must wait is booked 0.3 s ahead at least, whatever its rank, and unlikely probes of any rank pass it.

## Not done

- Without `asn`, `mid` spends 150k probes on spanning where it spends 60k with it.
- Behind a per-packet balancer with a silent branch, a proof's ends answer half the time and never waver. It then takes all ten turns, 22 s. Two of those in a row were the last 50 s of a 238 s round
  (`medium` 5 with 15,000 prefixes). Giving up sooner would also give up on tight routers, whose limit those turns teach the budget.
- Tails still wait for their block's whole division, and a search's waves each for their slowest flow.
