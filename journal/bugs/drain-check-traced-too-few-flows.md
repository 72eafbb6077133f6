# A drain's check traced too few flows

`maintenance check --limit 5` said "4 of 4", on a map with 58 flows across the router.

## Cause
It drew replies, and only then dropped those of one flow. A round repeats some flows many times.

## Fix
It draws one reply for each flow.

## Test
`tests/maps/test_flows_across.py`.
