# A shard that keeps crashing never ends a loop through a silent router

Later cured: see [a successor replays saved results](../fleet/replaying-saved-results.md).

## Who found it

A developer, a model, in a check of the whole.

## How it showed

`hopfleet demo --faults --rounds 2 --seed 99701` had 2,997 of its 3,000 last hops after some 17 minutes, and no more when it was stopped after an hour, on an overloaded machine. Its shard restarted every 10 to 135 s.
In virtual time, twelve of its prefixes take 204 s, 268 s with a crash every 90 s, and do not end with one every 60 s.

## Cause

The three prefixes loop through a silent router. A trace of one waits out a silence at every other hop, and takes some 20 s. The vantages enter by different addresses, so several are asked in turn. Nothing is saved before the verdict.

## Fix

None. One was tried: saving each further way into the loop that had been tried, so that successors share them. It changed nothing, since the time goes to the first opinions.
Those would have to be saved whole, or their silences replayed, [which an outage makes unsafe](takeovers-on-a-tight-budget.md). Nothing saved is lost meanwhile.

## Test

`test_a_round_behind_a_silent_router_ends_while_faults_go_on` in `tests/shard/test_slow_rounds.py`, whose second case is expected to fail.

## Cost

None.
