# False aliases from counters that hide in the gap between two readings

## How it showed
At 8ddf2881, a simulated round of 1,500 routers and 300 agents published 8 false aliases. Later code drew other flows on that seed and published none,
so that round was not examined. The cause below was found on scripted routers.

## Cause
Readings by turns part two counters only if these differ by more ids than pass between two readings. A turn with a wide gap still counted as odds of 3 or more,
as if turns were independent. They are not, where both counters run equally fast:

- Our own tests fill two hubs' equal Echo budgets, and so drive their counters in step.
- Two counters run by similar clocks, too fast for six more ids to move one.

## Fix
- The table keeps the last two times that each id was given. If our own probes made a wide gap and one of the turn's ids was given twice, the turn does not count. The test rests, twice as long each time, and gives up after five rests.
- If others' traffic made the gap and the ids there are crowded, the next turn asks both addresses six times at once. Two counters then soon give the same id.
- In a crowd, a turn is credited for the wider of its two gaps.

Scripted routers in virtual time, with 30% false hints, before and after. The seeds were those on which the rule was chosen.

| routers × addresses | runs with a false alias | recall | probes an address | seconds |
|---|--:|--:|--:|--:|
| 3 × 100, idle, 25 Echoes a second | 18, 0 of 20 | 0.58, 0.81 | 48, 53 | 217, 261 |
| 6 × 40, idle, 25 a second | 19, 0 of 20 | 0.83, 0.91 | 38, 65 | 78, 174 |
| 3 × 100, idle, 50 a second | 8, 0 of 20 | 0.78, 0.83 | 42, 46 | 98, 126 |
| 10 × 10, idle, 10 a second | 3, 0 of 20 | 0.94, 0.95 | 58, 68 | 66, 184 |
| 20 × 3, clocks of up to 20 ids a second | 1, 0 of 150 | 0.85, 0.85 | 38, 99 | 17, 71 |
| up to 60 | 1, 0 of 150 | 0.92, 0.93 | 42, 116 | 19, 28 |
| up to 200 | 84, 0 of 150 | 0.87, 0.89 | 29, 146 | 26, 30 |

## What failed
| idea | result |
|---|---|
| giving up at once, with no rest | recall of 0.06 to 0.41 at the hubs |
| rests alone | the clocks still had false aliases in 4, 5 and 65 runs of 150 |
| asking both at once in every wide gap | about 400 probes an address at the large hubs, since those probes widen the gap |

## What is left
Fast counters that stand side by side where few others do are not asked at once, since every fast counter would pay for it.

## Test
`test_counters_that_equal_budgets_drive_in_step_stay_apart` and `test_counters_too_fast_to_push_stay_apart`, in `tests/aliases/test_false_aliases.py`. Six of their seven cases failed before.

## The saved ids
Each fix above closed one way in which a test could pass by chance, and nothing could check an alias afterwards. Now every id is saved with the times between which it was given.
After 120 s, or when the round has nothing else left, a tie's addresses are read again between two readings of its root. A second idle counter cannot fit between those without giving an id twice, and two clocks have drifted.
The builder drops a whole set that has an id twice or out of order, since the ids do not say which tie is false. So a router that restarts loses its aliases for a round.

A strict comparison of times missed a lead of 4 ids, because the next probe is asked for in the same tick in which a reply comes.
`plain` 7101 had 838 routers before and 837 after. The tests are in `tests/aliases/test_retests.py`.
