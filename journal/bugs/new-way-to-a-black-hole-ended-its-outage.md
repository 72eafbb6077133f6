# A new way to a black hole ended its outage

An independent test of monitoring found it. No release had it.

## How it showed
A provider's router dropped all traffic to a dark origin. When that traffic came to it by another link, `reachable` followed, and the outage never opened again.

## Cause
The router now answered from an address that the map lacks. Such a stop is too little to open an outage, since it may be the last router's. The same doubt was enough to close one.

## Fix
A lost pair stays lost until something shows its return: the target's answer or usual refusal, a mapped router past the stop, or a trace of the mapped length.
A first fix compared only the hop of the stop, and was never reached while the map had the whole way.

## Test
`test_a_new_way_to_the_router_that_drops_ends_no_outage` in `tests/monitor/test_returns.py`.

## Cost
No new kind of probe. Two cases with dark targets needed [a later fix](dark-outage-was-judged-by-length.md).
