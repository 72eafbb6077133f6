# One peer's failure on an exchange was blamed on another

An independent test of cases from the field found it.

## How it showed
The second peer's failure named the first, as flapping, with the paths of three peers.

## Cause
Two addresses of one /64 were taken for the two ends of a link, and so for its two directions.

## Fix
`Wires.are_mates` also requires that the subnet has no third member, and that the two follow no common router.

## Test
`test_members_of_an_exchange_are_not_one_link` in `tests/monitor/test_links.py`.

## Cost
None.
