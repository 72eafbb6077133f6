# On older maps, watched pairs lost their own endings

## Who found it

An independent tester of regressions, a model.

## How it showed

On a map of release 5ea5549, 36 watched pairs had reached their targets. `watched` called 2 `inconclusive` and 22 another vantage's.
`path` gave the code of an Unreachable only to the tracing vantage.

## Cause

A regression of 8058b3f. An ending became `borrowed` whenever the index did not show that the pair saw it, and that release's index
has no arrivals, codes or watched endings.

## Fix

On such a map a watched pair has its prefix's ending if its own probes bear that out. For a loop, they met a router twice. Otherwise
its path comes to the last hop, and for `reached` no long silence follows. A pair that the tracing vantage's refuser refused gets that code.

## Test

`tests/maps/test_older_endings.py`. Its test of pairs' own endings failed before for `reached`, `dark`, `loop` and both refusals.
The other test guards against giving `reached` to a pair that was dropped or looped.

## Cost

No probes. On such maps the ending is deduced: an unwatched pair's stays marked as another vantage's even if it saw it too, and a refusal
from an interface that the tracing vantage never met has no code.
