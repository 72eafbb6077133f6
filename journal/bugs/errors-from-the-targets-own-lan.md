# Errors from a target's own LAN were nobody's

An independent test of pacing overran a listed last hop in two plain rounds on real processes.

| the last hop | before | after |
|---|---|---|
| holds ::1 of its 2,000 prefixes | peak 144, 195 drops | peak 54 |
| the same at 20 a second, with 150 prefixes | 60 drops cold, 174 warm | peaks 14 and 20, no drop |
| refuses from its address on each of 1,000 LANs | peak 148, 253 drops; 177 Echoes in a second | peak 48; 52 Echoes |

## Cause
A Port Unreachable from the target was a host's, and free. A refusal from a new address was a new router's, and so were the alias probes to it.

## Fix
Every fourth such error of an origin, and later every 64th, is followed by a probe that expires at the same hop. The others are charged in turn to what the last 16 found.
Alias probes to untied addresses on targets' LANs share 20 a second, for every 2,048 targets.

A second independent test gave each prefix an origin of its own, and drew 2,077 drops. Each origin's first refusal is now sampled, and is charged meanwhile as other origins' were.

Charging all of an origin's hosts to one account needs no probe, but would take hours for 200,000 that answer.

That left the Port Unreachables of [small origins and /128 targets](small-origins-answers-were-free.md) free.

## Test
`tests/budget/test_gateways.py`. Without the charge, its three routers drop 257 to 1,634.

## Cost
A probe for each sample. Such a last hop now sets its origin's pace: the round of 2,000 prefixes took 175 s.
