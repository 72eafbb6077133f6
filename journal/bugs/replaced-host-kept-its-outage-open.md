# A replaced host kept its outage open, and hid the next

An independent test of the clients and connectors found it.

## How it showed
After the operator named a retired host's successor, no `reachable` came, and a later outage of the origin gave no event. Renaming all its vantages left an outage open too.

## Cause
Witnesses kept their old target and vantage.

## Fix
A new monitor sends them to the map's address for that prefix, and from another vantage if none of theirs is left.

## Test
`test_an_outage_whose_probes_the_job_has_replaced_ends_and_hides_no_other` in `tests/monitor/test_returns.py`.

## Cost
None.
