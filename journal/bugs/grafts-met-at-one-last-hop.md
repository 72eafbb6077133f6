# Grafts toward one prefix met at its last hop

An independent test at full size found 20 or more routers overrun in a plain cold round. In 19, `graft` probes from dozens of vantages went toward one prefix at once.
Its last hop refused unused addresses, though the target answered or was dark.

## Cause
The tails of a block share one stream, which earns its speed from all of them. Each vantage's probe named another router, so no stream of one guess held them either.
But they all rested on one guess: that this prefix lies as far away as its neighbours.

## Fix
A probe books an account of its prefix, at 20 a second, unless its vantage has lately had a Time Exceeded at that hop, or its flow one further on.
Where a listed router is tight, repeats on one way go up to five times slower, and so do first probes toward a prefix for which it has answered.
The emulator has such last hops now: `Quirk.REFUSES_UNUSED`.

## What failed
- Generated networks of 150 vantages had not finished after five minutes of CPU each, and were given up. Drawings in which the near prefix parts at or just before the ingress showed nothing.
- Slowing every prefix for one tight listed router anywhere: a drawn round then had not reached that router after 60 s.

## Test
`tests/budget/test_guesses.py`. Before the fix, 47 grafts from 47 vantages reach the last hop within a second, and it drops one. That is the find's shape, but not its size. It has not been rerun at full size.

## Cost
In virtual time, with the [guard](host-went-down-after-answering.md) and the [shared accounts](guesses-that-split-or-raised-a-budget.md): `small` 1 went from 155 to 168 s, and `crowded` 1 from 224 to 239 s.
