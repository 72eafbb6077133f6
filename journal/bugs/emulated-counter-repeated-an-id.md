# An emulated router gave one fragment id twice

## How it showed
Over ten rounds on one network, the recall of aliases with a signal swung between 78 and 100%. A test that compares two rounds passed by luck.

## Cause
The emulator handles probes in the order of sending, but added other traffic's ids by the time of arrival. Two vantages could so draw the same id, which rightly rules an alias out.

## Fix
That part of a counter no longer steps back. All ten rounds then had 100%.

## Test
`test_branches_and_aliases_last_through_a_whole_rotation` in `tests/planner/test_warm_rounds.py`.
