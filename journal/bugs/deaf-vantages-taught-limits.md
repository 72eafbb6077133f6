# Deaf vantages taught false limits

An independent test made two of four vantages deaf for 20 s. Then 8 to 14 healthy routers had a learned limit of 10 a second, which later rounds kept.

## Cause
A silence was a sure miss if its flow was ever answered at that hop, whether or not the vantage heard anything at the time. Where limits are common, many sure misses give a router the commonest.

## Fix
After five silences in a row, a vantage's misses wait for its next reply. If that takes over 3 s, they are forgotten, and so are those that later twins would confirm.

## Test
`tests/budget/test_deaf_vantages.py`. It failed at 5 of 6 times of the outage, and now at none.

## Cost
No probes. A vantage that asks nothing but one flooded router for 3 s tells none of those misses.
