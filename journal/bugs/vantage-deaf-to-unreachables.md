# Vantages that hear no Unreachables made targets dark

Found by a model from public reports. A filter admitted Time Exceeded only, at two of three vantages. 24 of 60 targets were `dark` and `agreed` in virtual time.

## Cause
A vantage counted as hearing if its first hops answered. Nothing showed that it could hear an ending.

## Fix
`planner/census/hearing.py`. There are two kinds of ending, routers' refusals and hosts' answers, since the usual traceroute filter admits Port Unreachable alone. A vantage
that has found a dark end and not yet heard a kind is sent toward a prefix where another did. If six probes draw nothing while that other is answered, it is deaf: it finds no more
ends, its dark ones are traced again, and `status` names it. It still walks paths. While nobody has heard a kind, two other vantages try each dark end, up to 500 in a shard.

A Port Unreachable from the vantage's own gateway would be a cheaper test, but the filter may lie further on.

## What failed
A scout's refusal counted if its sender had the last hop's identity. But identities join any two ends of one prefix's paths, so a provider without a route made two sound vantages deaf.
Now a sender that leads on is no beacon, and verdicts fall with their beacon.
With 11 of 12 deaf, six ends were traced again by a vantage that had not been judged yet. So where more are deaf than have heard, only those that have heard find ends.

## Test
`test_a_deaf_vantage_makes_no_target_dark`.

## Cost
At most one probe for each vantage, kind and shard, if it hears. Where no target is ever refused, two silent probes for each dark end. That network: 84 s before, and 100 s.
