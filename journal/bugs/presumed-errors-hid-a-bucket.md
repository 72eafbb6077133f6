# Presumed errors hid a bucket

On the profile `internet`, two routers of 1 reply a second dropped 925 of 1,375 and 430 of 839 replies in a round. Both ended it with a limit of 10.

## Cause
An Unreachable from a target's LAN is charged to a router that a sample has found. That charge also went into the router's log of replies. One seemed to have given 31 replies in 11 s, so no bucket of 1 a second fitted for as long as the log reached back.
Its test then began at half of the commonest limit, and could be halved only twice.

## Fix
Such an error is charged as before, but logged only if all of several samples found the same router. A router that is no piece is tested at the rate that it answered.
The first router now has its limit after 15 s and 22 drops. The second got one for each source after 33 s, and dropped 109.

## Test
`test_only_what_all_samples_bear_out_is_evidence_of_a_limit` in `tests/budget/test_gateways.py`.
