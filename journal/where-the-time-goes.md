# Where a full-size round's time goes

## Question

Every `meridian` round so far shared 16 to 32 cores with other work, so each mixed two causes: too little CPU, and waiting.
The fleet wants over 1,500 core-minutes, and on one machine the agents, the emulator and the shards take cores from each other.

With a core for every shard and for the keeper, how long does a cold round of 66c9476b take, and what holds it in each phase?

The smallest fleet that answers that has three replicas, three workers, an emulator and two machines for 600 agents, with 8 cores each.
