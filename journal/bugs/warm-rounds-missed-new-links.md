# A warm round missed new links that a first round finds

## Who found it
A review of the limits, which excused it.

## How it showed
Thirty sites each gained a second branch that one pair crosses. The warm round had 89.5% of the links, and a cold one 100%, in virtual time.

## Cause
A router whose old links were all seen again was searched only once in 8 rounds. A new branch need not move the few flows that are sent again.

## Fix
Searches, the look for reply sources and loops' ways back no longer count the last round's. That undoes a saving of [warm rounds](../changes/warm-rounds.md). The last map still forecasts walks, and its flows still find the old links.

## Test
`test_and_so_do_new_ones_that_one_pair_each_takes` in `tests/planner/test_warm_rounds.py`.

## Cost
A warm round now sends nearly a cold one's probes: 6,073 against 6,521 on eight drawn diamonds, in 79 s against 117. Its searches took 90% of the cold ones there, and under half before. The pin in `tests/planner/test_last_map_forecasts.py` follows that.
At full size the last measured warm round took 61 minutes and the cold one 72, so it may lose that difference. That was not measured.
