# One busy router spoiled many AS paths, and a slow last router its link

## Who found it
`bench.ases`, and a review.

## How it showed
Two of 15 networks had only 79 and 82% of their AS paths right. A last router that is slow to answer gave its link a delay of 41 ms.

## Cause
It cost next to nothing to give a router an AS of which it has no address, or to ignore an address past a silence. No later router refutes a last one's time.

## Fix
Both now have a price. The worst of the 15 then had 95%, and five others, not tuned on, stayed at 96 to 100%.
A router that answers later than a target behind it gets no delay.

## Tried and failed
| idea | result |
|---|---|
| the budget's identities as routers | more routers right, but a drawn border and the test's network wrong, with a higher price |
| always the router's AS | 77 to 100%, and worse on five networks |
| the router's AS for an address that nobody announces | 0.1 points more, but 96% on the test's network |
| 40 passes, or another start | no change |

## What is left
An AS whose only hop has a lent address, uneven ways back, and a slow last router before dark targets.

## Test
`test_a_slow_last_router_makes_no_slow_link` in `tests/maps/test_delays.py`. The prices have only the benchmark.

## Cost
One more pass over the results in the build.
