# A last hop that limits each source was asked by one vantage

## How it showed
In the simulator, with 12 vantages and 400 prefixes behind an unlisted last hop that gives each source 1 reply a second: the round took 1,422 s,
against 117 s without the limit. Every last hop was right, and all came from one vantage.

## Cause
A block is traced from one vantage, whose view of lengths and last hops the later traces rest on. The budget learns the limit, and the census waited for it.

## Fix
Once such a limit is learned, the block's prefixes go to the least used of up to 32 vantages.

That alone gained nothing. The window of traces grew by 8 for each answer, so all 200 had begun when the limit was learned, after 25 answers. It now only doubles beyond 16.
The round of 200 prefixes then took 190 s in place of 586, and that of 400 took 280 s.

Dealing out every block costs more than it gains: see [the census](../last-hops/census-without-a-chain.md).

## Test
`tests/shard/test_slow_rounds.py::test_a_last_hop_that_limits_each_source_is_asked_by_many`.
