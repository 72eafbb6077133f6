# A reroute from before an upgrade never closed

An independent test of monitoring found it.

## How it showed
478ac3b1 reported a move to a longer way. After the upgrade, the move back gave another open `rerouted`.

## Cause
That release's witnesses lack the new way. A flow that was first traced after the return showed no change, and so still counted as moved.

## Fix
A confirmed return also takes back the flows that show no change but meet their old routers.
Taking back only those without any known way failed, since a look may already have stored the mapped one.

## Test
`test_a_reroute_that_an_earlier_release_saved_ends` in `tests/monitor/test_returns.py`.

## Cost
None: those flows were traced anyway.
