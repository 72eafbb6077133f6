# A router before a loop passed for its first turn

## Who found it
`test_networks_in_which_most_prefixes_loop`, on `field` 1029, once another fix had redrawn its flows.

## How it showed
Three looping prefixes got the router before their last hop, marked `single`. The last hop answers from the probe's target.

## Cause
One vantage met that address right before the loop's named router too. So its loop seemed to begin a hop early, and to read in only one way. It won over two vantages that had entered by the named router.

## Fix
Such a reading yields to another vantage's, and calls for other flows into the loop. If all enter like that, it stands.

## Test
That one, in `tests/planner/test_odd_loops.py`.

## Cost
Up to 8 more flows into each loop of that kind.
