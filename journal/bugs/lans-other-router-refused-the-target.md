# A target that answers was called unreachable, where its LAN has two routers

## Who found it
An independent test of maps, on real processes.

## How it showed
Both routers of a LAN permit the server and refuse its neighbours. 8 of 128 pairs ended `unreachable`, as their own ending.

## Cause
[An earlier fix](vantage-without-a-route-reached-its-target.md) set a refusal of another address aside only at the last hop, or at a router from which no link leads on. The LAN's other router also served a customer.

## Fix
It is also set aside at a router that follows the same one as the last hop, or at which balanced flows end beside it.

## Test
`test_the_other_router_of_a_lan_refuses_only_its_other_addresses` in `tests/maps/test_watched_endings.py`.

## Cost
A pair that such a router alone refuses gets its prefix's ending, marked `borrowed`.
