# A refusal after 18 s was published as dark, and crawled at a tight last hop

Found by a model from vendors' defaults: IOS XR seeks a neighbour for 18 s, and allows one error a second.

## Cause
No probe waited more than 5.6 s. The agent reported the refusal as late, and only the budget heard of it.

The crawl had the same root, also at 3 s. A probe with a short wait took the refusal for a silence. The sample then asked nine more hops on several flows, and every
silence was checked again. Each of those cost a token and a further slot, at 0.4 slots a second.

## Fix
`shard/lateness.py` learns how long refusals take, by prefix, router and origin, and lengthens the wait of probes that will draw one. Every dark end is asked past
again after 40 s, so that second look draws the refusal, and the census goes on as for a lost one. Agents now remember a probe for 40 s. Delays over 3.6 s are saved, for a successor.
A target that was refused late and is still dark when its block is done is traced once more.

A wait of 20 s for all was not tried: 72% of targets are dark, and each has three waits in a row. Nor does the late result itself become a row: its probe is saved as unanswered, and has its receipt.

## Test
`tests/planner/test_refusals.py`, the first four.

## Cost
Virtual time, 3 vantages, 18 prefixes behind last hops of 1 a second:

| refusal after | before | waits only for delays over 3.6 s | for all over 1 s |
|---|--:|--:|--:|
| 0 s | | | 138 s |
| 3 s | 19 min, by the finder | 1,149 s | 251 s |
| 18 s | not ended at 600 s | 342 s | 298 s |

With 30 prefixes refused after 3 s, and a limit of one Unreachable a second, a round took 984 s before and 432 s with these waits. Nearly half of its refusals went to long looks:
nine probes of one flow, queued one behind the other. Those now get the refusal that the first has drawn, without being sent: 308 s.

With all later changes the 18 s round takes 349 s. On real processes it took 359 s, once.
One round each of `small`, before and after this fix and those for deaf, unrouted and fitful vantages: `plain`, 2,000 prefixes, 276 and 271 s, both with 266,000 probes.
`internet`, 1,500 prefixes: 6,855 and 4,064 s, with 5 wrong endings and none.

In the first 18 s nothing is known, and such a router still drops some 60 replies.
