# Three times the job

## Questions

A `meridian` round takes 830 core-minutes, 33 GB in shards and 20 GB of disk. One machine of 32 cores has no room for three times that.

1. Do 1,000 agents map 6M prefixes within three hours, with no process over 16 GB? What is the next limit?
2. What holds a whole cold and warm `meridian` round once CPU does not, and how much longer is one in which machines fail?

The keeper books about 130,000 probes a second. The smallest fleet that reaches that has three replicas, an emulator, four machines for agents and six workers.
