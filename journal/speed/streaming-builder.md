# A builder that does not hold the results

## The problem

The builder held every result, at about 200 bytes each. That is over 60 GB for 6M prefixes. It runs on a replica, and its time is part of each round.

## What was built

Results are sorted by prefix in slices of a million, which wait in a temporary file as LZ4 blocks. Each part of `hops.parquet` takes its range from every slice.
Repeated ids are found from runs of consecutive ones. Steps that read all replies or all spines work on pieces, in threads.

Building shard by shard would have spared that sort. But blocks move between shards, an earlier release may have divided the targets otherwise, and the index is in order of prefix. It was not tried.

On 11 saved small rounds, the index and the tables of links, interfaces and destinations came out the same byte for byte, but for two files that another change had given more fields.

## Measured

The input is the saved batches of real `meridian` rounds. The larger ones had 16 threads on idle cycles of a busy machine, so CPU seconds vary by a third between runs, and seconds by more. One run each.

| builder | results | seconds | CPU | on the main thread | peak, GB |
|---|--:|--:|--:|--:|--:|
| c015dd1, 2 threads | 14M | 35 | 30 | 4.8 | 2.7 |
| streaming, 2 threads | 14M | 38 | 37 | 3.7 | 1.7 |
| streaming | 110M | 236 | 508 | 63 | 11.3 |
| and addresses looked up by search, spines in pieces, delays beside the branches | 111M | 169 | 406 | 38 | 12.3 |
| the same again, with memory sampled | 111M | 250 | 533 | 48 | 12.1 |
| and without unused tables and columns; another round, unfinished | 57M | 63 | 209 | 17 | 7.3 |
| the same, and glibc hands back all blocks over 1 MB | 60M | 106 | 299 | 25 | 5.3 |

In its own round, on 16 cores, c015dd1 took about 140 s to build and publish those 111M. So streaming saves memory, and has not been shown to save time.

Of the 12.1 GB, at most 6.6 were in use. The rest had been freed, and stayed in glibc's 89 arenas.
Limiting the arenas at the start of a build did nothing, since Arrow's threads had made theirs. A run that limited them first did not finish on the overloaded machine.
The last row's setting works at any time, and is used from 150M results on. No build of that size has run.

## What is left

The index is still held whole: 24 bytes a reply, and 15M steps. Three times the memory in use would be 20 GB, or about 16 after the later savings, which were not measured at 111M.
A bound at any size needs the branches to be worked out by ranges of trees, and the index written in pieces.

The builder does not start before the seal. Sorting is a fifth of its CPU, and could be done while a round's tail runs.
