# Booking for the worst case

The calendar held under every fault, but it was fed the planner's guesses at their face value. That
bought speed which nobody had asked for, and overran listed routers in plain rounds.
[The budget](../../docs/budget.md) gives the rules that replaced it. All figures here are from virtual
time, one run each, unless marked.

## What all rules cost together

The planner changed in the same days, and sends a few percent more probes.

| network | seconds at 5ea5549 | now | highest peak, then and now |
|---|--:|--:|--:|
| drawn, 8 sites, no inventory | 34 | 36 | 29, 27 |
| drawn tree, 24 vantages, all listed | 37 | 49 | 93, 54 |
| the same with 300 | 89 | 99 | 91, 55 |
| `small`, seed 1 | 106 | 142 | 64, 47 |
| 2,000 routers, 40 vantages, seed 2 | 156 | 335 | 73, 48 |
| the same with 300 vantages and every router listed, seed 1 | 127 | 281 | 82, 49 |
| `medium`, seed 7201 | 240, on real processes | 539 | now 54 |
| `small`, all listed at 20 to 500 a second, seed 1 | 286 | 461 | |

The two rows of 2,000 routers were run while a pool's chances still cost as much as the planner's.

## What each costs

On `small`, seed 1, with one rule taken out at a time. Rounds differ by some 10 s from chance alone,
so no single rule shows at this size: each one's probes would otherwise wait for another.

| without | seconds |
|---|--:|
| nothing | 142 |
| the mark-up of four on chances, with two in its place | 132 |
| precautions and shadows | 141 |
| alarms | 138 |
| the bound on a narrow pool's growth | 154 |

## What failed

- **The planner's mark-up on a pool's chances too.** They then took 60% of hot routers' time, and
  `small` took 190 s. They were counted, so they now pay half as much.
- **Charging wide pools as if sure probes were doubtful, for ever.** Such a pool earns its speed by
  doubt, so it never sped up, and `small` took 2,243 s. Only its start is charged so.
- **Alias probes in the pool of first probes toward an origin.** A router of 1 a second that this pool
  had met then held all of them to its pace.
- **Slight chances first at a frail router.** They cost much there, and it stood idle for minutes.

## With wide-area delay

On real processes, a proxy gave each of 24 vantages' tunnels 20 to 120 ms each way, and up to 30 ms of
jitter. The listed tree took 59 s, with a highest peak of 53 and no drop. The fleet's own messages were
not delayed there. In virtual time they were, by 100 ms and a mean jitter of 20: 2,000 listed routers
and 300 vantages took 439 s, with a highest peak of 48.

## Tests that pinned speed

| test | was | is |
|---|---|---|
| chances of a tenth draw so many replies a second | 22 to 32, from one pool | 12 to 13 from 50 pools, and 3.2 from one |
| slots in 10 s for probes that all go astray to a router of 20 a second | over 80 | over 40 |
| a probe beside a long queue goes within | 20 ms | 40 ms, and 115 if its router has not been heard |
| a bottleneck of 20 a second gets its share from | 16 s | 50 s, with twice the targets and the routers before it listed |
| a probe that needs two busy routers, neither yet heard, goes within | 1 s | 2.5 s; it takes 2.0 |
| errors that get slots in 5 s beside echoes, at a router not yet heard | over 200 | over 100; 106 do |
| the same bottleneck with nothing else listed gets, from 16 s on | 8 a second | 7; the lowest was 7.999999 |

The last three cannot go back safely. A listed router that has not answered in this round may no longer be on the way, so
probes that name it count as blind, and their pool starts at 20 to 30 a second. That rule is why [a route change between
rounds](../bugs/overrun-after-a-route-change.md) overruns nothing. All three are lower bounds on speed. The bounds on bursts beside them are unchanged, and the
first two still hold at their old values once the routers have been heard.
