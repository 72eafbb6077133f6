# A change of leader resolved alerts

An independent test of the clients and connectors found it.

## How it showed
`pair_reachable` of a lost pair vanished for about 30 s.

## Cause
Readings were only in the leader's memory, and each was handed in once.

## Fix
Those of pairs that are lost or off their paths are saved with the events, and a monitor hands all to a new leader. The alerts bridge two minutes without a leader.
Saving every reading would make a healthy fleet write each second.

## Test
`test_a_new_leader_knows_the_pairs_that_are_lost` in `tests/store/test_events.py`, and `test_a_change_of_leader_resolves_no_alert` in `tests/api/test_alerts.py`.

## Cost
Up to one record a second while pairs are astray.
