# A busy keeper killed its own helper

In a full-size round with 27 shards, the keeper took a whole core. It reported its healthy identifier as frozen, killed it and gave up its role. All probing stopped for 5.7 s.

## Cause
The event loop moved a message by one socket buffer in each turn. With turns of 200 ms, the helper spent its time waiting for the keeper, and its CPU time stood still for eight beats.
20 MB took 0.1 s on an idle loop, and 8.6 s with turns of 50 ms. So evidence also reached the identifier late under load.

## Fix
A thread sends the order and reads the answer. The same 20 MB take 0.6 s with turns of 200 ms.

## Test
`test_a_helper_that_waits_for_its_busy_caller_is_not_frozen` in `tests/coordinator/test_helper.py`.
