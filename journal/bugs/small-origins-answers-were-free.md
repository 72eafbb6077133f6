# A router that held small origins' targets was overrun

## Who found it
An independent test of the fix for [errors from a target's own LAN](errors-from-the-targets-own-lan.md).

## How it showed
A listed last hop holds the target's address in each of 2,000 prefixes. Virtual time, the first 15 s, at a budget of 100:

| targets | peak and drops before | after |
|---|---|---|
| two for each origin | 1,260 and 9,354 | no overrun |
| /128s, behind one router | 323 and 933 | no overrun |
| /128s, behind four routers | not run | 124 and 68 |

## Cause
A target's Port Unreachable was free until its origin had given four. A /128 was never sampled, having no other address at which a probe could expire.

## Fix
The first such error of every origin is sampled and charged, as refusals already were. That removes a special case.
Nothing tells a /128 that a router holds from a host, so all that lie right behind one router count as one router.

## Open
Behind several routers, that is several shares. Joining the routers that come before one target was not built: uneven branches would chain a site's real last hops, and hold all its hosts to 42 a second.

## Test
`tests/budget/test_gateways.py`. The last row is expected to fail.

## Cost
One probe for each origin with a host that answers. Hosts that are /128 targets answer at most 42 times a second behind one last hop.
