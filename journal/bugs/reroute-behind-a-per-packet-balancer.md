# A per-packet balancer can pass for a reroute

## Who found it

A reader of the project's own records, a model.

## How it showed

With 30% of balancers per packet, 3 of 5,900 pairs had once been called rerouted on a network that stood
still.

## Cause

One probe that two routers answered in the two rounds is the proof of a reroute. A per-packet balancer that
neither round noticed gives the same two packets.

## Fix

None was made, since it could not be reproduced. 48 simulated networks of 3 vantages and 300 prefixes, with
30% of balancers per packet, were each mapped twice unchanged (seeds 1 to 48, at 6322917 and 8bc50b5). No pair
of about 38,000 was called rerouted. On 12 such networks without those balancers, changed between the rounds,
785 were.

Considered: asking for repeats in both rounds. Most proofs are single probes of the census, so that would turn
nearly all true reroutes into unconfirmed ones. The manual keeps the limit.

## Test

None shows it.

## Cost

None.
