# A lowered refusal was judged by another branch's answer

## Who found it
An independent test of plain rounds on real processes, beside [an overrun](repeats-took-the-shorter-branch.md).

## How it showed
Last hops at hop 7 or 9, behind a per-packet balancer, were published at 8 or 10. That befell 8 of 36 prefixes.

## Cause
Two probes tell whether a router lowers the hop limit before it refuses. Either could take the other branch and draw another router's answer, which was read as no.

## Fix
After an Address Unreachable, each is sent up to eight times, until the refuser answers it with no hop to spare.

## Test
`tests/shard/test_lowering_behind_branches.py`.

## Cost
Up to 14 further probes, once for each router whose refusals and Time Exceededs come from different addresses.
