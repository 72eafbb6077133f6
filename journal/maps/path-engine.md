# One engine for all of a map's paths

## The problem

A map stores parts of paths, and a reader joins them. That was 1,200 lines of numpy, written for many pairs at once, at 110 to 200 µs a pair on traced maps.
A million pairs took two minutes. An exact `crossing` on `meridian` had not ended after four, and no table held the paths.

Nothing smaller than a pair's whole path can be shared exactly: a tree's own steps veto branches as far back as the vantage. So the distinct paths must be worked out, one for each
vantage and class and one for each pair that was probed. For `meridian` that is some tens of millions, which needs about 10 µs each and all cores.

## Options

| option | result | kept |
|---|---|---|
| numpy in 32 processes | not built: by the figure above, 5 minutes or more for one `crossing` | no |
| the builder writes all paths | not built: it adds the export's time to every round, and triples the map | no |
| the same rules in C, one pair at a time, without the GIL | 11 to 13 µs a path with 33 addresses; spine 0.7, branches 7, the rest 4 | yes |

The scalar code is about as long as the vectorised one, and says what it means: "the first column at which", where there was a `minimum.at` over flat positions.
It reads the mapped index in place. Each sorted column remembers where each high half starts, as it is asked, so one path from a new process still reads only a few blocks. Each row's block is
checked for damage before it is read.

The numpy engine is in 87f04cc. The two were compared on the 821 maps that the tests of `maps` and `cases` make, on three earlier releases' and on two of `small`, with the new one under
AddressSanitizer and UBSan. No path differed. 12 of about 6,000 drains did: for links of the first release's maps, which name no flows, and for pairs that cross a link in both directions.

## What each step gained

On a simulated map of 30,000 prefixes and 60 vantages, in CPU seconds on a busy machine.

| step | before | after |
|---|--:|--:|
| JSON written by the engine, in place of an object for each hop (a `small` map; µs a pair) | 84 | 25 |
| an exact `crossing` gives up on a pair before naming its branches, and remembers a tree's verdict: a router on 21% of the paths | 4.3 | 2.7 |
| the same, with no branch grown unless a fork, a lead or a step can enter the subject: a router on 0.03% | 3.9 | 0.24 |
| the export's Parquet with dictionaries (bytes a row) | 38 | 26 |

The two tests changed none of 5,088 counts on those maps. Classes no longer depend on a prefix's ending, nor on whether its target answered: a path does not either.

## Repeated probes

`diff` joins both maps' replies by probe. On synthetic maps of 500,000 prefixes, with two cores:

| join | CPU seconds | peak of the process |
|---|--:|--:|
| one sort, after a sieve | 4.2, mostly in one thread | 1.4 GB |
| DuckDB, before mapping any ids | 4.3 | 1.6 GB, for the join alone |
| a range of prefixes for each thread | about 3.5 | 0.9 GB |

The index is sorted by prefix already, which DuckDB cannot use. That holds for the builder's joins too, so none was moved to it.
Dropping a probe's repeats before the join blamed a router for a link: a proof must be the very row that the link's flow names.

## Drains of several subjects

Judging each subject apart misses the pairs whose two ways round are both drained. Judging their union as one marks a router as "before" the subject because it is so for a link
that the pair never crosses. So a subject has parts, and each pair is judged against the union of those that it crosses. The same parts count every exit of an AS in one pass.

## On a full-size map

A cold `meridian` map has 80,982 classes, and some 65 million distinct paths. The first three figures are from 13 of its 2,147 batches, on one core of a busy machine, and scaled up. None ran whole, nor on 32 cores.

| question | µs a path | core-seconds |
|---|--:|--:|
| an exact drain of the busiest router | 18 | 1,200 |
| of another core router | 26 to 30 | 1,700 to 2,000 |
| the export of all paths | 50 | 3,300 |
| `diff` with itself, whole, which finds no cause | | 94, in 79 s on two cores |

Over nine tenths of a drain are in the engine, mostly in growing branches. Nearly every path beyond a core router may have a branch toward it, so the tests that spare a pair spare few.

Two things could make it far slower, though neither was timed at this size:

| cliff | cure | effect |
|---|---|---|
| Each path that might turn back asked Python, so threads queued for the GIL | Each thread remembers the answers | 254 calls became 4, for 2,736 paths of a small `internet` map |
| One router that answers from the probe's target, on any approach, gave each prefix a class: 1.2 billion paths | Only the pairs that pass it get paths of their own | This map has no such router |
