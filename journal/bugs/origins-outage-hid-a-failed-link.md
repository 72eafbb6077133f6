# An origin's outage hid a failed link, or moved the blame

The test against random changes found it, on wider networks with more changes at once.

## How it showed
A link that failed soon after an origin behind it was withdrawn gave no event, `rerouted`, or `link_down` for the next link.

## Cause
The link's only remaining flow went to that origin. Or the origin's own idle links outvoted it. Or an inquiry into those judged the next link, without checking the one before again.

## Fix
Other origins' flows are traced if the known ones are lost on the way. A link toward one origin explains no loss of flows toward others. No link is judged before those on its own paths are checked.

## Test
The three tests with an outage in `tests/monitor/test_overlaps.py`.

## Cost
Three more traces for a link whose flows all go to one lost origin.
