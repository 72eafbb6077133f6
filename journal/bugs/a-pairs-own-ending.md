# Every vantage was given the prefix's one ending

## Who found it

An independent tester of the clients, a model.

## How it showed

At an anycast site that was down, `watched` and `path` said `reached` for vantages that got only Unreachables. A vantage whose probes were dropped was said to be refused, if another was. The page never said whose ending it showed.

## Cause

A pair's own replies were read only if its path ended in `unknown`. `unreachable` meant both the pair's refusal and the prefix's ending. The index did not say which pairs reached their target.

## Fix

`maps/endings.py` decides once, for `path`, `watched` and the page. The index has a table of arrivals. An ending from a last hop that the path lacks is `borrowed`.

## Test

`tests/maps/test_watched_endings.py`, the last two tests. Six of their seven cases failed before.

## Cost

8 bytes for each pair that reached its target. Older maps lack the table, so there a watched pair at another site of an answering prefix is `inconclusive`.
