# Loops are read once, and in waves

## The problem

`bench.anatomy` put loops at 275 of the 450 s on the critical path of `small` 1, and 846 of 1,387 s on `30k`, with under 8% of the probes. Nearly every try waited for the one before.
All figures here are virtual time, one run each.

## What changed

| chain | was | is |
|---|---|---|
| flows that look for an earlier turn | up to 96 in a row, for every reading | waves of 8, 8, 16, 32, 32. If none is found, that serves all traces whose addresses those flows met |
| ways toward the two candidates | 8 in a row, then 16 flows for a twin | both addresses at once, in waves that double |
| the 16 hops that give the period | one by one | one wave. Only dropped replies are asked again one by one, or a small bucket would never answer them all |
| the way back to the entry | one hop at a time, with 6 s of retries at each silence | three at a time, and retries only in the first turn |
| eight other ways into an unclear loop | in a row, for each prefix | in waves. If none tells, its other prefixes send none |
| prefixes that enter a loop together | each read it | they wait for the first, and there is a reading for each way in |
| the pool of probes toward candidates | one for the fleet, so one slow start held all | one for each /48 |

The census alone with 60% of the prefixes looping (`bench.loops plain 1 2 3`):

| | seconds | probes, thousands |
|---|--:|--:|
| before | 964, 561, 550 | 147, 136, 162 |
| waves in the first three rows, and waiting for the first reading | 612, 251, 289 | 119, 110, 147 |
| all rows | 166, 201, 125 | 96, 98, 106 |

In whole rounds, `small` 1 went from 678 waits in a row to 195, but only from 450 to 420 s. Searches and spots lay right behind: see [allowances](../paths/allowances.md).
A further prefix of a drawn loop that may have turned earlier costs 35 probes, where it cost 563.

## What gained little

- A reading for each way in, in place of the latest only: 1,540 repeated readings fell to 1,210 on the largest origin of `meridian` 1. Most ways in really are new.
- One loop held a whole block for 160 s, since a view's first trace goes alone and probes toward routers queue behind alias probes. Others now start beside it. That round got no shorter (362 s, then 439 s by another chain).

## False ends

121 seeds of that benchmark, with about 100,000 looping prefixes, had no wrong last hop or distance. One other seed had one, which led to [a bug](../bugs/loop-behind-a-rare-short-branch.md).
The benchmark has no budget identities and learns no limits, so it cannot show errors that come from those.

## Not done

- Each further vantage reads a loop in full. On the largest origin, loops still draw a third of the replies of the second hottest router.
- Rounds of `small` have about 100 to 280 waits in a row. The aim was 150.
