# The file of `drain --out` was refused as `--pairs`

## Who found it
An independent test of the questions, the API and the client.

## How it showed
`+44-london` was written as `'+44-london`, and the map had no such vantage.

## Cause
The writer guards cells that a spreadsheet would run. No reader took the guard off.

## Fix
Lists of pairs and watch lists do, by the same pattern. A name that already begins with such a quote gets another.

## Test
`test_names_that_start_like_formulas_are_read_back` in `tests/maps/test_drains.py`.

## Cost
None.
