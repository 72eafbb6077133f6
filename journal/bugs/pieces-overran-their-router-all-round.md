# A router in pieces was overrun for the whole round

Unlisted hubs that ignore probes, and half-listed routers, pass for many routers. Each piece stayed within its budget, and no bucket explained its misses.

## Fix
Pieces that miss although they were idle [share one account](../budget/asking-less.md), if that ends the misses. `limits.parquet` keeps it for the next round.

| drawn hub; virtual time, one seed, 60 to 90 s of each round | drops in a first round | in a second |
|---|---|---|
| behind chains of five lengths, without pools | 4,652 in 240 s, over 78 of them | 0 |
| the same, with pools | 520 to 1,491 | 0 |
| 60 ways, 20 a second | 493 to 1,695 | 0 |
| listed by one address, 20 a second | 170 to 272 | 0 |
| 60 ways, 100 a second | 70 | 370 |

## Test
`tests/budget/test_pools.py`.

## Still open
- Nothing prevents the first overrun, and a short one forms no pool.
- A router that holds /128 targets is not helped. Its dropped errors look like dark targets, so no miss is told. One of 30 a second, among fast routers, got 1,200 a second.
