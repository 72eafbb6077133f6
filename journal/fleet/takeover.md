# What a shard's successor takes over

The old planner (last in the parent of e80d84d) saved three tables only to spare a successor work:
`stages`, `tallies` and `searches`. The new one saves none. A successor reads what the map needs
anyway, skips the prefixes that are in a finished tree, and spans the rest again. The builder
ignores the three tables in rounds that the first release saved.

All figures are from virtual time and `tiny` networks, one run each.

## Vantages that were away

At first a shard kept its last few hundred blocks in memory, and extended their trees at the end of
the round. That lost the paths of older blocks, and of every tree that a predecessor had written.

| option | verdict |
|---|---|
| a successor redoes every tree that lacks a vantage | not built: with 600 vantages, nearly every tree lacks one |
| keep only each tree's prefix and last hop, and trace it again from the absent vantages alone | chosen (`planner/absentees.py`); it serves the owner and a successor alike |

Path accuracy in %, with one of 8 agents away for the first 60% of the round:

| seed | extended in memory | traced again | with a shard crash at 65%: extended | traced again |
|---|--:|--:|--:|--:|
| 1 | 91.3 | 91.3 | 80.0 | 88.7 |
| 2 | 95.3 | 98.7 | 87.0 | 95.3 |
| 3 | 95.0 | 95.7 | 84.0 | 95.0 |

With the crash it costs 8 to 11% more probes, and without one nothing.

## Repeated work

On 600 prefixes, with a crash at 60% of the round:

| change | effect |
|---|---|
| none | 23% more probes. The keeper relays only other shards' news, so the successor never read its own links |
| follow the shard's own saved links and searches | 8% more probes; proofs fell from 1,766 to 117. But link recall fell from 99.6% to 93.4% |
| tie a last hop's interfaces again from `siblings` | no gain by itself |
| with that, note a looping tail's prefix only once its ways back are found | recall above 99% again. The successor had taken the prefix for done |

## Replaying a seed

Two runs of one seed differed by 2% in probes, and by up to 70% in time. The calendar's Bloom filter
hashed its accounts' addresses in memory. It now takes an account's bits from its first claim.

## Small buckets

At 10 replies a second with a burst of 5, a round of 120 prefixes took 790 s, nearly all of it in
pools that may leave 0.4 replies a second unforeseen.

| option | seconds | highest peak |
|---|--:|--:|
| as it was | 790 | 60% |
| evenly spaced probes get 80% of a router's rate, not 40% | 528 | 70% |
| 12 nats for every booking, not 18 | 411 | 70% |
| a reserve of at least 40% of the slot rate | 386 | 80% |
| fewer nats for the reserve alone, by the round's size (chosen: it leaves large rounds as they were) | 428 | 80% |

Twelve seeds then took 320 to 575 s, without an overrun.
