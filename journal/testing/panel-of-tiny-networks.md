# A panel of tiny networks

Single runs in virtual time, with 6 vantages, 160 prefixes and 130 routers, on seeds 83001 to 83011. Each had a cold and a warm round, and the odd seeds had faults.
The profiles were `rough`, `field`, `narrow`, `plain` with 3% per-packet routers and 10% loops, and `churn` at 50 times its changes, or 150 on the first three seeds. The code changed as it ran.

| rounds with | of all 111 | of the last 52 |
|---|--:|--:|
| a false last hop, distance, ending or alias | 0 | 0 |
| a false link, direct or across a gap | 3 | 2 |
| a false `measured` hop | 1 | 1 |
| paths that mix states | 7 | 2 |
| under 99% of links | 11 | 5 |
| under 95% of paths | 18 | 7 |

Every false link or hop came at 50 times `churn` or more. One link is [mended](../bugs/passing-loop-left-its-way-back.md), and [the others](../bugs/passing-loop-that-few-probes-met.md) were later.
Such a map has 200 to 350 links, so one bundle or one silent branch misses a gate. Four failing networks were run again on the earlier code, and each missed a gate there too.

| not examined further | what it missed |
|---|---|
| `plain` 83009 | 8% of links, all into one router's egress addresses |
| `field` and `rough` 83008 | 6 to 9% of paths had an `unknown` hop, mostly where a silent router lies beside others |
| `churn` 83008 | 16 and 88 of 960 paths mixed states; on the earlier code 218 and none |
