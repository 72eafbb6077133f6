# Stalled machines gave busy routers false limits

A full-size round without any tight router ended with 383 limits, of 20 a second in the median. They were learned while machines stalled, and replies came late or were lost in bursts.

## Cause
A dozen misses at a busy router fit some bucket by chance. Each such limit then made the same one likelier at its neighbours, and a trial waited for ten minutes of it.

## Fix
- Misses beside a late reply count for nothing, nor do those of a vantage that heard nothing from four routers. A new limit is lifted if most of its misses are so taken back.
- A router's busiest second of the round refutes a lower bucket.
- Others' limits say nothing of a router that has given 1,000 replies. A limit there, or one behind which five minutes of probes wait, is tried after 40 s.

## Test
`tests/budget/test_stalls.py`. No full-size round has been run since.

## Still open
With a stall every 6 s in which all replies are lost, 2 of 12 rounds on new seeds still ended with a false limit, after [stricter tests](../budget/misses-must-follow-the-rate.md).
Misses are not yet compared across vantages, which would show that.
