# Unlisted tight routers lost their limits, and were flooded in a second round

## Who found it

A developer of the budget, a model, who measured second rounds of `field`.

## How it showed

On `small` `field` 99401 with two shards, such routers dropped 4.1% of their requests in the second round. One of 10 a second began it with its true limit, lost that, and dropped 1,730 replies.

## Cause

Its identity seemed to have outrun 10 a second, which the router cannot. Presumably it held another router's address for a while. That counted for ever.
A per-packet balancer on its way then excused it, and the excuse bore two misses for each reply. But in a flood the twins are dropped too, so two thirds of the probes were lost with half a miss for each reply.

Two routers that limit each source fared alike. One had once seemed to outrun that rung. The other lost its limit to three lost replies.

## Fix

A limit causes misses only while the router answers about as fast as the limit allows. Loss and balancers cause them at any rate. So misses at 7 to 15 replies a second are weighed against those below, apart from any excuse.
They pin the router at 10 a second until it outruns that anew. If its misses go on there, the pin goes for good: a busy router beside a balancer would otherwise never get past that rate.

An earlier round's limit starts pinned, and takes 8 calm misses to lift, for 2. What one source has outrun counts for a minute.

One more limits each source, has ten interfaces, and lies in a block that passes for lossy. Its misses stayed within what that excuses, and it kept the second round at 2.2 to 2.5%.
But loss does not hold a source to one reply a second for 15 s on end. While that lasts, only the least tolerance applies. Forgetting the calm misses of pieces once they are joined was tried first, and did not help.

## Test

`tests/budget/test_excuses.py`. The cases that expect a limit failed before.

## Cost

Second rounds of `small` with two shards, in virtual time, one run each. The later ones include [the last hops' precautions](limited-unreachables-in-a-second-round.md) and other changes to the planner. Only the first row had the final rules.
No listed router was overrun in any.

| network | dropped before, % | after | seconds before | after |
|---|--:|--:|--:|--:|
| `field` 99401, which this was tuned on | 4.1 | 1.4 | 1,854 | 1,943 |
| `field` 99402 | 0.95 | 0.87 | 2,562 | 2,580 |
| `field` 99403 | | 1.6 | | 1,729 |
| `rough` 77101 | 2.5, at an earlier commit | 0.47 | | 2,900 |

The time goes to routers that are now held to their true limits. Most remaining drops are at routers that limit only Unreachables.
