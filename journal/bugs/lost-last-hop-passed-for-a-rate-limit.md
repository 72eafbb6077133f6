# A lost last hop passed for a rate limit, without end

An independent test of the documents' promises found it, on real processes.

## How it showed
The link to a customer's only router was cut, or its prefixes were dropped just before it. The targets were dark. No event came, and `pair_reachable` stayed 1.

## Cause
A trace toward a dark target fell short only if it lacked two routers, since one may be out of tokens.

## Fix
The silent flow is asked twelve times in a minute, each time before another prefix's flow to that router (`monitor/silences.py`). If it never draws a reply, and the router either answers no probe of the monitor or answers half of the others, no rate limit explains it.
The router's silence then counts as any other loss. Its link is not blamed if a probe to its own address still crosses it.

## Test
`test_dark_targets_that_lose_only_their_last_hop_are_an_outage` in `tests/monitor/test_returns.py`. `test_a_rate_limit_is_no_event`, at one reply in 50 s, still passes.

## Cost
Such an outage is told a minute later than others. It draws up to 24 probes a minute for each router. A last hop that stops sending errors altogether gives the same packets, and now gives `unreachable`.
