# A hub got a false limit, and kept it

In the close of [a full-size round](../speed/a-core-for-every-shard.md), a hub that had dropped nothing was held to 5 replies a second for each vantage. The next round kept that limit.

## How it was learned
That round's misses were not kept. But a simulated one (`plain`, seed 8102, 2,000 prefixes, 10 agents, no inventory, three takeovers) gave a busy router the very same limit in its close.
[A silent router behind a per-packet balancer](silent-router-passed-for-its-neighbours-drops.md) took half of one flow's repeats, which came far faster than that vantage's other probes.
A bucket fits if more of the probes that find it dry are missed than answered. For such a flow that is the toss of a coin, and here it won by one probe.

Now, where most sure misses lie on ways that waver, the bucket must beat that coin by 8 nats, and the recorded misses fit none.
A first form asked for three times as many misses as answers. With it that round learned no limit, and took 254 s for 339. But 3 of 40 synthetic flows still taught one, against 7 before.

## Why it stayed
- A long busy router's limit is doubtful, and gets its trial after 20 s in place of 10 minutes. But the doubt was not saved. Now the saved patience is the short one.
- A trial doubled the rate only while probes waited, and lifted the limit only at the configured rate. One vantage seldom asks that fast, so the trial stopped halfway, and the first rate was saved again. Now a trial that reaches 16 times the rate lifts the limit.

A false limit that no probe waits for is still never tried. It costs no time, but `loads` shows it.

## Tests
`test_a_silent_branch_that_takes_half_of_a_fast_flow_is_no_bucket`, and `test_a_busy_routers_limit_is_soon_tried_by_the_next_keeper_too`.
