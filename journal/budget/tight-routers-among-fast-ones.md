# Tight routers among fast ones

## Problem

`field` took 2,286 and 2,371 virtual seconds on `small` seeds 1 and 2, where `plain` took about 350. One router dropped two thirds of its requests. Listing each tight router's requests by step showed the causes.

| cause | how it showed | cure |
|---|---|---|
| A learned limit set the hottest load | one router of 1 a second made all others seem idle, so every allowance grew with it | the hottest router is so by its configured budget |
| A tight router tied to a hub | the hub had outrun the limit, so it was lifted again and again: 3,550 drops | limits belong to an interface, and split an identity that has outrun them |
| Each limit took 12 nats | the fiftieth router of 10 a second dropped as many as the first, and small ones stayed unknown | the nats fall with the share of suspects that have that limit |
| Buckets that others drain too | no replay fits, so one dropped 698 replies on `rough` | misses that come only in crowded seconds teach a common limit: 10 drops |
| A loop's replies closed no run of silences | any three losses in 40 s had its prefix traced again | any reply closes a run |
| The sample at a router that answers as the target | each flow seemed a new branch: 713 replies for 146 | such replies have one name |
| Late replies stayed misses | slow routers got limits | a miss with a late reply does not count |

## What each gave

Seconds, and the share of tight routers' requests that they dropped. One run each, on the seeds that were tuned on. Redrawn flows change a round by a third.

| state | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| 61310b0 | 2,286; 1.8% | 2,371; 6.4% | |
| the first three cures | 1,145; 2.1% | 991; 3.6% | 2,893; 1.8%, traced again twice |
| the new calendar, hosts and census, which start routers faster | 1,294; 4.1% | 1,566; 4.1% | |
| a wary start, gates for limited pieces in place of their family's account, and the sample's cure | 730; 3.2% | 1,090; 3.2% | 533; 2.2% |
| a wave's silences told at once | 618; 3.6% | 968; 5.3% | 563; 2.3% |

The share rose although fewer requests were dropped, since tight routers get about half as many.

## What failed

- **2.5 nats over the odds** gave 4 false limits beside 17 true ones on `rough`. It is 4. With 5 there were no fewer false ones.
- **Slowing a router for each miss, in place of the rest.** Limits were then fitted to too few drops, and five unit tests got a wrong rate or kind.
- **A wary start that doubled in 3 s.** Drops take as long to show. Six last hops of 10 a second dropped 3.2 to 7.1%. At 0.4 of that pace, with a setback for each miss, 20 seeds dropped 2.2 to 4.7%.
- **One limit for a family** slowed every router in a tight one's place, once families were formed by place. Removing it also removed the only line that paced families at all, and no unit test noticed. Drawn hubs did.
- **1 a second in all** often fits the pieces of a router with 1 for each source best, and costs twelve times the time. The laxer reading now goes first.

## Still weak

- Half the drops are Unreachables, most of them in the census's first 20 s. A dark target is silent too, so few of those silences can be told as misses.
- A router of 1 a second for each source with a dozen links needs 200 to 500 replies for their proofs, from one or two vantages. It sets the round's time.
- A proof's first wave is sent before any of it times out, so each new piece of a tight router drops some ten.
- Routers that share an address still share a limit. Keeping it by vantage would help only near the vantages, and needs a new column in stored maps.
