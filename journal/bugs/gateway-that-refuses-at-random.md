# A gateway that refused 3% of its probes made a round ten times as long

Found by a model from public reports of congested home lines.

## Cause
Each such refusal did not come again 40 s later, and so passed for a change of route. Its prefix was traced again, which drew the next ones.

## Fix
`shard/flukes.py` sends the probe again before any planner sees a suspect refusal: one from the first two hops, from a router that its flow has passed, or from one whose refusals
mostly do not repeat. A steady refuser is believed after one repeat, for that vantage and origin. The refused probe is saved with the purpose `fluke`.

A provider that lacked two origins for 30 s in every 90 held a round for 1,004 s, and left a target `unstable`. Once a flow gets through that such a router was believed to refuse,
its repeats are spread over 40 s: 486 to 619 s. Its old refusals still made every silence toward those prefixes its drop, so it was throttled. They are now forgotten: 245 and 247 s.

## What failed
Saving it without a prefix was not enough: beside the true answer it looked like a per-packet balancer, and two links became doubtful.
Believing a router for all origins after two refused repeats let eight flukes through in one round of three tests, which then took 315 s.
Doubting every router that leads on would hide the refusals of a last hop with a tight limit, whose repeats are dropped.

## Test
`test_random_refusals_near_a_vantage_change_nothing`.

## Cost
Virtual time: 696 s before, and 74 s, as without the fault. With 60 targets, 20% at the gateway takes 199 s, and 3% at the core for all vantages 236 s.
Where six routers that each serve one origin refuse 5%, some pass before each is known: 410 s, and 6 of 60 pairs kept such a refusal as their ending.
