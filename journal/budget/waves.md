# Waves at routers that are whole and known

## The problem

Faster rounds still overran one to three routers on `meridian`, cold and warm. We had blamed hubs in pieces. But two of the warm round's three were
listed. The three of a cold round on a starved machine (7, 10 and 38 interfaces) had a shared counter and 7,000 to 13,000 replies each, a fraction of the hottest router's.
Two of them peaked at 105 and 116 for about a second.

In the simulator we joined every arrival to the chance at which it had been booked, and printed each stretch in which a bucket was drawn down by more than 5.5, or a second
held 75. Such stretches are rare, 0 to 2 in a round. Each was one kind of probe, and each kind could be made an overrun in a test of the calendar alone, by
letting answers take 0.5 to 1 s, as they do in a busy fleet. In the simulator they take 0.2 s, which is why it seldom overran.

The common cause: **a queue sorts probes by what holds them up.** Pools and a router's own calibration both learn from a mix, and a queue then releases a run that is no mix.

| kind | seen | cure | in the test: before, after |
|---|---|---|---|
| Sure probes of one `like` whose route has changed. A new pool let them go at 63 a second | by reading only | a new narrow pool gets 30 a second, however sure | 18 beyond 100 a second; under 4 |
| The planner's chances of 0.3 to 0.35 all come true. They cost 8 to 9 ms, which allows 110 to 123 a second | 74 of a search at 0.35 in one second; 81 of a warm round's `seek` at 0.3, at a listed hub | a chance of 0.25 or more costs 11.5 ms at least | 52 beyond 90 a second; under 4 |
| A pool's chances are several times too low for a run of its probes | 27 grafts in 0.2 s, booked at 0.11 | a router with time to spare allows for chances four times too low; any narrow pool corrects a low chance | 67 and 114 beyond 80 a second; under 10 |
| Blind probes of one vantage and hop, from many pools that have drawn only silence | 64 in 0.48 s, a draw of 16, on `small` `field` | their vantage and hop is a narrow pool | 376 at once; 20 a second at first |
| A saturated router's new interfaces, while their links are proved | peaks of 77 to 86 | a block's newcomers share 30 a second in place of 50 | |

The third cure would cost a calibrated hub half its rate, so it fades out between a quarter and half of the hottest router's load.

Two more were found by reading. An interface with a fragment counter of its own earned the trust that is meant for routers whose pieces alias probes tie. And a warm round
began without hosts, since they are drawn from this round's links.

## The allowance

Young routers' allowances bound small rounds. Virtual time, one run each, on seeds that were tuned on.

| design | `small` rounds, seconds | overruns |
|---|---|---|
| before | 99, 134, 106, 131 | none |
| no allowance at all | 65 and 68; seven more were stopped at 70 | 3 of 9, all at hubs that alias probes do not tie, in pieces up to 30 s old |
| the counter's fix and the narrow vantage and hop | 104, 127, 116, 119 | none |
| and tied routers gain four times as fast | 92, 117, 105, 113 | none |
| **and the other cures above** | 92, 119, 101, 123 | none |

So the allowance is worth up to 40% of a small round, and cannot be had by age. It needs evidence that an identity without a signal is whole.

A warm round counted 12 replies for each interface. Four warm `small` rounds took 57, 72, 67 and 67 s with that; 63, 67, 54 and 61 s with a quarter of all replies; and 49, 56, 52 and 56 s with all.
We took half, since a replay asks all pieces of a router at once. The tied routers' gain is in the last two rows.

## A queue that held up a warm round

A warm round's census left 20,000 claims in the queue of one pool, whose time was a quarter used. Only four claims that had moved often could leave a queue in a turn, to keep them
from circling. But they circle only between busy accounts, so 64 may now leave an idle one. On a warm `mid` `narrow` round that queue was gone after 20 s, against 30 and 80 s in two earlier runs.
With 150 ms between processes and a fifth of the routes changed it had still held 21,000 after 120 s.

## Learned limits

On `small` `field`, seed 14, a router that dropped hundreds of requests showed about seven misses. So a limit that was doubled "without misses" had not been tested, and second rounds started at 40 or 80.

| design | drops at tight routers: first round, second |
|---|---|
| before | 8.8%, 4.0% |
| a proof's repeat has its twin; a keener test; half the rate only for routers that were ever fast; a doubling is not stored until outrun | 12.1%, 5.2% |
| **a trial of 6 s that the router must win**; the sample stops at a router without Unreachables | 6.1%, 2.9% |

The second row failed because routers that had gone down the whole ladder were excused and flooded, and a doubling could still last for minutes.
Holding a limit of 1 for each source beside one of 1 in all kept a router from winning any trial, and a drawn round did not end.

**That design wrecked plain rounds** (47b8e24). A per-packet balancer with a silent branch gives the same misses, and a healthy router beside one lost every trial. Two `mid` rounds took over 570 and 860 s, in place of
190 and 146. No `small` seed had shown it. So the proof's twin and a second descent to 1 for each source went again, and trials and the keener test apply only where 5% of the routers have misses.
The two then took 155 and 147 s. On `small` `field`, seed 15, tight routers dropped 9.8% and 2.9%; it had been 5.4% and 2.9%.

Tried and dropped: counting a silence as a miss where another flow to the prefix was refused. An uneven diamond with a silent branch looks the same.

What is left is routers whose drops nothing repeats: past a path's end, and a search's probes at a dear router.

## On new seeds

At a2147c1, 36 cold `small` rounds on `plain`, `narrow`, `operators` and `crowded` (seeds 601 to 612, virtual time) had no overrun. The greatest draw was 6.3 and the highest peak 77.
Three real rounds with 8 shards on a busy machine had none either: `mid` `plain` peaked at 78, `small` `operators` at 60 and `small` `narrow` at 57. Before these changes `small` rounds seldom
overran too, so the evidence for the cures is their tests. No `meridian` round has been run with them.

## Not done

- **No discount for likely chances** at a router whose replies fall short. A test could not make it matter.
- **Two timelines for a router**, one for its share and one for its bucket. On paper an even mix of sure and slight probes would get 44 a second in place of 36. It spends the margin that the waves need.
