# A trace of a dark prefix went to another target's address, or a blocked one

## Who found it
An independent test of live traces, on real processes.

## How it showed
With `::2/128` a target and `::3/128` blocked, one vantage's trace of the /48 was "on another path", and another's was refused.

## Cause
Each vantage adds its number to a dark `::1`, since probes to one dead address go a few at a time. That ignored how much of the prefix is its own.

## Fix
Vantages spread only up to the highest address that the round's own flows went to. Those keep to a free block.

## Test
`test_vantages_spread_only_over_addresses_that_the_round_found_free` in `tests/api/test_traces.py`.

## Cost
None on `small` 9601, where every dark prefix had room for 600 vantages.
