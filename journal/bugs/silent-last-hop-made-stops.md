# The routers before a silent last hop passed for stops

## How it showed
Prefixes were traced again on a calm network, up to five times in a row, or after their block was done: 1,189 at once in a full-size round. Every end was right all along.

## Cause
The way to one such router's address often leads through the other, which is also the sign of a stop. All the stop's prefixes were then traced in full from the witness, though for most it ended at the same router.

## Fix
Two ends are level if one target answers equally far behind both. Otherwise the witness first tries each prefix, and only those that get further are traced again. A pair that an inquiry has decided for the stop is not raised again.

A silent last hop without any target that answers still costs one such retrace. The census of `small` 41 takes 150 s, where it took 188.

## Test
`test_the_shorter_branchs_end_is_no_stop_if_targets_answer_as_close_behind_both`.
