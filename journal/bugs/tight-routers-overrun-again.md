# Unlisted tight routers were overrun again in later rounds

## Who found it

An independent tester of odd networks, a model, and the project's own records.

## How it showed

On `field`, such routers dropped 3 to 4% of their requests in a second round. Last hops of 6 a
second dropped a third.

## Cause

Most drops were never repeated, so they showed no miss. And a router whose misses went on at the
foot of the ladder was excused: all its limits were lifted, and it was flooded.

## Fix

The shard repeats a silent probe that an unlisted router may have dropped, for as long as that pays.
An excuse lifts only limits that the router has outrun, and ends when most probes draw nothing.
Replies alone decide a trial at 1 a second. On `small` `field`, seeds 77101 and 77102, second rounds
dropped 1.5 and 1.3%. Repeats without the other changes gave 3.8 and 11%.

Two faults followed from that. Misses at the foot of the ladder kept putting the trial off, so a router
with a burst of 1 crawled for minutes: they no longer do, and if they keep coming it returns to 10 a
second. And the census's probes past a router passed
its limit on Unreachables unbooked: the shard now marks them. Marking every probe that names no router
was tried, and made such rounds half as long again. With both, second rounds dropped 1.5 and
1.0%, and first rounds 7.7 and 2.7%. In that worse one, a router that limits each source ended at 10
a second, and dropped three quarters of its requests.

A limit is still learned only by overdrawing it, and one that seldom bites stays unknown.

The ladder has no rung between 10 and 1 a second. A router of 3 a second outruns the lower ones, stays
at 10, and dropped 16% in a second round. [Two rungs were added later](limit-between-rungs.md).

## Test

`tests/budget/test_overruns.py`:
`test_tight_routers_that_nobody_listed_are_spared_in_the_next_round`. In
`tests/budget/test_learned_limits.py`, three tests that expected a limit to be lifted without being
outrun now expect it to stay; `test_an_excuse_lifts_only_what_has_been_outrun` is new.

## Cost

Seed 77101 took 974 s in place of 306 in its first round, in virtual time. More limits are found,
and are kept.
