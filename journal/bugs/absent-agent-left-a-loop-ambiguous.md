# An agent's short absence left a loop ambiguous

## Who found it

CI, in two fault tests, once a loop with two readings was published as ambiguous.

## How it showed

2 of 90 targets were unfinished among faults, and 1 or 2 of 100 in 3 of 12 stormy rounds.

## Cause

Probes toward a loop's own addresses tell its two readings apart. Unlike a trace's, they do not wait for an agent that is away.
An unsent one was taken to mean that the routers cannot be probed, and that verdict was final.

## Fix

If the vantage is away, the trace is given up and made again, as after any other unsent probe.

## Test

`test_no_block_is_lost_or_traced_twice_among_faults[1]` and `test_rounds_under_faults_keep_every_promise`, both unchanged.

## Cost

A loop is traced again if its agent leaves during these probes. A calm round is as it was.
