# From the last probe to the map

## Problem

The aim is 30 s. The first `meridian` round that [finished](../testing/separate-machines.md#meridian-with-the-calendar) took 122 s from its seal to its map, on replicas
30 to 60 ms apart. Its batches, 88,050 with 51.4M results, were the input of what follows, as were those that it had saved by earlier times. The machines had 8 cores, and differed in speed.

Synthetic findings had hidden much. The real round has 10M crossings and 13.6M onward steps, most of them saved in its last third, and the steps that handle those ran on one core.

## What was changed

Each figure is for that step alone, and most are from one run.

| step | before | remedy | after |
|---|--:|---|--:|
| copying to a majority on one machine | 11 to 17 s after the build | the files that are finished first go ahead as a draft, and the map links to them | 5 to 7 s |
| the same, with 34M results | 8 to 9 s | | 2 to 3 s |
| a large file across sites | a round trip for each 2 MiB | six chunks under way; the receiver writes in order and refuses to leave a hole | not timed alone |
| delivery to `--out` | 1.7 to 2.6 s | files in parallel | 0.7 to 1.2 s |
| choosing results | 2.1 s for 10M | threads sort slices by prefix, and nothing joins whole columns | 2.0 s for 18M |
| joining the parts' replies, judging links and joining spines, with 34M | 5.9 s | joined in threads, and addresses numbered while the parts are written | 2.7 s |
| steps and mending | 12.2 s | `search` and `in_order` use threads on large arrays. The second figure is from another machine, and had `counted` use `in_order` too | 3.5 s |
| spines | 6.4 s | the same | 3.6 s |
| lending faces, on a test of 4,000 routers and 600 vantages | 4.8 s | two matrix products | 0.4 s |

From the seal to a majority of three replicas on one machine, with that round's batches, alternately:

| | seconds | builder's memory |
|---|--:|--:|
| 2d5d062 | 95, 84, 93 | 10.4 to 10.7 GB |
| dcc9b5f, which also has more steps for branches | 73, 69, 69 | 9.4 to 9.6 GB |

The draft is an ordinary bundle, so it is hashed and synced early too. No promise rests on it: the map's own digest is checked after the linking, and a draft that fails its check is ignored.

## What failed

| tried | result |
|---|---|
| reading and checking records in the decoding threads | 11.2 s in place of 5.8. Each read and CRC gives up the GIL, and the threads queued for it. Now one thread does all that is done for each batch |
| keeping freed memory, by malloc's and mimalloc's settings | 34 to 39 s against 34 and 38. A sixth of the CPU is the kernel clearing fresh pages, so I had expected more |
| one heap for Arrow and numpy | 70 and 73 s |
| chunks written in any order, and a resumed transfer going back six | not kept: on a slow link it could fail before it had regained them, for good |
| decoding while the round runs | not built: it saves at most 8 s, and holds 3 GB in a process that a failover loses |

## What is left

Of a build of 57 s, 26 s are decoding, sorting and writing the results, which more cores would shorten. About 25 s are on one core, in a dozen steps of 1 to 4 s.
So 30 s is out of reach on any machine until those steps work on ranges of trees. No run on 32 cores was timed.

## On one 32-core machine

A round of 44M results took 58 s to build and 7.5 s more to publish, while other work had a third of the cores. Built again, it needed 133 CPU seconds, of which 22 were the main thread's:

| on the main thread | seconds | remedy | after |
|---|--:|---|--:|
| steps | 5.4 | ranges of trees in the pool, with the same result | 0.0 |
| in a warm round, inheriting the links taken | 4.1 | the same | 0.2 |
| nodes | 3.0 | | |
| the estimate | 2.6 | | |
| in a warm round, inheriting views | 2 | | |

At `medium` the builder takes 8 CPU seconds. At `meridian` 5 s pass between the fleet's start and its shards being ready, of which 3.4 load the job.

## Reading that map

| question | measured | aim |
|---|--:|--:|
| `path` from a cold process, ten times | 0.7 to 1.1 s | 1 s |
| `crossing` of the three busiest listed routers | 10 to 11 s; the profile is flat | 5 s |
| a path in a running process: median, 99th percentile | 5, 9 ms | |
| the same through the API, with replicas 30 to 60 ms apart | 63, 173 ms | 20 ms |

Each request reads the latest version's number from etcd, which takes a round trip to a majority. That is the price of never serving an older map.

## Work that grew with the square of the job

A round of 97M results had taken 6 minutes and 1,147 CPU seconds to publish, and one of 13M took 17 s on 20 cores, though only 33 s on two.
For each part of the results, the verifier gave `np.isin` the ends of all prefixes. numpy 2.4 puts those through a hash table, partly with the GIL held. So the cost was parts times prefixes, and threads queued for it.

| change | 16M real results, 400,000 prefixes, two cores; CPU seconds, one run each |
|---|--:|
| before | 67 |
| the verifier searches sorted ends | 60, 59 |
| `arrays.among` sifts by a hash before it searches; only flows that met an address at two hops are sorted by time | 52 |

Every file but the manifest stayed the same, byte for byte. Five copies of that round side by side (81M results, 2M prefixes) took 290 CPU seconds and 5.7 GB after the first change, so the cost is now linear. 23 s of it were on the main thread.

`python -m bench.publishing` on 32 cores, alternately, from the seal to a majority:

| | seconds | CPU seconds |
|---|--:|--:|
| 4a502134 | 116, 111; a first run, which also saved the round, was cut off | 414, 404 |
| both changes | 112 while the machine waited for its host, then 71, 68 | 329, 259, 256 |

Afterwards `nodes` was made to compare each pair of routers once, and in threads. At a seventh of that size the main thread went from 2.7 to 1.9 s. It was not timed at full size.

The builder still begins at the seal. Decoding and sorting are 30% of its CPU, and the rest of the main thread's time is some twenty steps of about a second.
The real rounds that were measured had few finished trees, so the steps for branches may take longer than here.

## A finished round of 98M results

Its builder (9281f22b) took 268 s and 1,019 CPU seconds on 20 cores, and the map was published 8 s later. The synthetic round had suggested 70 to 112 s, but has fewer results and none of the rare cases.
By the files' times, the first part of `hops.parquet` was written at 55 s, `loads.parquet` at 175 s and the draft's last file at 217 s. Until 160 s the builder kept only 3 to 5 cores busy, while about 15 stood idle.

Its 88,628 batches were then built again on six cores, once before and once after the changes below. Each cell has seconds, CPU seconds and the main thread's CPU seconds.

| phase | 58662d8d | with the changes |
|---|--:|--:|
| decoding, sorting and spilling | 49, 136, 10.5 | 42, 118, 8.5 |
| the parts of `hops.parquet` | 119, 385, 3.3 | 84, 355, 3.3 |
| links and spines | 11, 24, 4.2 | 8, 23, 3.7 |
| replies past targets | 26, 30, 24.4 | 3, 5, 2.2 |
| branches, with the draft beside them | 62, 192, 26.0 | 30, 122, 13.4 |
| the rest | 24, 49, 13 | 17, 43, 9.5 |
| all | 290, 816, 82 | 184, 666, 41 |
| peak, GB | 9.3 | 9.6 |

**The table overstates the gain.** The machine was busy, with a load of 80 to 110 in the first run and 40 to 50 in the second, and the first ran under py-spy. Steps that had not changed took up to a quarter less CPU.
The second had 8 parts under way in place of 12, on the same six threads. That setting was not kept.
Every file stayed the same byte for byte, but for the manifest's random id. So did those of a simulated `operators` round of 800 prefixes.

| change | by itself, one run each |
|---|---|
| `np.setdiff1d` no longer hashes the keys of all 11M steps, to look up a few | that step on the main thread: 24.4 to 2.8 CPU seconds |
| `with_further` shifts the rows that steps and crossings lead to, and looks up only the loose ones. Turn-offs call it 12 times | turn-offs: 39 to 14 CPU seconds |
| `among` in place of `np.isin` for the links taken | 37 to 26 CPU seconds |
| a part's spilled blocks are decoded in one call. Each part had made several for each of 99 slices | with one shard's results, the parts' threads slept 32,000 times in place of 40,000. The change in CPU was within the noise |
| reference paths are mended beside the other steps for branches | 4 of its CPU seconds leave the main thread |

### More threads do not help

A part takes 1.1 CPU seconds in a thread that runs alone. In the round, 20 threads finished one every 0.54 s. With one shard's 18 parts, on six cores:

| threads | seconds | times that a thread slept | cores' idle seconds |
|---|--:|--:|--:|
| 6 | 6.0 | 33,000 | 5 |
| 18 | 8.2 to 12.0 | 125,000 | 12 to 21 |

The GIL is held for only about 8% of the CPU time. But every call of numpy or Arrow gives it up, so the likely bound is the number of hand-overs: 7,000 sleeps a part, at some 70 µs each.
Keeping freed memory (`mallopt`), doing without huge pages and one heap for Arrow and numpy gained nothing that outlasted the noise.

So 120 s has not been reached, and the new code has not run on many cores. What is left to try, the largest first:

- Write the parts in processes. They are over half of the CPU, and their profile is flat but for Parquet's fifth. Each listener would have to return what it has heard.
- Lower `PARTS_AT_ONCE` from 20 to about 8. Six cores cannot tell whether that gains on twenty.
- One thread reads all batches, and gives up the GIL three times for each. That was 20 of the first phase's 49 s.
- `find_nodes` has 6 s on the main thread, and judging links 2.
