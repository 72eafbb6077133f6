# A healthy fleet had "no leader" when asked through a follower

## Cause
Commands looked for the leader only among the replicas that were named.

## Fix
After a second without one, they ask each for the fleet's status, which now gives replicas' addresses. The one that it names must still say itself that it leads.

## Test
`tests/coordinator/test_operator.py`.
