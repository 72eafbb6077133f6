# A host that ignores UDP, or refuses it from another address, was its own last hop

## Who found it

An independent tester of the census's fixes, a model, and the developer of the first fix.

## How it showed

Such a host says Time Exceeded to a hop limit of 1, and was published as a router one hop too far.

## Cause

Only a Port Unreachable from the target's own address told it from a router that answers from the
probe's destination.

## Fix

Any Port Unreachable that is a host's counts. If there is none, an Echo Reply or a TCP answer does
that comes back with the same hop limit as the Time Exceeded. A router's would have crossed one fewer.

The emulator gave a host's Time Exceeded the hop limit of its last hop's replies. It now has that of
the host's other replies.

Still open: a host that says Time Exceeded and answers nothing else. A router that answers from the
destination's address, before a dark target, gives the same packets.

## Test

`tests/planner/test_odd_ends.py`: `test_a_host_that_says_time_exceeded_and_refuses_from_another_address`
and `test_a_hosts_time_exceeded_is_told_from_a_routers_though_it_ignores_udp`. The second now drops only the
host's refusals, where it dropped all UDP, so that it also serves rounds of UDP.

## Cost

A round of UDP sends two Echo Requests or more to a target from whose address only Time Exceeded comes.
