# A bundle was missed though a probe had met the router before it

## How it showed
`small` 61002 had 98.74% of its links. Of the 16 that it lacked, 15 were one bundle, which half of one vantage's flows cross toward 8 prefixes.

## Cause
No search went through the fork before it, which other trees had made familiar. Sorting met the other branch twice. But that router was known from other trees, so it made no lead.

## Fix
A flow of sorting or of a spot that meets a known router off its tree is followed until it rejoins it, once for each tree and router (`planner/leads.py`). A new interface on the way is a lead.
That network then had 99.92%. The branch is not added to the tree.

## Test
The last one of `tests/planner/test_rare_ways.py`.

## Cost
Leads take about 2,300 probes of that round's 325,000.
