# One vantage's policer gave shared routers false limits

A gateway let 3 ICMPv6 messages a second in, and the core and other shared routers got limits of 2 or 3 a second. An independent tester, a model, found it.

## Cause
Misses were fitted router by router. While that vantage asks one router, its policer looks just like that router's bucket.

## Fix
The keeper logs each vantage's replies too. One that misses three times as much as others, at three routers that were idle or by one bucket, is [tested by asking less](../budget/asking-less.md).
If that ends its misses, it stays slowed and is named, and the limits that it taught are lifted. Its pace then moves in steps, as not every probe draws a reply.

## What failed
Comparing its worst stretch with the others' whole rounds named vantages on Linux networks. Requiring sure misses at idle routers came too late: false limits had ended the misses by then.

## Test
`tests/budget/test_backoff.py`.

## Cost
The round still waits for that vantage: 340 to 810 s in virtual time, against 739 before and 83 without a policer. It loses some 200 replies for 1,850.
The policer is found anew in each round.
