# Finding and naming changes between rounds

## Problem

A failed core link went unnoticed until the next map. The map knows a flow across each link, so noticing is cheap. Naming is the hard part: one failure
changes the answers of hundreds of sentinels, most of them on links that still work.

## Design

A link is *lost* when no flow is found to cross it, and only lost links can be named. Among those, the cause is the one that the most of their paths have.
`docs/concepts/monitoring.md` has the rules.

Considered, and not built:

- **Trace every sentinel's flow in full, and compare traces.** That is 15 times the probes, most of them at hubs. And the hop at which two traces part is not
  the failure: routing turns flows off well before it.
- **Confirm with new flows only.** A new flow crosses a link with an unknown chance, down to 1 in 80, so its absence says little. A flow that is known to have crossed
  is a certain test. So the index now keeps each reply's flow, for 4 more bytes a reply.
- **A role of its own.** It would need its own tenure, relays and port. The last shard has all that, and in a large round it only resolves aliases.
  The price is that an exception in the monitor ends that shard's process.
- **Latency events for every link.** A failure also changes the ways back, which would add latency events to it. Only watched pairs get them.

Which addresses count as one upstream router, on a partial full-size map with 328,901 links:

| grouped by | wires | true wires hidden in another |
|---|--:|--:|
| the truth | 136,658 | 0 |
| confirmed aliases | 227,368 | 0 |
| those and the map's nodes (chosen) | 167,677 | 43 |
| those and the budget's identities | 134,026 | 3,493 |

Reading that map took 15 s of CPU, and 10 s once repeats were skipped and witnesses drawn as a reservoir sample.

## What went wrong

The first version named 10 of 10 core links on `small`. On `medium` at four times the churn, 9 of 134 events were false, all of them `link_down`.
With the cures below, the same run had none in 137. They were not measured one by one.

| seen | cause | cure |
|---|---|---|
| a working link was named (5 of the 9) | flows reached its near router by an address that was not known to be that router's | no link is named while its far end answers after what may be its near router, or while it works from another of its addresses |
| a link toward two origins was named (2) | they had changed providers one after the other | origins with an open `rerouted` do not count |
| a link in a wide bundle was named | a balancer had dealt its few known flows out anew | new flows go on until 8 for each branch have passed its near router |
| a change of provider was a failed link | without ASes, one origin's trees counted as several origins | trees whose last hops share a /48 are one origin |
| a second origin's move to the same provider gave no event | it was merged with the first | only changes that were first seen before that event merge |
| `link_up` while the link was down, on real processes | the next map had the far address only after another router, whose flows passed for the link's | a new map's flows count only if both ends match |
| on `field`, naming took a median of 55 s, and once over 5 minutes | every trace from one vantage queued at a router that allows 1 reply a second | traces skip tight routers: 39 s |
| a busy link that refused packets was named after 32 s | the checks that locate it queued behind its alarms | they go first, and fewer alarms are checked at once: 21 s |

Still open:

- A new link that takes all flows of an old one, without shortening them, looks like a standby. The old one is named as down.
- One of 15 parallel links between two loopbacks failed, which no address shows, and a rare link behind it was named. Up to 512 new flows did not find that link,
  and took 30 s more, so the bound stays at 256.
- Probes to a link's far address were meant to tell a failure from a change of route. But they follow the new route too, so they only break ties.
- A link out of a diamond into a loopback is named one link too early. Making `only_lacks_near` a tie-break, in place of a filter, did not cure it.

## Containing exceptions

Ending the last shard's process for an exception would cost the round if that recurred. The monitor's tasks still take their turns among the shard's,
but an exception now ends only them, and a new monitor starts in the same process. A queue of its own would not do: the shard resolves the futures that they await.

## At full size

Virtual time, one run, on a cold `meridian` map without replies' flows: one flow for each of 82% of its 269,254 wires, and none for classes.

| | |
|---|---|
| choosing sentinels | 8.7 s of CPU and 0.46 GB, beside 2.2 GB of the map's files |
| sentinels | 5,000 a second, which is the cap: a tick comes every 60 ms. About 89,000 are overdue, so each period is some 18 s longer |
| CPU of the whole simulation | 1.2 s a second; 3 s at first, half of it for the keeper's judging of aliases |
| the busiest router | 8 replies a second |
| 20 core links | all named, median 17 s, at most 114 s; returns 4 s, at most 18 s. One false `link_down` beside a true one. No overrun |
