# A tree does not wait for its slowest vantage

## The problem

These are from two shards of a real round of 400,000 prefixes and 600 agents: the median seconds after a tree's first probe.

| trees that began | 2% of the walks had ended | 90% | 99% | all | the search then took |
|---|--:|--:|--:|--:|--:|
| in the first two minutes (331) | 190 | 261 | 384 | 862 | 16 |
| after twelve minutes (74) | 6 | 19 | 20 | 31 | 6 |

A few vantages' probes stood in slow queues for minutes. One was the last in 179 of 550 trees. Searches, tails and later classes waited for it, and the origin kept its place among the 166 that a shard works on, so further origins waited too.
And a tree's first walk, which all others wait for, sometimes stood 200 s at one hop.

The cause of those queues is the budget's. But real fleets always have a vantage behind a tight router.

## Options

| option | why, or why not |
|---|---|
| give the walk up, and trace the class again for that vantage as for one that was away | a whole path, a search and a sample of prefixes for each class, from the vantage that can least afford them |
| search at once, and write when all have come | tails and later classes wait for the written tree |
| **write without the last few, and add their rows** | a written step stands, so rows can be added. The tree stays in memory meanwhile |

When under 4% of the walks are left, they get 5 s more. So a fleet of 25 or fewer always waits: there each vantage is compared with each class. A late vantage is not, like most of a large fleet.
Late walks leave the shard's window, and their origin makes room for the next. Up to twice the usual number of origins may linger so, which can triple the trees' memory.

If no walk of a tree ends for 15 s, one more begins. Checks of uplinks go to the same slow routers, so a large fleet waits 20 s for those at most.
Searches, grafts and reply sources still wait for whichever vantage they drew.

## Figures

With two of 60 vantages delayed by 100 s in every tree, a round of 300 prefixes took 165 s of virtual time and passed every gate. No large round was run with this change alone.
