# Learning a limit only from drops

## Problem

Any router with more misses than others went down a ladder of rates. Seven further rules got it off again: excuses, pins, calm misses, lossy blocks, strain, wavering and futile verdicts.
`plain`, which has no tight router, still ended with 2 to 7 limits, and `field` with 19 to 56 false ones beside 45 to 56 right ones. The ladder had no rung for today's Linux default.

## Decision

The keeper logs every reply in a ring. When a router has misses, its replies are replayed through token buckets of 18 rates and three kinds. A limit is learned if the misses are the probes
that found more tokens in use than any answered probe did, over three refills, by 12 nats. One test replaces the ladder and its seven rules.

`python -m bench.limits`, in virtual time, seeds 1 and 2. Each cell gives the drops in a first and a second round. The planner changed between the two columns as well.

| routers | 830ce7f | now |
|---|---|---|
| 10 a second | 2.0 to 2.2%; 0 | 2.7 to 3.5%; 0 |
| 6 a second | 4.8 to 5.1%; 0. All learned as 10 | 6.0 to 7.1%; 0 |
| 2 a second | 27 to 32%; 0 | 11 to 13%; 0 |
| 10 for each source | 2.1 to 3.3%; 0 to 1.2%. Learned as 10 in all; 179 to 218 s | 1.6 to 2.1%; 0. 112 to 140 s |
| 1 for each source | 31 to 34%; 0 | 15 to 17%; 0 |
| 1 Unreachable, all targets refused | 44 to 45%; 0.2 to 0.5% | 29 to 33%; 0 |
| the same, some refused | 33%; 21 to 27% | 23 to 25%; 0 |
| 34 of 10 a second, burst 1 | 11.5%; 0.8 to 1.0% | 11.5 to 15%; 1.5 to 1.7% |
| one of two that share an address | 87 to 89%; 49 to 83% | 3 to 6%; 0 |
| 20% loss, no limit | 5 to 6 false limits | none |
| an outage, no limit | 1 false limit in 4 rounds | none |

In the first seven rows every limit now has its true rate and kind. The rows of 10 and 6 a second drop about as many replies as before or fewer, of fewer requests.
A limit that is now found also costs its time: the round with a shared address takes 1,000 to 1,500 s, for 100 to 500 while it overran that router.

## What failed on the way

- **10 nats, and no majority of the sure misses:** 3 false limits under 20% loss. One cause was a bug: replies from before the oldest kept miss counted as clean.
- **Twelve rates, and no rest.** A steady flood at 1.5 or 25 a second was never explained. A bucket that is never full again looks like loss, so a suspect now rests for a second.
- **A tie always to the limit for each source.** While one vantage asks, the two kinds look alike, so most routers were learned twice. It now wins a tie only with Linux's burst.
- **A trial after 1,000 replies** cost 50 to 95 drops each on `field`, more than learning had. It now waits for 10 minutes of the limit.
- **Keeping a piece's limit at a join.** On `field` a router that had given 1,000 replies in 400 s was held to 1 a second. A limit that the whole has outrun now goes.
- **Booking Unreachables by their chance.** Dark prefixes paid for a dozen probes each, and drops lowered the chance. Such rounds took 529 to 686 s. Now the first probe past the router pays in full and goes alone,
  and a prefix that it shows to be dark is free: 262 to 287 s on the same seeds, beside changes to the census.

## Still weak

A limit for Unreachables takes 8 to 20 s to learn, since few of its misses have an answered twin. Pieces of one router that are neither tied nor hosted each get the limit, and together exceed it.

On `field` seed 2, a router of 11 interfaces and 1 reply a second for each source seems tied to a fast hub. It dropped 6,895 replies in 1,300 s. Judging the interface with most misses alone left 3,439 in 1,000 s.
