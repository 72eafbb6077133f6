# Three times the job

## Questions

A `meridian` round takes 830 core-minutes, 33 GB in shards and 20 GB of disk. One machine of 32 cores has no room for three times that.

1. Do 1,000 agents map 6M prefixes within three hours, with no process over 16 GB? What is the next limit?
2. What holds a whole cold and warm `meridian` round once CPU does not, and how much longer is one in which machines fail?

The keeper books about 130,000 probes a second. The smallest fleet that reaches that has three replicas, an emulator, four machines for agents and six workers.

## What ran

One round of 1,000 agents and 6M prefixes (seed 400601) ran at 8ddf2881, on 14 machines with 112 cores, 60 ms apart. **It did not end, and has no audit.**
Its machines were taken away after an hour, before anything was copied from them. These figures are from `status` and the emulator's counters while it ran.

| | |
|---|---|
| probes a second, first 16 minutes | 90,000 to 118,000 |
| afterwards, with hubs at their share | about 30,000 |
| after 30 minutes | 121M probes, 32% of the work, 4.5M last hops |
| a shard's memory | about 2.4 GB, at most 3.2 |
| routers overrun | 3, by 7, 37 and 1 replies |

The machines lost up to 59% of their CPU time to other tenants, so late agents may have caused the overruns. So may hubs that ran in pieces. We could not tell which.

## Answers

1. Not shown. The next limit is the hubs' budget, and no longer CPU or memory: more workers would not have helped after the first quarter of an hour.
2. Not run.

The step that should have come first, from 2M to 6M prefixes on one machine, was skipped for want of memory.

## What the lab needs at 6M

`continent` with `prefixes=6000000`, seed 7, one run each on a busy machine:

| | CPU seconds | GB |
|---|--:|--:|
| making the network and its inputs, which are 590 MB on disk | 34 | 1.0 |
| reading the job, and building a map without results | 16 | 2.2 |
| auditing that map, with all of the network's truth | 76 | 1.5 |

One emulator process answered 20,000 probes a second with 0.7 cores. The audit of a map with results was not run. By scaling, a replica needs some 25 GB of disk for one round.
