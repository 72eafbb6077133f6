# The client did not fail over in mid-answer, and raised the wrong errors

## Who found it

An independent tester of the clients, a model.

## How it showed

When the first of two servers broke off or stalled within a file, `download` raised `Unavailable` or
a bare `TimeoutError`, and the next call went to the same server. A diff since a pruned map raised
`Unavailable`, so a caller would retry for ever.

## Cause

Failover ended at the headers, and the body was read outside it. Refusals carried no `Map-Version`,
and the client read its absence as map 0.

## Fix

One loop asks each server until a whole answer has been read. Errors on the wire are kept apart from
those of the local disk. The server names the map behind a refusal too, so a stale server's 400 or
404 is passed over, and a current one's is believed.

## Test

`tests/api/test_failover.py`.

## Cost

Not measured.
