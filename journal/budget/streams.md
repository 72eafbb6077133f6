# Streams in place of pools and mark-ups

## The problem

Routers with thousands of probes waiting answered 10 a second of the 50 allowed. [The rules](booking-rules.md) charged a planner's chance four times, and up to sixteen times at a cool router. They charged a reply
again afterwards, and never lowered a price. Six pools, two bunches and a shadow each had a ramp of their own. The keeper spent 28 to 35 µs a probe at full size.

Overruns are too rare to tune on. So we counted *draws*: how often any router's bucket of 10 was drawn down by more than 3, 4, 5 and so on. All figures are from virtual time, one run each, on seeds
that were tuned on, unless marked. *Listed* means that every router was put in the inventory, to leave out the rules for what may be one router. The planner changed between tables, but not within one.

## The design

[The budget](../../docs/budget.md) has the rules. There is one price formula, and every stream follows the same four rules. The two lanes need no flag: the formula gives a certain probe one slot.

| listed, same planner | seconds | waits at pools or streams and bunches, on the critical path | draws over 3, 4 |
|---|--:|--:|--:|
| `small` 1, before | 201 | 34 s | 4, 0 |
| `small` 1, first version | 160 | 8 s | 46, 5 |
| `small` 2, before | 198 | 52 s | 1, 0 |
| `small` 2, first version | 133 | not traced | 42, 4 |

The first version took the whole `origin` case from 1,725 to 1,190 s, with a planner that had changed a little.

| old rule | its reason is now covered by |
|---|---|
| four times the chance; more at a cool router; costs that never fall; the rest of a slot afterwards | a new stream's pace, its own measured factor, and the rush |
| a pool's chances at twice their share; the bucket's floor | the one formula |
| separate ramps for narrow and wide pools, the root, the price of the unseen | the first rate, plus a multiple of the recent rate |
| alarms, of two widths | a rush halves the sample |
| pools of a hop that count every reply | each stream counts what narrower ones did not foresee, among the doubt that they left |
| two bunches for each vantage and prefix | a shadow for doubtful repeats, and a lag between one flow's next hops |
| whole slots at a last hop for the first 12 probes past it, and at its shadow for ever | measured shares |

`budget/` had 142 named constants at 830ce7f and 110 at 61310b0. With this change and those to identities and learned limits it has about 100.

## What each part gains by itself

Listed `small` 35, with one part changed. Round times here follow the census's sleeps, and say nothing but for the last row.

| | seconds | replies a second under backlog | draws over 3, 4 | busiest second |
|---|--:|--:|--:|--:|
| **as it is** | 142 | 42 | 18, 0 | 60 |
| four times the chance | 162 | 38 | 22, 0 | 63 |
| counts that fade by number, not by time | 238 | 37 | 8, 0 | 56 |
| narrow streams count a probe by its bare doubt | 212 | 43 | 26, 6 | 73 |
| no rush | 137 | 43 | 22, 2 | 72 |
| no random order | 184 | 42 | 19, 1 | 62 |
| narrow streams never speed up | 460 | 4 | 2, 0 | 52 |

By then most probes at hubs were certain, so the mark-up matters less than it did. Random order shows only in a test whose last quarter of probes share a router.

| other changes | before, after |
|---|---|
| One silence in four counts where hosts answer, with counts that fade by time | the census of listed `giant/7` had 18,000 ends after 200 s, against about 270; waits at shadows fell to a fifth |
| The calendar books as far ahead as Bookings are apart | with 0.1 s between processes, no router had got over 36 a second for 10 s; the test's bottleneck now gets its share |
| Discovery remembers how far a flow was heard | it had held 130 s of one `small` round's 235, and then none of 192 |

## What failed

- **Letting a stream send three at once,** to fit in with the routers' timelines. Several streams' bursts meet: draws over 4 were 23 against 6, for about a quarter less waiting at `like` streams.
- **An upper bound at every level.** Six of them add up. Only the planner's chances have one now; streams' counts lose their first reply instead.
- **A wide stream that counts all its probes as trials.** Once some narrow streams had learned of a new route, it forgot, and the others overran the same router again.
- **Trusting streams with refusals.** Hundreds of small origins behind one refusing router each had one reply, long forgotten: draws of 12 to 32. The shard now remembers each origin's refuser. A cap on first probes toward new origins changed nothing.
- **Telling a silence after exactly 3.3 s.** Over a wide area the late Unreachable came after that.
- **Better guesses of delay** cut errors over 30 ms from 23% to 6% of loops' probes, but the deep draws came from wrong guesses of routers. They were kept, as they cost nothing.
- **Unbounded speed in a small network.** A change of route then dropped hundreds of replies. Hop limits now start slowly, which only postpones that: a long round on few paths exposes all that it has in flight.
  The drawn detour at 45 and 80 s drops 10 to 96 replies, the last after up to 1.1 s. At 61310b0 that was 32 to 218, and 1.5 s.

Not cured: blind probes of seven young streams, within an origin that had earned its speed by silence, drew a bucket down by 8.4 once in 600,000 replies (30,000 prefixes, 300 agents, no `asn`, 0.1 s between processes).
They now have a stream of their own. One shorter run then reached 5.5, which proves little.

## The keeper

Runs of like probes were to be booked as one claim. That was not built. Few claims now bounce between queues, and streams are C objects with eight counts each, so
`python -m bench.keeper` books 205,000 probes a second at 2.7 to 3.0 µs each, with 515,000 waiting. In a real full-size round on a saturated machine the whole keeper took
about 7.5 µs a probe, at 55,000 a second, and 16% of that for the queues. Shards run out of CPU long before it does.
