# A firewall passed for the routers behind it

## Who found it
A model that reviewed the alias code. The manual listed it as a limit.

## How it showed
All addresses behind a firewall that rejects UDP with Port Unreachable, as Linux does by default, were published as one router.

## Cause
Any Port Unreachable from another address named an alias.

## Fix
The address's Echo Reply must come back over as many hops as the refusal did. An Echo Request that draws an error ends the match. If there is no answer at all, a UDP probe that is one hop short
must expire at another router than the refuser. Linux quotes the lowered hop limit, so that probe expires at the firewall itself.

A firewall that refuses before it checks the hop limit, and silently drops Echoes, gives these probes the same answers as a router that answers no Echo. So the map's builder
takes no alias from a source that refuses for both ends of a link. The firewall's own address counts, if it has one on the path.

Still open: no link joins any two of those addresses, as when the firewall is silent and hides only parallel routers. Comparing the refusal's hop limit with that of the address's own
Time Exceeded would settle it. That was not built: wherever ways back differ in length, it would lose true aliases.

## Test
`test_a_firewall_is_no_alias_of_the_routers_behind_it` in `tests/aliases/test_false_aliases.py`. `test_a_firewall_that_drops_echoes_is_no_alias_in_the_map`, in the same file. The open case is expected to fail.

## Cost
One Echo Request for each address with a common source, and one more error where it is unanswered. A lost reply to that loses the alias.

## Later: a second sign
The builder now makes that comparison (`maps/common_sources.py`), and the open case passes. The budget still joins such addresses, which costs only time.
Asking for equal distances lost 25 of 798 true common sources on four `small` rounds. So only a refusal from nearer than every reply of the address is refused. No probes were added.
