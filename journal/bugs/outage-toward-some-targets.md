# An outage toward some targets only is not waited out

Later cured: see [results have a time](../changes/results-have-a-time.md).

## Who found it

The developer of the outage checks, a model, while trying other shapes of [the far outage](far-outage-is-not-waited-out.md).

## How it showed

Four sites, 7 hops away. For 25 s no probe toward one of them got past hop 4 or 6. With the witnesses for each hop that were then being tried, in 8 of 22 rounds with such an outage in mid-round up to 22% of the paths were wrong, and the map was not `partial`.
Most had `unknown` hops, and some stopped short. The map's own estimate of its accuracy fell with them. The test fails without those witnesses too.

## Cause

A silence counts if the vantage hears from far enough away, toward any target. The other sites vouch for it.

## Fix

None, and none was tried. A check would have to repeat a probe that had passed the same router toward the same network. A vantage's first walk there has no such probe of its own,
and another vantage's says nothing of this one's way. The builder [withdraws the false ends that other replies refute](outage-left-a-false-end.md).

## Test

`test_an_outage_toward_one_site_is_waited_out` in `tests/shard/test_deep_outages.py`, an expected failure.

## Cost

None so far.
