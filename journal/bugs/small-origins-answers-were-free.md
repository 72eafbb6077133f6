# A router that held small origins' targets was overrun

## Who found it
An independent test of the fix for [errors from a target's own LAN](errors-from-the-targets-own-lan.md).

## How it showed
A listed last hop holds the target's address in each of 2,000 prefixes. Virtual time, the first 15 s, at a budget of 100:

| targets | peak and drops before | after |
|---|---|---|
| two for each origin | 1,260 and 9,354 | no overrun |
| /128s, behind one router | 323 and 933 | no overrun |
| /128s, behind four routers | not run | 124 and 68; no overrun with the second fix |

## Cause
A target's Port Unreachable was free until its origin had given four. A /128 was never sampled, having no other address at which a probe could expire.

## Fix
The first such error of every origin is sampled and charged, as refusals already were. That removes a special case.
Nothing tells a /128 that a router holds from a host, so all that lie right behind one router count as one router.

Behind several routers, that was several shares. A second fix has each sample ask by another flow too, and joins the two routers before the target.
Their replies must have equally far to go. Otherwise uneven branches would chain a region's real last hops, and hold all its hosts to 42 a second.

## Open
A tight budget, since no packet says which listed router holds the address. And ways in that only other vantages take: joining those was not built, since multihomed targets would chain their providers' routers.

## Test
`tests/budget/test_gateways.py`. A router of 30 a second is expected to fail.

## Cost
One probe for each origin with a host that answers, and a second for each sample of /128s. Hosts that are /128 targets answer at most 42 times a second behind one last hop.
