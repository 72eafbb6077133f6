# A tunnel's delay was published for its first link

## Who found it
An independent test against reports from the field.

## How it showed
A link of 1 ms into an MPLS tunnel got 80 ms, and was named the slowest.

## Cause
Label switches send their errors by way of the tunnel's end. The builder ignored the labels that they quote.

## Fix
Links at such an address get no delay. No link is the slowest if a run of them adds more.

## Test
`test_a_tunnels_delay_is_given_to_none_of_its_links` in `tests/maps/test_delays.py`.

## Cost
On two `field` networks, 0.6 and 3.3% of the delays were lost.
