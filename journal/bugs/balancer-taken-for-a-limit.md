# A per-packet balancer got a router a limit of one reply a second

## Who found it

Another developer, a model, by running an existing test on 16 seeds.

## How it showed

With per-packet branches of two lengths before the last hops, 3 to 5 of 16 simulated rounds of 90
targets had not ended after 1,800 s.

## Cause

The address at the end of the long branch shares its hop with silence, so it has misses and never
wavers. The census now starts more slowly, so the router had not outrun the lowest rung when it was
put there. It then failed every trial, since most of its slots went to probes that it does not
answer.

## Fix

A miss on a way from one vantage to one allocation where any flow has wavered counts as wavering.
That lifts a fresh limit below 10 a second, once. A long look's first probe is no longer booked by
the census as well as by the shard, and a vantage's checks wait for other replies before they ask a
hot router.

## Test

`tests/planner/test_odd_paths.py`: `test_per_packet_branches_of_unequal_length_end_no_path_early`.

## Cost

Such rounds still take from 190 s to over 600 s of virtual time. A router beside such a balancer
that truly allows one a second is overrun once more.
