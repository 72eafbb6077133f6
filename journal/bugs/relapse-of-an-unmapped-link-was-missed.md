# A link that the map lacked failed unseen

The test against random changes found it, on wider networks with more changes at once.

## How it showed
A link returned, and its next failure gave no event. On an exchange, the link behind a failed one was named.

## Cause
Whole traces were put down to a deaf vantage if nothing answered beyond their ends. A returned link was forgotten after the next round, even if that missed it. And with one member of a LAN missing from the map, another passed for the far end of its link.

## Fix
Only traces that fall short are doubted. A returned link is remembered for a week, and watched if the map lacks it and a flow crosses it. Two addresses that follow one router are not the ends of one link.

## Test
The tests of a relapse, of a map from after a return and of an exchange, in `tests/monitor/test_overlaps.py`.

## Cost
A new monitor reads a week's events of links.
