# The first full-size round after the fixes

`hopfleet demo --size meridian --seed 99301` at 2330f6c, on 16 cores of a busy machine, with its priority raised after 13 minutes.
[Performance](../../docs/performance.md) has the figures. It used 7 to 11 cores when looked at, so budgets and not CPU set its pace.

- **The tail.** From minute 105 on it sent 70 to 200 probes a second, and was cancelled at minute 137. At minute 120 nearly all were the census's, and the hottest
  routers were idle. A guess from reading: the review of the largest origin, of 124,925 prefixes, asks only 64 at a time. 58b65ab widened that since.
- **False last hops.** All 24 were of prefixes that truly loop. d551be3 changed how loops are read, and has not run at this size.
- **What came later.** Unlisted routers of one /48 now take turns, searches are more patient, and every prefix is compared with its tree. `operators` 77106 at `small`
  went from 453 to 1,414 s in virtual time, with its busiest hubs at about 8 replies a second for most of it. Three times this round would be over six hours.
