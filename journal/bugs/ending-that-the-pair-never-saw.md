# A pair was told an ending that it never saw

## Who found it

An independent tester of the clients, a model.

## How it showed

Where targets treat vantages differently behind one last hop, 13 of 44 watched pairs got the tracing vantage's ending, unmarked: `reached` for
a pair that was dropped, looped or told Packet Too Big. A refused pair got another's code. Behind a two-way balancer, pairs' own endings were
called another vantage's, and `inconclusive`.

## Cause

Only a pair's arrival and its Unreachable were read, and the index had no codes. Whether an ending was borrowed was guessed from the path's last hop.

## Fix

The index keeps each pair's refusals with their codes, and how each watched trace ended. An ending is `borrowed` whenever the pair did not see it.
A refusal of another address in the prefix does not count if it only says that no host is there, or if the tracing vantage got it too and found another ending.
A long silence is `dark`, unless the prefix is refused: then a rate limit could be the cause.

Still open: a watched probe does not wait for an Unreachable that takes seconds. Reading late errors in the builder was tried, but shards do not save them.
If the prefix's own refusal is late, the pair gets that one, marked. If not, it passes for `dark`.

## Test

`tests/maps/test_watched_traces.py`: the tests of vantages that fare differently, of unwatched pairs and of late refusals. All failed before.

## Cost

No probes. Most unwatched paths now say "as seen from another vantage", so the page warns of that only if the path stops short. The builder
makes one more pass over the results, and the index has 15 bytes for each kind of refusal of each pair.
