# Passes that grow with the round

## Problem

One run of `medium` had taken 90 core-minutes at e086fe9d, against 53 at 9281f22b. So we looked for costs that the last fixes had added, and for any that small rounds hide.
A change was to leave a simulated round the same, finding for finding. `python -m bench.replaying` shows that.

**No such cost had been added at full size.** Two `meridian` rounds each had 20 cores, beside other work. These are µs a probe, from the start to the 65 millionth:

| | minutes | shards | agents | keepers | helper | replicas | shards' GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 9281f22b | 39.4 | 341 | 154 | 22 | 21 | 38 | 32.9 |
| the code before these changes | 38.0 | 327 | 158 | 22 | 24 | 37 | 30.8 |

The dearer run of `medium` had ten cores in place of four, and lasted longer. Agents and shards wake more often when there is CPU to spare, which may explain it. That was not tested.

## What a miss costs

A chain of dependent reads took 210 to 370 ns each, over 2 MB to 1 GB, on the busy machine. So its shared cache served nothing. With 16 chains at once, a read took 6 to 20 ns.
In the second round's samples, single lines that only touch an object for the first time take 1 to 2 µs a probe. No function has over 4.7%, and the leaders change with the phase.

## Changes

The share is of that round's samples, by `py-spy --nonblocking`, in the phase in which it was highest: at most so much could be gained.
Most gains are from one simulated round of 427,000 probes and 150 agents, which chose the old or the new function at random for each call. None of these changes has run at full size.

| in a shard | share, % | gain by itself |
|---|--:|---|
| `bridge` has a small table of its own, and finds twins without fetching them | 4.7 | 6 to 13% of a call, once the graph had grown, with 300 agents. None in `look_ahead` |
| claims and answers are fetched ahead when they are packed | 1.4 | 2.1 to 1.5 µs, and 1.5 to 1.0 |
| borders and entrances start from the last network's interfaces, not from all of a tree's steps | 1.1 | 2.2 to 1.6 ms, and 0.71 to 0.37, over only 48 and 24 calls |
| a wave's footprints are slices of one tuple | 1.3 | 280 to 94 µs for 300 rows, and 31 to 18 for 30; **but 9 to 14 for one** |
| a prefix's credit lies in one record | 0.6 | four reads at 2M prefixes: 990 to 430 ns |
| `among` for a tree's known answers | 0.6 | 500 to 50 µs, for 100 among 3,000 |
| a panel's prices in columns | 1.2 | not timed |
| shared flows are counted on the link, not in a dictionary | 1.0 | not timed |
| gaps that have lasted are not gathered anew for each batch | 0.5 | not timed |
| a request always has a `lane`, as asking for an empty slot raises an exception | 0.4 | not timed |

| in the keeper and its helper | share, % | gain by itself |
|---|--:|---|
| a vantage's recent misses are kept apart from its last 1,024 | 3.3 of the keeper | not timed |
| a look sorts nearby addresses by block in columns | 11 of the helper | 110 to 96 µs a call, with few addresses |
| `Positions.near` copies no rows | 12 | 230 to 160 µs at 300,000 addresses; **but 46 to 54 with few** |
| whether an identity is echoed is read from three rows, not 603 | 1.9 | not timed |

## All together

**The gain is under 1% in small rounds.** The shares above add up to about 13%, in different phases, so a full-size shard may gain a few per cent. That is a guess.

Old (187c5f03) and new, with only these changes, ran at once on one core, in virtual time. Each pair saved the same findings. So did a round of `internet` that was cut short, and two more of this size, with the heap's change too.

    python -m bench.replaying --seeds 45 --size medium --set agents=150 --set prefixes=200 \
        --set routers=900 --set origins=8 --set transits=20 --set core_routers=24

| seed | probes | shards, µs a probe: old, new | keeper | helper | the whole simulation |
|---|--:|--:|--:|--:|--:|
| 45 | 303,218 | 249.6, 248.2 | 24.9, 25.1 | 59.6, 59.1 | 459.9, 457.9 |
| 46 | 316,135 | 273.4, 270.7 | 34.8, 34.7 | 59.9, 57.4 | 510.6, 507.0 |
| 47 | 305,018 | 280.9, 279.0 | 27.1, 27.1 | 63.6, 63.1 | 513.9, 511.8 |

## Tried, and not kept

| | result |
|---|---|
| fetching the objects of the next tasks, leases and results by `tp_traverse`, one to five levels deep | [again](cpu.md) nothing. A step took 41.7 µs without, and 42.0 to 44.4 with; the walk costs 70 ns an object, which is what it saves |
| the heap keeps free blocks on a stack, and fetches the eighth ahead, since `perf` put 1.3% of a simulation on the list's misses | five objects from scattered blocks took 449, 524 and 430 ns, against 666, 600 and 508. But a whole round took 480 µs a probe against 474, in one pair, which cancelled all other gains. It is in b79695ca |
| `placing_probe` stops at a way's last silence | 21.6 against 22.0 µs. It is in 333eec2c |
| other shards' flows are summed before their links are looked up | a quarter fewer rows, but those would have been in the cache. Not timed. It is in 8226c9b7 |

## What is left

- `Border.ingresses` took up to 3.3%. It walks all 600 reference paths whenever any router of the tree has moved. Doing that less often would change the probes.
- `Panel._shares` took up to 4.8%, half of it in asking each router's allowance anew.
- Two thirds of the keeper are in the calendar's C. Learning from misses was 7% of it here, and a fifth on separate machines.
- The builder was left alone. Its bound is [how threads scale](publishing.md#more-threads-do-not-help), and neither many free cores nor a full-size round's batches were at hand.
