# A loop over a lossy link was called dark, and rounds outlasted four calm ones

With 5% of the links losing a quarter of their packets, seed 11 of `test_weather` took 1,123 s, against 207 s when calm, and called the looping 3fff:0:4c0c::/48 `dark`. All times are virtual.

## Cause
A loop crosses its link twice in each turn, so only a third as many replies come back from each further turn. Every rule counted silences as if all replies came back.

- The probe nine hops out drew nothing, so the loop was rejected. `View._insist` then climbed through it hop by hop, with 144 single probes 1.5 s apart at each.
- The vantage that had seen seven turns failed its repeat at the top, and was dropped. The next sent four probes past the last hop, which all were lost.
- The verifier looked for turns only in the end's own flow.

## Fix
`silences_against(chance)` says how many silences rule out a reply, and `copies` sends them in growing waves after the first four. The chance is measured where the question is asked.

| question | the chance comes from |
|---|---|
| Does a router that was met twice come round again? Three turns of a steady flow make a loop | the square of its own share of replies |
| Is a hop of a loop silent? | the share from later turns |
| Does a dark end's path go on? Each prefix needs its own silences | the square of the share of its last hop's repeats |
| Has a loop gone, at the second or last look? | the share from its second turn |

The verifier withholds a dark end if any vantage's flow has gone round its last hop for longer than an outage.

## Figures
The census alone, on drawn networks of 48 prefixes with 6 loops, where a fifth of the links lose a quarter:

| | rounds | loops called dark | false last hops | mean time |
|---|--:|--:|--:|--:|
| before | 30 | 22 | 4 | 695 s |
| fading loops, and waves | 30 | 2 | 2 | 205 s |
| and dark ends' own silences, and a longer look before a loop | 60 | 0 | 1 | 175 s |
| and a loop's silent hops; 70 of the seeds are new | 80 | 1 | 1 | 177 s |

The last two errors are one prefix, where 2% of the second turn's replies came back. Its first two turns fit a per-packet balancer with silent routers too.

`test_weather` then took 610 s on seed 11, and 549 s on seed 12 (145 s calm, 399 s before). Most of that is spent in the budget's queues, where loss passes for a limit.

## What failed
- Waves alone exposed the loop sooner, and the round had not ended after 1,800 s. Accepting fading loops without waves gave 1,349 s.
- Waiting for a third turn wherever a router was met twice cost 3,000 to 4,400 probes behind a per-packet balancer. Both hops are now sampled first.
- Sixteen silences before a target that answers were too few where two thirds of the replies are lost, and were asked only if a loss had been noticed: 4 of 40 drawn rounds had a false last hop. The target is now asked eight times, and its share of replies sets the silences. None of 60 had.
- With each prefix owed all its silences by one vantage, a single lost repeat in 33 put a whole last hop's ends in doubt. The second opinion and the last look now count.
- A loop that passed while it was read looked like heavy loss, and each of its hops got 144 probes: up to 737 s for a census, where it had been 211. After 16 silences the loop must now answer again, or the trace starts anew. That gives 311 s. Asking the next hop that had answered gave 248 s, but a lucky far reply seldom came again, so it is the nearest that has come round. One of 600 loops was then called dark, on 100 seeds of which 60 were new.
