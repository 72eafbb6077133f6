# A relapse counted one prefix of four

Four dark prefixes looped, a round mapped them so, they returned, and they looped again. The second event was `partly unreachable`, for one prefix.

## Cause
A lost prefix gets a witness only from a vantage that is known to have seen it end otherwise. The survey asked other prefixes from one vantage, which the round need not have used for them.
Without a witness, the next map's loop passed for their usual ending.

## Fix
Such a prefix is also traced from the vantage that traced it in the round.

## Test
`test_an_outage_behind_the_last_hop_lasts_through_a_map_and_may_recur[DARK-LOOP]` in `tests/monitor/test_origins.py`.
