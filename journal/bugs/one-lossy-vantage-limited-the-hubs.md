# One lossy vantage gave scores of hubs a limit

A cold round of `meridian` 300312 at cbfe84b3 learned limits of 40, 50 and then 10 a second at over 70 addresses, and stalled behind them. The network has no tight router.

One vantage left half its repeats unanswered, at 25 hop limits and all round long, as if behind a per-packet balancer. Its proofs come in waves, so it missed just when a router was busy.
Two rules took that for a bucket, once any router had a limit:

| rule | fault | now |
|---|---|---|
| a drained bucket drops only when it is crowded | it compared that vantage's waves with other vantages' calm probes | only vantages that miss are compared, as in the main fit |
| a router that goes on missing gets the commonest limit | two limits among 200,000 identities counted as common | only where one router in 500 has a limit |

`tests/budget/test_learned_limits.py` reproduces each. The round was not run again, and where its first limit came from is not known. One hub did drop 21 replies.
