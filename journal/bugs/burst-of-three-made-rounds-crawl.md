# A listed burst of 3 made rounds crawl

## Who found it
An independent test of plain use, on real processes. After five minutes, listed routers of 100 a second had given 100 to 170 replies, with thousands of probes waiting.

## Cause
Any listed router with a burst of 3 or less was *frail*: streams never forget it, and a chance of 1% there costs a third of a slot. Where such routers are common, every probe paid at dozens of them, and the whole fleet sent 27 a second.

## Fix
Frailty follows the chance that random arrivals empty the bucket, which also depends on how fast it refills. A bucket of 3 that gains 100 a second is treated as any other tight router.

Virtual time, 8 vantages and 120 routers, all listed at 100 a second:

| burst | frail | not frail |
|---|---|---|
| 10 | | 135 s |
| 3 | 8,087 of some 21,000 replies after 300 s | 177 to 204 s on four seeds, no drop |
| 2 | not run | 262 s, no drop, one seed |
| 1 | not run | 12 drops |

Bursts of 1 and 2 stay frail at that rate, since one clean run is too little for a promise. A large network of such routers is still impractically slow.

## Test
`tests/budget/test_small_bursts.py`: 640 replies in 60 s without the fix.

## Cost
None measured.
