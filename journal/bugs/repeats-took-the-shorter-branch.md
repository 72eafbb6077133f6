# A proof's repeats reached neighbour discovery by a shorter branch

## Who found it
An independent test of plain rounds, on real processes.

## How it showed
Listed last hops lay behind per-packet balancers with branches of one and three routers, and their targets were dead. 7 and 11 of 18 dropped 129 and 233 replies. Unlisted, they got false limits.

## Cause
A probe was exempt from the guard for neighbour discovery if its flow had expired at that hop or later. Behind such a balancer that reply came by the long branch. Repeats on the short one got past the last hop, and were refused in one bunch.
They also seemed lost, since they did not wait for that, so the proof sent ever wider waves.

## Fix
A flow vouches for nothing once one of its hops has had two responders, for that vantage and origin. Nor does it for repeats toward a prefix that has needed discovery, and those wait for a late refusal.
Such probes are exempt only four hops before their vantage's furthest reply.

Marking a whole origin was rejected: with 600 vantages nearly every origin has some per-packet way.

## What it left
A flow's first probes go before anything wavers. In virtual time, no round of 6 dropped a reply with branches two hops apart, and 1 of 6 dropped one with four; near variants of the fix dropped up to 4.
Trusting no flow toward a prefix that needs discovery gained nothing: 2 of 12.
A later independent test, with branches six hops apart, dropped replies in five of five real rounds, by flow or by packet. The guard's margins were two and four hops, and [are gone](long-branch-spoke-for-a-short-one.md).

## Test
`tests/budget/test_bunched_errors.py`, which dropped 37 and 43 replies without the fix, and `tests/shard/test_discovery.py`.

## Cost
The test's two rounds take about 160 and 125 s, against 112 and 161. The last links toward a dead address are proved two or three probes at a time.
