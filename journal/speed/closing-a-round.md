# The last steps of a round

A round ends 40 s after its last silence, refusal or loop. So any step that starts after the census's own 40 s pays that wait twice.
All figures are from single `small` rounds in virtual time.

| change | by itself |
|---|---|
| One search for a loop's ways back in place of two. A known way back takes one probe, and none at the last hop | seed 2: 12,880 probes to 5,055, the same links and 294 s |
| Leads wait for their block's searches, and no longer for 30 s | At full size searches come minutes later, so leads had cost 520,000 of the first 8.5M probes. They then cost under 1,000 of the first 12M |
| Leads and the look past targets start once the trees are written, not after the census's second look | none: 166 to 168 s, and 103 to 104 s with free budgets. It removed the second wait from one critical path, and another took its place |
| The reading of a loop has rank 0 | 168 to 164 s, within the noise. Single probes of late blocks had waited 47 s at a hop limit's timeline |

Not built: sparing the recheck of a refusal or loop that the census has already met twice. In the last 25 s of a round there were 90 rechecks, a third of them for silences.
One unexplained silence holds the round as long as all 90.

The sample stays a coroutine. It is under 1% of a full-size round's probes, and on no critical path that I saw.

## Repairs at the close

Of 32 calm `small` rounds, three had a repair: one for each 30,000 prefixes. Those ended 74 to 253 s after 98% of their probes, where no other took over 80.
The coroutines that were waiting, listed every 15 s, gave the depth of one repair:

| step | seconds |
|---|--:|
| the census, with its second look and sweeps | 45 |
| again, if witnesses move the end | 50 to 70 |
| five last looks, 8 s apart, which began only when all repairs had ended | 32 |

A prefix has two repairs, or three if it has moved, so one can hold a calm round for some five minutes. No rule bounds a chain from one prefix to another.

| change | by itself |
|---|---|
| Last looks run beside a repair, and an end's second look does not start them again | drawn rounds with an outage of 75 s: 222 to 194 s, and 190 to 175. A calm one of 600 dark prefixes: 788 rechecks to 727 |
| A refusal that is found again is tested for a per-packet balancer before it outdates anything | 8 needless repairs in 10 drawn rounds, and now none. It was the cause of one of those three |

The other two: a leader whose end went back and forth between two routers as witnesses were heard, and a loop that three readings gave three last hops. Both are open.
Not built: hearing appeals before all blocks are mapped, which would take their repairs out of the close.

In one `small` round, 37% of the rechecks tested trees for route changes, 25% were last looks, 11% asked about silences again, 11% about gaps, and 10% refuted strays.

Testing a refusal with the 224 probes that a silent end gets took 330 s where refusals come late, so it gets 8. The tries for a rare branch go in 7 growing waves, where 36 equal ones held one round for 50 s. That was not measured alone.
