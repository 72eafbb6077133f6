# A vantage that never had an outage ended it

An independent test of the monitoring fixes found it, on real processes.

## How it showed
One vantage of three lost an origin. The fleet restarted with a new address for it. The outage closed, though it lasted.

## Cause
Since b5c8825a, witnesses whose vantages had all gone were handed to any other. Elsewhere an outage passed for everyone's once the fleet had shrunk to as many vantages as had lost it.

## Fix
An outage records how many vantages the fleet had. One stands in for another only if all have lost it, by that number and by today's (`stand_ins.is_everyones`).

## Test
`test_a_vantage_that_never_lost_an_origin_ends_no_outage` and `test_a_fleet_that_has_shrunk_ends_no_outage_of_those_that_have_left` in `tests/monitor/test_stand_ins.py`.

## Cost
Events have one more field. A readdressed vantage's outage is followed again only after the next round.
