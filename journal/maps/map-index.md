# Reading paths from a map

## The problem

A `meridian` map answers for 1.2 billion pairs from about 35M results. One path must come from a cold
process within a second, the API has 20 ms, a million pairs have a minute, and the build is part of
round time.

## Choice

Sorted integer columns in uncompressed Arrow files, mapped into memory. Addresses become 32-bit ids.
Each approach and onward step also stores the row of its neighbour, so a walk searches once, for the
crossing, and then follows row numbers. There is one walk, on a matrix of pairs; a single path is a
matrix of one row, and costs 2 ms that way.

Not built: a query engine over the Parquet files, since a path is 15 dependent look-ups; and storing
every path, which is 70 GB of ids. The price of the choice is size: the index is about three quarters
of a 1.2 GB map.

Figures are from `bench/reading.py`, on synthetic findings and a busy machine.

| change | effect |
|---|---|
| join the result columns in parallel, while addresses are numbered | build 30 s to 21 s (the first figure under the profiler) |
| look keys up in sorted order, and write 200 answers at once | a million pairs, 58 s to 46 s |
| keep each address's text, and walk 5,000 pairs at once in place of 20,000 | 46 s to 34 s |

I expected the walk to be the cost of a million pairs. It was about a sixth. The rest was binary
searches that missed the cache, and making and encoding 15M Python objects.

## Who crosses a router

Walking every (tree, vantage) is 300M walks. Marking the approaches and onward steps that lead to the
router settles every pair with its own crossing in a few array passes. A grafted tree can cross only
where its base does, or where it holds the router itself, so only those pairs are walked, and past
200,000 a sample of them, weighted by each tree's members.

## Branches

A hop also lists what the vantage saw there toward the tree's own prefix. On 2,000 pairs each of a
`small` and a `medium` map, accuracy was the same with and without those (96.4% and 92.2%). `siblings`
are shown only as likely, since two branches toward one prefix need not be branches toward another.

## Which branches are likely

A hop first showed every sibling of its interface. Judged by the emulator's flows on `small` (seed 7,
simulated), most were on no flow of the pair: one interface can be a branch of several balancers.

| a sibling is shown if | right | share of unlisted branches found |
|---|---|---|
| always | 38% | 64% |
| a link leads to it from the hop before | 84% | 39% |
| or from a likely branch there | 80% | 56% |
| a link leads to it from the hop before, and on to the next hop's router | 98% | 29% |
| both ways, through likely branches too (chosen) | 92% | 53% |

On seed 8, which took no part in the choice, the first row gave 27% and 65%, and the last 87% and 54%.

## Exporting traces

An Atlas export of 34 million results took 139 s with an object for each result, 57 s as columns of
text joined by Arrow, and 21 to 25 s with four parts in threads on two cores. The records are equal.

## Damage

Sixteen flipped bits in `addresses.arrow` made 226 of 597 paths wrong, with exit 0. The figures are
from a synthetic `meridian` map with a 1.1 GB index, in the page cache of a busy machine.

| check | cost for one `path` | |
|---|---|---|
| all of the index on opening | 0.39 to 0.45 s, and the whole index read from a cold disk | kept for the readers that scan or stay open |
| each column on first use | not built: a path searches the largest columns | |
| once, remembered by size and time of change | not built: it misses decay, and needs somewhere to write | |
| the 64 KiB blocks that are read | 0.53 to 0.57 s in all, against 0.60 to 0.72 s without checksums: within the noise | chosen |

Writing the checksums takes 0.43 s on two threads. 200,000 pairs took 6.3 to 8.8 s with them and 6.0
to 8.8 s without. ISA-L's CRC is 11 times as fast as zlib's 3.5 GB/s, which did not pay for a dependency.

A column is a wrapper and no subclass of numpy's array, because numpy reads a subclass's memory
without asking. Any use that the wrapper does not know checks the whole column, so new code can be
slow but not wrong. A binary search is run unchecked: if the two rows around its result are sound,
the result is right whatever it passed through.
