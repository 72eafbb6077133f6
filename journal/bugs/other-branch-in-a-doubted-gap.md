# Another branch's reply had an origin traced again

## Who found it
CI, once its flows were redrawn.

## How it showed
Behind a per-packet balancer with one silent branch, ten probes in a row took that branch. The second look heard the other, and the class was traced again.

## Cause
Any reply inside a gap outdated its prefix, even if the gap's ends had already wavered.

## Fix
A doubted gap still falls, and the trees that show it are still traced again, but its own prefix no longer is for that alone.

## Test
`test_lasting_silences_outdate_nothing_and_are_waited_for_once` in `tests/planner/test_rechecks.py`.

## Cost
None.
