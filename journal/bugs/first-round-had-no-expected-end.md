# A first round had no expected end

## Who found it
A comparison of the manual with the last release's.

## How it showed
[An earlier fix](expected-end-was-a-guess.md) had removed it. A full-size round also showed 20% after 43 million probes, over a third of a usual round's.

## Cause
Progress counted origins whatever their size, and the largest begin first. The old estimate squared the slowest shard's.

## Fix
Origins now count by the cost that shares them out. The length is the time so far over all shards' progress, from 25 to 88%.
On 14 simulated rounds, still with the old count of origins, as a multiple of the true length:

| time over | 13 rounds | one on `field` |
|---|--:|--:|
| **progress** | 0.42 to 1.51 | 0.20 to 1.06 |
| its 1.5th power | 0.59 to 2.76 | 0.41 to 1.12 |
| its square | 0.71 to 5.04 | 0.84 to 1.51 |

No full-size round has run with the new count.

## Test
`test_a_first_rounds_end_is_by_its_pace_while_that_tells` in `tests/coordinator/test_expected_end.py`.

## Cost
A pause counts as work.
