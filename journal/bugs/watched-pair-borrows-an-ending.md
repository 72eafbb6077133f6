# `watched` called a pair reached, and measured in full, that had no route

## Who found it

Two independent testers, of the clients and of the core under faults; both models.

## How it showed

One vantage's gateway answered "no route" for a watched prefix. `watched` printed `reached`, and "0 not
measured in full". Probes lost in an outage also counted as measuring their hops.

## Cause

The pair's ending was copied from the prefix's row, which is another vantage's. Any reply or silence at a hop
counted as its measurement, even at an `unknown` hop or after the pair's last reply.

## Fix

A path that stops short ends `unreachable` if its own probe was refused, and in `watched` otherwise
`inconclusive`. An `unknown` hop is never measured, and a silence measures a hop only if a later one answered.

## Test

`tests/maps/test_watched_endings.py`.

## Cost

None.
