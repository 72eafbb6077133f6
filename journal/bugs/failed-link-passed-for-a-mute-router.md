# A failed link passed for a mute router, or for a reroute

The test against random changes found it, on wider networks with more changes at once.

## How it showed
A failure gave no event, and its return a `link_down` for the way round. Another gave `rerouted` beside its `link_down`. A link that had failed during a round got a second event, for the next link.

## Cause
A map that is made during a change has both ways. Any answer that the round had heard at that hop counted as no change, and paths could lack the links that their flows had crossed. A reroute checked the links before its 35 s of waiting, and not after.

## Fix
Only a silence is mute. A flow's path includes what the round heard from it. Links are checked after the wait too.

## Test
The tests of a mute far end, of converging routes and of a failure in the round, in `tests/monitor/test_overlaps.py`.

## Cost
One more probe for each link on a rerouted path.
