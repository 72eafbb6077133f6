# A core for every shard, and a warm round while machines fail

## Questions

A cold `meridian` round on 20 cores of one machine (seed 930301, 11 tracing shards) sent 98M probes in 66 minutes. Only the shards' CPU bound it. The hottest router gave 85,000 replies, and the shards held 37 GB.
That leaves two questions that only more machines can answer:

1. With a core each for about 24 to 30 shards, does the cold round's time fall until routers' budgets or the keeper bind? What binds then?
2. Does the following warm round keep every gate, and lose no receipt, while machines fail at its peak? A worker is destroyed and replaced, the keeper's machine and the leader lose power, and a third of the agents are cut off for five minutes.
   How long does probing stop at each? No warm round of this code has run at this size, so what does it send, and what holds it?

The smallest fleet that answers them has 13 machines. Five workers hold 27 shards and both keepers, and four can hold them when one is lost. There are three replicas, and three machines for agents, so that a third can be cut off.
The emulator gets two, since [one fell behind](where-the-time-goes.md).
