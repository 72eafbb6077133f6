# What a replica's disk must hold

## Problem

A full-size map took 4.6 GB, and a round's batches 3.5. With 28 maps, the one being built and the builder's copy of the batches, that is 140 GB.

## Options

| option | |
|---|---|
| Delete the batches once the map is published | They are gone before the next round's come, so the peak is the same. Not built |
| Pack them better | They take about 35 bytes a result. We guess that a quarter could go, for a new format. Not built |
| `keep_hops = 4` for all | Small fleets would lose results to save megabytes |
| Prune when a disk runs short | What is kept would depend on the fullest replica, and on whatever else fills it |
| Keep the last 500 million results | About 105 GB at full size, by arithmetic. Built in 2d8d47da, and removed |
| Keep all hops of the `keep_maps` maps (chosen) | 140 GB, or 21 GB with `keep_maps = 2` |

Results cannot be measured again, and the manual promises them. A default that deletes them saves a quarter, and needed code only to spare earlier releases' maps. So pruning stays the operator's choice.

The other two thirds of a map answer its questions. Only a lower `keep_maps` saves those.
