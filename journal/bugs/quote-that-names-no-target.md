# Routers that quote a compact routing header were published as silent

## Who found it
A review of the project's records.

## Cause
An agent finds a probe by its target and tag. A compact routing header (RFC 9631) names its stops by numbers that only the network knows, so the quote holds the next stop and no target.

## Fix
Under any routing header that has stops left and whose type cannot be read, the target counts as unnamed. The agent then takes the latest probe with that tag. Its port and the agent's key must still match.

## A quote that ends before the tag
It names the flow, and not the hop limit. Matching by elimination was worked through and not built: it is safe only if no other probe of that flow went unanswered in the last 20 s, since errors come late. The census begins every trace with such probes. So it would either miss the same routers, or publish them at a false hop.

So the hop limit went into the payload length, which even a bare IPv6 header has. The agent takes the oldest awaited probe with that target, length and flow label (or port, if the label was erased).
A SYN must carry no data, since a reset would acknowledge it and spoil the tag. It gets empty options, which give only 11 lengths. A quote that fits SYNs to two hops is dropped; the repeats that prove a silence go to one hop, and are matched.
A quote of only the IPv6 header whose flow label was erased on the way is still dropped. The emulator's useless quotes, whose routers count as silent, now end inside that header.
Probes grow by 2 bytes a hop. `test_a_quote_without_a_tag_finds_its_flow_and_hop_limit`.

## Test
`test_a_quote_that_does_not_name_the_target_is_matched_by_its_tag`.

## Cost
One dictionary entry for each remembered probe.
