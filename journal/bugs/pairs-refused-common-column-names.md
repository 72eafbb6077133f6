# Lists of pairs refused the manual's column names

## Who found it
An independent test of the questions, the API and the client.

## How it showed
`vantage,cidr`, `vantage,ip` and `hostname,prefix` were refused.

## Cause
Each kind of file had its own list of names.

## Fix
They share the lists. The new names count only where a column has no other, so a file with both `target` and `ip` reads as before. Vantages take `hostname` too.

## Test
`test_pairs_take_the_common_names_of_columns` and the next in `tests/inputs/test_network.py`.

## Cost
None.
