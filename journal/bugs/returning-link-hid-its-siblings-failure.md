# A link that returned to its bundle hid another's failure

The test against random changes found it. **It is open.**

## How it showed
A map was made while one link of a bundle was down. A second link failed before the first one's `link_up`, and gave no event.

## Cause
`Failure.has_relieved` takes a link whose flows have all gone to a returned one for part of the way round.

## Fix
None has been tried yet. A parallel standby with a higher metric gives the same packets, so the rule cannot just go.
The `link_down` could keep the parallel links that were in use beside it, which its return then does not relieve.

## Test
`test_a_link_that_returns_to_its_bundle_relieves_no_other` in `tests/monitor/test_overlaps.py` is expected to fail.
