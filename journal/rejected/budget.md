# Rejected ideas: the budget

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| A smaller reserve, 12 a second for 20 | rounds 28% longer, with the same peaks | [calendar](../budget/calendar.md) |
| A tight router's rate from its replies | a burst of 6 looks like 6 a second; second rounds dropped up to 23% | [calendar](../budget/calendar.md) |
| Believing every miss | routers beside a per-packet balancer fell to 1 a second | [calendar](../budget/calendar.md) |
| One gate for all surprises | held `medium` to 2,000 to 5,000 probes a second | [charging](../budget/charging.md) |
| Chances by router alone | one origin's trees all turn alike: 100 a second arrived where 32 were expected | [charging](../budget/charging.md) |
| Ending the turns within a /48, and nothing else | no gain, as the next rule holds the same routers | [sharing turns](../budget/sharing-turns.md) |
| All that is not proved apart is one router | most last hops have no vantage in common | [positions](../budget/positions.md) |
| Round trips as a veto on a common next address | parted a router from the addresses by which loops return to it | [positions](../budget/positions.md) |
| Three probes of a stream at once | 23 deep draws on a bucket against 6, for a quarter less waiting | [streams](../budget/streams.md) |
| An upper bound at every level of streams | six of them add up | [streams](../budget/streams.md) |
| Unbounded speed in a small network | a change of route dropped hundreds of replies | [streams](../budget/streams.md) |
| Trying a learned limit again after 1,000 replies | 50 to 95 drops each time, more than learning had cost | [limits from drops](../budget/limits-from-drops.md) |
| Slowing a router for each miss | limits were fitted to too few drops | [tight routers among fast ones](../budget/tight-routers-among-fast-ones.md) |
| One limit for all that may be one router | slowed every router in a tight one's place | [tight routers among fast ones](../budget/tight-routers-among-fast-ones.md) |
| No slow start for a router that answers Echoes | its addresses' Echoes put 78% of such routers in several places | [filling the share](../budget/filling-the-share.md) |
| Families that are not transitive | up to twice as many routers could get over two shares | [filling the share](../budget/filling-the-share.md) |
| Booking a stream's chance of a learned limit only at hops where it has answered | the other hops still met it once in eight probes | [filling the share](../budget/filling-the-share.md) |
