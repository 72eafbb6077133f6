# Networks drawn by hand

## Problem

The fleet passed on generated networks, and gave wrong maps on a dozen routers that behave as real ones
do. Each such behaviour needs a test of a few lines, which the same emulator and audit can judge.

## Routing as drawn

A second forwarder for drawings would have let them disagree with the audit's truth. So a drawing is one
routing domain of the ordinary emulator, and only its link costs and distances are special.

- Equal costs for whole chains, as the planner's scripted tests use, tie only chains with the same two ends.
  A link now costs the depth that it gains in the drawn graph, so any two drawn ways tie, and no way back
  is ever shorter. The price is that chains may not run in a circle; loops are a target's fate.
- With shortest paths alone, `core agg# hub edge#` is a balancer over all `agg`s, not one way for each site.
  Routers off a site's chain get no route to its last hop. A link failure must therefore open no route.
- A route change is a link that fails at a set time, beside a reserve that costs one more. That reuses
  convergence and the audit's states. The audit used to know only the first and last state, and now tries all.

## What the truth is when a vantage is blind

A router that drops probes, drops Time Exceeded or resets the hop limit ends every flow from its vantage.
Links behind it are not visible from there, and that vantage's path ends at it. It is never a last hop,
which the audit would otherwise have accepted as "the last to answer on some flow".

## A limit that the fleet was not told

A router of 10 a second with burst 5 can answer 14 in one second and drop none, and no tracer can notice.
So the sliding second is judged against the configured rate, and the true limit by its drops alone.

## Three claims, not one

"Nothing false" can be met by rules for publishing, "the right answer" needs a planner that sends the
probes, and the budgets need a calendar. Each claim is its own test on one shared round, so progress on one
shows. When the cases were written, 286 of their 441 tests failed. A planner could spin while virtual time
stood still, which no limit on virtual time ends, so a round also has a limit on CPU time.
