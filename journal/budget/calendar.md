# One calendar for each router

## The problem

Each shard paced itself by a fraction of every router's budget. The fractions added up to as much as 1.46, their slots collided, and shards
were capped at 12. Hot routers got 30 replies a second of the 50 allowed, and hubs of real operators' graphs were overrun in 4 of 6 rounds.
[Charging](charging.md), [bursts](bursts.md) and [hosts](hosts.md) tell of that ledger, whose last commit is 25b069d.

## A service, or an owner for each router

`python -m bench.booking`: 1,000 agents, 20 shards, 12,000 chains of probes, footprints of 1 to 8 routers, 30 routers saturated. Virtual time, one
run each, 25 ms between processes. The takeover lasts 4.5 s of a 15 s phase.

| design | probes a second | at a hot router | wait where all routers are cool: median, 99% | with a takeover: probes a second |
|---|--:|--:|--:|--:|
| **one booking service** | 23,200 | 47.3 | 60 ms, 108 ms | 11,000 |
| owners lease runs of slots; shards take turns at cool routers | 20,900 | 42.5 | 100 ms, 500 ms | 19,400 |

At 0.5 ms between processes the service's waits are 20 and 29 ms, and the owners' are unchanged. Owners win only under failover. Their figures flatter them:
they have no pools, and a probe with a hot router is spared its turn at the cool ones. Most of what keeps routers safe turned out to be fleet-wide
statistics, which a service has for nothing. It lives in the keeper, which has the identities. The price is that a keeper's takeover stops all probing.

## The loop

Leads differ between agents, and slots name arrivals, so bookings come out of order. A "free at" time would waste the gaps. Each account therefore has a list of taken spans.

| step, at 48,000 synthetic probes a second over 100,000 routers | µs a probe, on a loaded machine |
|---|--:|
| C loop, pools' learning in Python | 15 to 28 |
| inline `fmax` and `floor`; fewer calls into Python | 16 to 19 |
| booked claims kept for their answers, in place of a second look-up | 15 to 21 |

The last two are within the noise. Dictionary look-ups that miss the cache were the largest part. `bench.booking`, with 20,000 routers, takes 8 to 14 µs.

## What the rounds taught

All from the simulator. As before we counted how far buckets were drawn down and the peak second, since overruns are too rare to tune on. The planner changed
between rows, and the seeds were tuned on.

| seen | cause | cure, and its gain |
|---|---|---|
| 25 probes a second for the first 30 s | Wide pools named the first few routers, and every probe queued there | A wide pool is charged only the doubt that narrower ones leave. Full traces of `small`: 73 s to 41 |
| 3 of 6 `small` rounds overran; 44 probes in 0.33 s, each booked at 35% | Flows of one vantage, prefix and hop go alike; parallel links are proved before anything ties them | Bunches at 30 a second; interfaces that answer in each other's place share a timeline. Together: none of 8, with twice the first allowance |
| 141 a second at a drawn hub whose 40 interfaces share no neighbour | Nothing tells it from 40 routers | A timeline for each hop limit, in place of a ramp for the fleet: peak 44, and 49 s in place of 17 |
| 162 a second at an operator's hub in 22 pieces | It answers from its egress | Newcomers of one /48 share a timeline. Pooling only addresses that lead to their link's far end failed: that shows too late |
| Peaks of 71 to 100 on `operators` | Small chances are too low in waves | A chance p costs p^0.75 slots: peaks of 63 to 72 on five seeds, at no cost in time that showed |
| A listed router of 20 a second overrun when first met | Replies in flight counted as foreseen once a pool had learned of their router | A claim remembers where it was booked; new pools go slower if the inventory has a tight router |
| 2 of 3 rounds overran in their first 25 s | The sample's full traces note no links, so nothing tied the pieces that they loaded | A step that the sample sees three times is evidence of identity. Those rounds then peaked at 72 to 87, but another at 128. So the sample also pays 2.5 times at routers on an allowance |
| 115 a second at a hub of `medium` in 11 pieces | An allowance of 12 a second, and 0.25 for each reply | Half of both, but for tiny networks. Two `small` rounds then took 156 and 196 s in place of 111 and 95 |
| A census at half speed | Suspected siblings chained into families of 14 to 43 routers, at one young router's rate | Suspicion ends after 8 s or 40 replies and needs an equal reply hop limit, and a family has the full rate |

## What failed

- **A smaller reserve.** 12 a second in place of 20 made five `operators` rounds 28% longer, with the same peaks.
- **Estimating a tight router's rate from its replies.** A burst of 6 looks like 6 a second, and the verdict comes before there is a history. Second rounds
  dropped up to 23%. The ladder of common limits needs no estimate, and gave 0 of 324 at 10 a second.
- **Waiting for twins alone.** A repeat queues behind the backlog, so a limit was doubled twice before its misses showed. Sure probes' silence now counts a little.
  Counted for any `like`, it put a limit on a healthy last hop, since a census was sure of probes past the end.
- **Believing every miss.** Routers beside a per-packet balancer went down to 1 a second, and a round took 848 s. They are now excused.
- **Naming a listed router of burst 1 in wide pools.** Any chance there costs a whole slot: a drawn round took 445 s. Named only by vantage and hop, 87 s.

## What is left

- A listed router of burst 1 on no path takes a drawn round from 16 s to 23. Without scouting it took 16, and the same router on every path saw 4 probes in a second. Scouting from each vantage took 31.
- Routers that limit Unreachables alone still drop many: a probe past the end that draws nothing is seldom repeated, so few misses show.
- The keeper is one core. In the first 30 s of a simulated `medium` round, on a loaded machine, booking took 57 to 67 µs a probe, mostly because claims circled between queues.
  A claim now defers to another queue only twice, which gave 32 µs. That is about 25,000 probes a second, since resolving identities takes a fifth of the core.
- Hubs whose pieces nothing has tied yet still cause the rare overrun. So did [waves](waves.md) at whole routers.
- A tight router that showed only one miss in a round is not learned, and is overrun again in the next.

## At full size

On `meridian` with 14 shards, on a machine with other work on it, the keeper's one core was the limit. Its time went to cache misses, not arithmetic.

| commit | change | probes in the first 340 s | in the first 600 s |
|---|---|--:|--:|
| 955aa8d, seed 601 | | 7.0M | 11.5M |
| 56dfe24, seed 602 | a claim's tuple is freed at once; pools' routers and queues' ranks are held in C; spans are bisected; a shard remembers its lag for 15 answers | 9.0M | 14.8M |

One run each, on different seeds, so this is a lead and no benchmark. A tenth of the slots still reach their shard too late and are booked again.

A hop limit's guard counted probes by their footprints' chances. The sample gives one half to a router that it has met once, so twelve untied interfaces of one last hop
were asked 102 times a second. The guard now uses each router's measured replies for each booked one: peaks of 75 to 81 on six seeds.

[CPU for each probe](../speed/cpu.md) tells how the loop was made faster after that.

## Why hot routers answered at half their share

Simulated, with counters on every timeline. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents. One run each, on seeds that were tuned on.

A hot router's time was 80 to 95% booked, yet it answered 20 to 28 times a second. It was booked 500 times a second at a mean chance of 5%: pools name it
for thousands of probes that seldom reach it. The mark-up to p^0.75 made such a chance two to four times as dear. Those claims also joined its queue, and one
router with 15 replies had 5,000 waiting behind claims that were really held up elsewhere.

| change | result |
|---|---|
| No mark-up at all, and a discount where replies fall short | 35 to 48 a second, but waves of sorting tests at a stated 0.6 peaked at 88 and 96 |
| Mark up only the planner's chances; a booking under 2 ms passes the queue; a claim waits where it needs most time (taken) | 40 to 50 a second, peaks of 69 to 87. `mid` `narrow` 290 s to 194 |
| The whole burst for random arrivals, in place of 85% | with 600 agents, buckets were drawn down by 9 to 10.5 tokens; undone |
| A booking may end 30 ms late, to use gaps | timelines of young routers were 80% used, in place of 50%. It breaks the tested bound |
| The same only at young routers | no faster over six `small` rounds (118 s against 119), and one overran; dropped |
| The sample starts at half of the work, and goes last | two `small` rounds 122 and 141 s to 113 and 124. It then needs no timeline or price of its own |

## Hubs in pieces, once more

Faster rounds overran more: 2 of 6 `small` `crowded` rounds, and real operators' hubs by up to 127 a second. We printed each true router's pieces in every second above 66 replies.
It was always a hub whose four to twenty pieces each stayed within their allowance, and 60 to 75% of the probes were the repeats of proofs. A piece earns its rate by
replies, but is tied only by proved links, which come later.

| rule | highest draw on a bucket of 10, or peak second |
|---|---|
| Two new interfaces that lead to one address share a timeline, from their first sighting | four `mid` networks: 11.5, 9.2, 9.8, 19.1 to 11.7, 6.9, 7.5, 8.2 |
| Trust by replies and not by queue, and a hub pays afterwards for each piece that joins it | the same: 4.3, 5.3, 5.0, 7.5. Either alone left one above 8 |
| Newcomers stay on their /48's timeline for 25 replies | 2 of 6 `small` `crowded` rounds still overran; dropped |
| The same for 200 replies, once a link leads on | eight such rounds: peaks to 74, mean 165 s; dropped as the slowest |
| Suspicion lasts 15 s and 300 replies (taken) | peaks to 94, mean 142 s |
| Half the gain for each reply, once a link leads on (taken) | peaks to 73, mean 156 s |
| An interface that leads nowhere yet is never placed (taken) | four parallel links behind a per-packet balancer had no proved link for good: peak 127 to 79 |

Pieces before a silent router had no host, since stand-ins were no neighbours. Shared ones now are. The pool of a likeliest router now starts as slowly as the planner's own, for
a wave of 64 flows from as many vantages can land at one unforeseen router. A hub in two pieces got 101 Echo Requests a second, so an unlisted identity now gets half as many.

Not built: a fingerprint of reply hop limits from a few fixed vantages. It would tell most identities apart within a second, but not those that answer no alias probe.

A router behind branches of unequal length, with silent routers on both sides, went down to 1 a second on `meridian` and stayed there. No twin had ever drawn another
responder. A router that answers two adjacent hops of one flow is now excused too.
