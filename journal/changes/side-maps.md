# Side maps

## Problem
After a change at one peer, an engineer wants that origin's paths now. A whole round takes most of an hour, and a second fleet would keep a second budget for the same routers.

## Design
A side round is an ordinary round with a number of its own, so leases, saving, takeovers, cancels and publishing need nothing new. Its stored job is the whole of the inputs, with a `Focus` in its settings.
Planners, the keeper and the builder narrow that when they load it. The manifest has `side`, and `held_back` as well, by which earlier releases' readers already pass it over as the latest.

## Options
None was timed: they differ in what they break.

| option | why not |
|---|---|
| Store the narrowed job, and name the whole one in `Standing.whole` | `hopfleet map --stay` has no `Standing`, and the monitor needs all targets |
| Drop the other vantages from the job | Their agents would be unknown to the shards. The monitor and live traces would go blind there, in an incident. So the chosen vantages come first, and only the plan's prober is cut to them |
| Treat the others as absent | The map would be `partial`, and the round would wait for them |
| Let the alias resolver take all sightings, as in a whole round | The monitor meets every interface of the last map within a minute, so one origin would wait for all their aliases. It takes only those of saved results |
| Run it beside a whole round | One duty at a time is what keeps shards, logs and agents' sessions simple. It is refused then |

A limit that only a side round learns stays in its map, and the next whole round learns it again.

## At full size
One run in virtual time: an origin of 100 prefixes from all 600 vantages of an unchanged `meridian`, beside its whole map. Nobody has looked into where the time goes.

| | |
|---|--:|
| the round | 1,740 s, 248,000 probes |
| `diff` with the whole map, on two cores and under a profiler | 43 s, 5.6 GB |
| of 60,000 pairs: changed, all by one vantage's `latency`; `unconfirmed` | 96; 23,908 |
| links called gone | 0 |

Half of that `diff` asks whether the side map would have shown links that it was never sent to.
