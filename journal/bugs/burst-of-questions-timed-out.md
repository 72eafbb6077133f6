# A burst of questions got 503

## Who found it
An independent test of the questions, the API and the client.

## How it showed
Of 1,000 `path` requests at once, 573 to 717 got "no answer in time" within seconds, on four cores with three replicas. The manual lets 1,024 wait.

## Cause
Each made its own quorum read of the latest map, and had 3 s for it.

## Fix
One read serves all who asked before it began. All 1,000 were then answered, in 12 to 13 s, three times.

## Test
`test_a_burst_shares_its_lookups_but_none_that_began_before_it` in `tests/api/test_server.py`.

## Cost
A lookup may wait up to 0.25 s for the one before.
