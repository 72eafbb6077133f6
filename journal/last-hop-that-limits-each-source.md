# A last hop that limits each source is asked by one vantage (open)

## Who found it
The developer of the census, a model.

## How it showed
In the simulator, with 12 vantages and 400 prefixes behind an unlisted last hop that gives each source 1 reply a second: the round took 1,422 s,
against 117 s without the limit. Every last hop was right, and all came from one vantage. The router dropped 95 of 1,117 requests.

## Cause
A block is traced from one vantage, whose view of lengths and last hops the later traces rest on. The budget learns the limit, and the census waits for it.

## Fix
Dealing every prefix to a random vantage was tried on the test's 200 prefixes. The census then took 107 s in place of 665, but the round still took 536 s in place of 709:
the comparison of each prefix with its tree asks that router about 1,000 times more. It would also give every block a view for each vantage. It was not kept, since the wait costs no answer.

## Test
`tests/shard/test_slow_rounds.py::test_a_last_hop_that_limits_each_source_is_asked_by_many`, expected to fail.

## Cost
None.
