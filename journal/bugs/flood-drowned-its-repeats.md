# A wave of lone probes flooded a tight router, and showed no miss

## Who found it

A developer of the budget, a model, by listing each router's drops on `rough` and `field`.

## How it showed

On `small` `field` 77101, a router that allows each source 1 a second dropped 335 of 532 requests and never got a limit.
In a drawn case, a router of 10 a second dropped over 600 of a wave of 1,000.

## Cause

The planner never repeats such probes, so only the shard's own repeats can show a miss. They failed in three ways. A repeat waited up to 15 s for its flow to
show the router before it, which a flow of one probe never does. It then queued behind the wave. And after four in vain, none was ever sent to that router again.

## Fix

A silent probe is repeated after 3.3 s, ahead of the plan's probes. After four in vain, every fifth silence that was probably that router's still is.
Doing so for slight chances too made rounds with limited Unreachables a quarter longer, and spared no replies.

## Test

`tests/budget/test_lone_probes.py`. Both cases failed before.

## Cost

At most one more probe for five silences where an unlisted router was expected.
