# A balancer near a vantage passed for far routers' drops

The full-size map of seed 940401 called four routers `dropping`, and charged 5,775 silences to 219. The network loses nothing, and its routers had dropped one reply in all.

## Cause
[Misses on a way that wavers need a learned limit](silent-router-passed-for-its-neighbours-drops.md). A way is a vantage and an origin, and it wavered only once two addresses had answered one of its flows at one hop.

All four routers' misses came from one vantage. At its fourth hop is a per-packet balancer with branches of two lengths, so every later hop limit ends at one of two neighbours.
Each of the four is next to a silent router. Proofs repeat only the two hops around such a gap, and each of those shows one address or nothing: one flow got 71 answers and 75 silences.
So those ways never wavered, though 84 others of that vantage did. It had 5,074 of the silences, and a second vantage, with 178 wavering ways, had 661.

## Fix
If at least three of a vantage's ways with misses waver, and at least a quarter of them, the balancer may lie before its ways part. Then all its misses need a learned limit. Other vantages' misses at the same router count as before.

Both bounds were chosen on this map, where the two vantages had shares of about a half and three quarters. Five more of its 600 vantages meet them.

| results | misses charged, before and after | routers called dropping |
|---|---|---|
| all of that map's `hops.parquet`, replayed | 5,775, 40 | 4, 0 |
| `field` 951, with 300 prefixes and 6 vantages, in virtual time | 985, 985 | none |
| `internet` 952, likewise | 2,602, 2,602 | the same 5 |

No router keeps more than 9. The file has no quoted hop limits or late answers, but the replay found the same 5,775. The whole map was not built again.

Not taken: doubting only the ways through an address that has wavered for that vantage left 479 misses, 47 of them at one router, where 50 can raise the alert. Doubting every vantage with one wavering way would have covered 91.

## Left
- A router with no learned limit that drops only such vantages' probes is not flagged.
- The running round's count, in `status` and the metrics, still judges each way alone. Whether it flagged these routers was not checked.

## Test
`test_a_balancer_near_a_vantage_is_on_ways_that_do_not_show_it` in `tests/maps/test_loads.py`. Its first case failed before. The others keep true drops.
