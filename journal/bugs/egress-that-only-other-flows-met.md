# A link was missing though its vantage had met the far end

## Who found it
`test_every_way_in_is_paired_with_every_egress`, once its flows were redrawn.

## How it showed
3 of 96 links into a hub's egresses were missing. Each vantage had met all 16 egresses.

## Cause
A search may miss one of many next hops. The flows that met it were not asked at the hop before, so they showed no pair.

## Fix
If only one address has answered a vantage at hop 2, and it has several next hops, each address that has answered at hop 3 is proved behind it as the round closes. Further on, only the search finds such links.

## Test
That one, in `tests/planner/test_turns.py`.

## Cost
One proof for each such pair.
