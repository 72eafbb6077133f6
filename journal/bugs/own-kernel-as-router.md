# The agent's own kernel passed for a router

## Who found it

An independent tester of the wire, a model.

## How it showed

While the gateway did not answer neighbour discovery, targets were `traced` with the vantage's own
address as their last hop. After a whole round of that, the map replaced the good one.

## Cause

Linux answers each queued probe with an Address Unreachable over the loopback device. The agent took
it for a reply, so the vantage counted as hearing and no outage was waited out.

## Fix

The raw link's filter drops whatever comes over the loopback device, from any of the machine's
addresses. The parser drops a packet from the vantage's own address on either link.

## Test

`tests/packets/test_replies.py`: `test_the_vantages_own_kernel_is_no_router`.
`tests/agent/test_linux_routers.py`: `test_a_dead_gateway_draws_no_reply`.

## Cost

Not measured.
