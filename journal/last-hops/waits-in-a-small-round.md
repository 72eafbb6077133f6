# The census's waits in a small round

## Problem

An end is asked about for 80 s, so a round can end 85 s after its last end is found. `small` rounds took 250 to 400 s. Figures are virtual time, one run each, while other parts changed too.

| wait | seen | change | by itself |
|---|---|---|---|
| The last looks began once all was mapped, and took 32 s | in every round | they begin when they are due, from half of the work on | not measured alone |
| The guard for neighbour discovery let 2 probes toward one address go in each round trip. A search sends 1,000 there | 174 and 200 s of the critical path of `small` 22 | 6 go at once where 8 in a row have expired for that vantage and hop. One silence ends that | not measured alone. It was 11 s on the next seed's path |
| A loop with a silent router that reads in two ways took four readings of 40 s in a row | 155 s of `small` 23 | all further ways in go at once, flows toward a router go in two waves, and hops after a silence in one | `bench.loops`: 217 to 194 s, and 262 to 219 s, for 7% more probes |
| A first tree waited for 12 ends | 30 to 40 s | it begins at the first target that answers | with the row above, on 500 prefixes: 163 to 153 s, and 149 to 145 s |

## What failed

- **Last looks beside the work at a router with a learned limit.** They took its few tokens: 300 to 318 s on four drawn rounds, against 236 to 245. Those wait for the round's end again.
- **Walking a loop back without retrying its silences first** saved 7 s a reading. Under 1% loss, a lost reply made the period seem 10, the unasked hops of that turn passed for silent, and the loop seemed to begin at a silent router before it: 6 false last hops.
- **Dating an end from its first opinion,** where a later one wins. An outage that began between the two would then be looked at again too soon. Not built.

## What is left

- A router that two vantages enter by different addresses takes a third opinion, and the winner a long look: 35 to 45 s in all. Its first follower repeats that. So the last ends come at 60 s.
- In the first minute each hop limit has about 50 probes a second, and the census gets 750 to 1,000.
- A warm round's census already goes in random order, from the last map's vantage and distance, with a window that grows four times as fast. On 1,200 prefixes it sent 13,500 first probes for the cold round's 13,700.
  The long look is most of them, so a table of known ends could spare only first traces and witnesses.
