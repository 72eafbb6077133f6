# A member of an exchange failed under another's name

The test against random changes found it (wide seed 5005).

## How it showed
Two members were down while a map was made, and returned. When a third failed, the `link_down` named one of them.

## Cause
The map had that one's address but no link to it. So the LAN's only other address passed for the other end of a link of two, and its wire for the way back.

## Fix
A link's way back never starts at its own near router.

## Test
`test_a_member_of_an_exchange_is_not_the_way_back_of_one_without_a_link` in `tests/monitor/test_overlaps.py`.

## Cost
None.
