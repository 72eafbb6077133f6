# A prefix that differs for one vantage gets its neighbours' path

Known from our own drawn networks. Open.

## Cause

Only a probe from that vantage, toward that prefix, to one of a few hops shows the difference. A prefix of a large origin is compared with its tree's outer part at 2 or 3 places.

## What was tried

One origin of 61 prefixes, with six vantages and a large origin's allowance, in virtual time:

| places for each prefix | seeds with a wrong path, of 6 | comparing probes for each prefix |
|---|--:|--:|
| 2 or 3 | 5 | 13.5 |
| 8 | 2 | 18.4 |
| every step of the tree | 0 | 29.0 |

Only the last is a cure, and it needs a probe for every pair at least. At full size that is 1.2 billion, a dozen rounds' worth. Eight places reach 8 of 600 vantages. Neither was kept.
The wrong hops are `inferred`, and claim no support of scope `prefix`.

## Test

`test_a_prefix_that_differs_for_one_vantage_is_told_apart` in `tests/planner/test_shared_ways.py` is expected to fail.
