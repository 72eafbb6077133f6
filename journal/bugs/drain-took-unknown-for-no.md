# A drain counted what it did not know as not crossing

## Who found it
An independent test of the questions, the API and the client.

## How it showed
After a cancelled round, `drain` stranded 28 pairs where the map before had 12,623, and named no map. `drain a old` gave the answer of `drain a`, though the silent `old` was a customer's only way.

## Cause
A pair either crossed or did not. The only warning came when the whole count was 0.

## Fix
`doubts` counts the pairs with unknown hops apart, and names each router that no trace met. `as` and `diff` count such pairs too. Every answer names its map, and says if that is partial.

## Test
`test_pairs_that_a_cancelled_round_left_out_are_counted_apart` and `test_it_is_not_dropped_from_a_drain_of_several` in `tests/maps/test_ways_round.py`.

## Cost
One more walk along each path's spine.
