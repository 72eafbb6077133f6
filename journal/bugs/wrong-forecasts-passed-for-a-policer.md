# Wrong forecasts passed for a vantage's policer

On a clean network of 600 vantages and 400,000 prefixes, 32 vantages were named as policed and held to between 2 and 40 probes a second.
Every tree waits for every vantage, so the round fell from 48,000 probes a second to 4,000. It was cancelled after 17 minutes, at 41%.

## Cause
A silence where a router was probably due is told as a miss, and again as a sure one if its twin is answered. Both kinds counted against a vantage.
The search for last hops makes the first kind in spells, and the end of a spell passed for a cure. Four of seven vantages that were looked at had no silence that a repeat had answered.
Small rounds never give one vantage enough of them.

## Fix
Only sure misses count against a vantage. Under real policers they are 55 to 90% of all.

## A wrong guess
A per-packet balancer with uneven branches does give sure misses, and its last hops were shown as dropping replies. But none of the five vantages with most of those was slowed.

## Test
`test_only_sure_misses_slow_a_vantage` in `tests/budget/test_backoff.py`.

## Cost
Six drawn rounds with real policers took 188 to 526 s in virtual time, against 192 to 470. Each policer was still named.
