# Lost pairs left the metrics while there was no leader

An independent test of the monitoring fixes found it, on real processes.

## How it showed
During a failover `/metrics` answered 200, without the watched pairs that were unreachable.

## Cause
Only the leader had the readings.

## Fix
Each API keeps the lost and changed pairs of its last scrape, for up to five minutes after their traces. It keeps no good readings: those of a cut-off replica would mask the others' bad ones.

## Test
`test_a_lost_pair_stays_in_the_metrics_while_no_leader_answers` in `tests/api/test_events.py`.

## Cost
None.
