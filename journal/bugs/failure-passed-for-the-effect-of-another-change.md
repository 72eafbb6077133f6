# A link's failure passed for the effect of another link's change

The test against random changes found it, in 2 of 27 runs of 100 changes. **It is open**: it was found too late to try a fix.

## How it showed
At fe6243c6, `python -m tests.monitor.test_model 9004 9004` missed a failure in a bundle. Seed 9008 missed another, and named `B C` for a failed `A B`, and then its standby.

## Cause
Each lost wire was absorbed by another failure in `monitor/effects.py`, and is not looked at again until flows cross it.

- Seed 9004: a parallel link returned just then, and `has_relieved` took the failed one for its way round. `beside` did not prevent that, since it lacked the failed link.
- Seed 9008, `A B`: `has_relieved` accepted the return of a link three hops further on. The map had been made while both changed.
- Seed 9008, the bundle: `has_idled` accepted a failure further on, which came between two of the wire's sentinels.

Refusing every wire whose flows have gone to a parallel link would end the first and last. But the branches of a diamond and standby links look the same, so that needs care.

## Test
`test_a_parallel_link_fails_as_one_returns_that_no_map_has_had_beside_it` in `tests/monitor/test_overlaps.py` is expected to fail; its scene passes if the first map has all three links. The other two shapes have only their seed.

## Cost
None.
