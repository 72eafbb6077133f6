# Workers on separate machines

## Questions

On one machine a full-size round is held by CPU: 14 shards, 600 agents and the emulator share its cores, and a probe costs about 400 µs in all.
More workers there only divide the same cores. So one machine cannot answer these:

1. Do twice the workers give 1.7 times the probes a second, with wide-area delay? And what holds a cold and a warm round once CPU does not?
2. What does a round lose when a worker's machine is destroyed, the leader loses power and a site is cut off?

The smallest fleet that answers them has three replicas, one machine for the emulator, two for agents, and one, two and four workers.
