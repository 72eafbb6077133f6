# With ICMP or TCP, a host was its own last hop

## Who found it

A developer, a model, as a limit of the fix for UDP.

## How it showed

A host that says Time Exceeded to a hop limit of 1 was published as the last hop of its own prefix,
one hop too far.

## Cause

Only a quote tells such a host from a router that answers from the probe's destination, and neither
an Echo Reply nor a TCP answer has one.

## Fix

If the next hop limit reaches the target, the shard asks it by UDP, once for each prefix. That flow
may take another branch, so it finds its own distance from a quote, and then asks for the Time
Exceeded there. A host that ignores UDP is still taken for a router.

## Test

`tests/planner/test_odd_ends.py`:
`test_a_hosts_time_exceeded_is_told_from_a_routers_by_any_protocol`.

## Cost

A round of ICMP or TCP sends 2 to 12 UDP probes to each such target.
