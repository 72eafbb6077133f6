# `path` showed 3 s for a router 0.1 s away

## Who found it
An independent test of the questions, the API and the client.

## How it showed
A last hop had the time of an Address Unreachable that had waited for neighbour discovery. Of 9,083 hops, 818 were blank though their vantage had met them, and only 1,589 had its quickest time.

## Cause
The time was the least of the replies that bear on the path, of any kind. Those are few of the vantage's.

## Fix
The builder saves each vantage's quickest time to each address, without refusals that may have waited (`maps/times.py`). On an older map, `path` works them out from all replies.

## Test
`test_a_hops_time_is_the_quickest_toward_any_prefix` in `tests/maps/test_delays.py`.

## Cost
12 bytes for each address and vantage that met it. On an older map, one `path` reads every reply.
