# A link that a failure had idled got an event of its own

Beside the `link_down` of the busiest link came a `link_unused` two routers on, whose other direction carried the way round.

## Cause
A failure did not explain a link whose far address lay on its way round. But that router answers from its loopback, and the way round entered it from another neighbour.

## Fix
The hop before must fit the link too.

## Test
`tests/monitor/test_paths.py`, once a change of the planner had redrawn its flows.
