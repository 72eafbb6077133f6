# A live trace called a changed path "as mapped"

## Who found it
An independent test of the questions, the API and the client.

## How it showed
A prefix that now looped in the backbone, one that now drew "no route", and a path that skipped two routers were all `as mapped`.

## Cause
Any two loops were equal. Endings were compared only at the very address that rounds probe, and codes never. Only new routers were looked for, and no lost ones.

## Fix
`api/comparison.py`. Every trace must get to the mapped last hop, and meet mapped routers at their distances. Only the endings that depend on a host need the same address.

## Test
`test_every_vantage_compares_its_end` and `test_a_trace_is_compared_with_the_map` in `tests/api/test_traces.py`.

## Cost
On three unchanged `small` networks, up to 3% more traces are marked `branch`: they take a known link that their mapped path lacks.
