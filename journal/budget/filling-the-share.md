# What held routers below their share

## The problem

In large rounds, routers with a backlog answered 6 to 20 times a second, where 50 are allowed.
The guess was that a probe needs free time on a dozen timelines at once, which would leave gaps. **That was wrong.** Every kind of account with a queue was 88 to 100% booked. The time went to prices, and to accounts that were shared without cause.

Small simulated networks showed only one of the six causes. The others needed a real round of 400,000 prefixes, 18,000 routers and 600 vantages. I replayed its saved replies through the keeper's identities, and compared these with the emulator's truth.
All figures are single runs. The planner changed between rounds, so only figures from one replay compare.

Two measures, over ten seconds of replies:

- **Crowding:** the load of the busiest account that a reply pays at, over its true router's load. It is 1 if all accounts are true routers.
- **Exposure:** the shares that a true router could get, if its pieces were asked in those proportions without end. Over 2 is an overrun.

## The causes, and what each cure gained

| cause | how it showed | cure | by itself |
|---|---|---|---|
| An unlisted router's part of its share followed its load beside the hottest router's | In a long round nearly all stay at 5 to 15 a second | It earns 30 by its own replies, or 20 if it ignores Echoes or may be egresses. After 300 replies its queue counts | Two simulated networks, priced as in a long round: its probes needed 2.5 to 4.3 times their time at the full share, and 1.4 to 2 under a rule close to this one |
| All first probes toward a prefix shared 20 a second | Each tree was spanned at 35 probes a second, although 98% expired, at hundreds of routers. Queues of 15,000 | 60 a second after 24 have expired, and 200 where the vantage has come as far | 3 and 10 times the rate. Such queues held 80,000 probes after nine minutes, and under 5,000 in the next round |
| Silences of alias probes counted against one hidden router for each vantage. Counters were read last | After 4 minutes, 479 of 8,714 busy identities had their signals | A Packet Too Big costs nothing, and other silences count by /48. The hottest addresses go first | Next round: 9,512 of 9,525 after 3 minutes. The order alone cut a simulated round's waits at families to 36% |
| Equal Echoes made a host | A quarter of the hosted load, and 99% of those hosts were false. Families were chains of 30 to 50 routers | Beyond 4,000 addresses that only makes a vicinity | Crowding 2.15 to 1.82, and 2.49 to 2.09, with the same exposure. With prompt signals too, 1.23 |
| A claim kept the chance for which it waited, even at a /48's newcomers | 17,000 waited for three minutes at hubs' blocks, whose newcomers gave a fifth of what was booked | There it halves every 4 s | In the test, 3,000 probes leave within 28 s, against 767 |
| A family's mark-up for unnamed pieces also applied to streams' chances | A large origin's blind probes paid up to three times at its largest family | Only a planner's chances are marked up | In the test, 16 replies a second for 11 |

Vicinities are now kept by kind of alias signal, which took about 0.08 off the crowding. Alias Echoes no longer pay at the hop limits, and their gate opens faster beyond 500 addresses.

With the first four cures, the next round sent 55,000 probes a second in its first two minutes, where the earlier ones sent 20,000. The shards had got cheaper too. Its hottest hubs answered 28 to 48 times a second.

Its first 15M replies, replayed through their routers' buckets, drew one down by over 3, 4, 5 and 6 tokens in 1,164, 84, 4 and 2 spells, and never by 7. That is [as often as before](one-guess-one-trial.md), without the long tail.
But its highest second was 77, where an earlier round of that size had 71. The four peaks that I looked at had 49 to 56 proofs, and beside them 14 to 23 probes of spanning. That is about the reserve that streams leave unforeseen, which a slower round did not use up.

## Small rounds gain little

`small`, cut to 150 to 600 prefixes and 350 routers, in virtual time. Both columns have the same planner and the same new seeds, one run each. These rounds mostly wait for timeouts and for chains of probes.

| mean seconds | rounds | without all of this | with it |
|---|--:|--:|--:|
| `plain` | 15 | 193 | 169 |
| `operators` | 15 | 262 | 219 |
| `narrow` | 15 | 230 | 209 |
| 150 vantages, no inventory | 12 | 215 | 193 |
| 30 vantages, no `asn` | 12 | 221 | 220 |
| warm | 12 | 152 | 155 |

No default budget was overrun, and the highest seconds were 80 and 78. The worst single loss was a `narrow` round of 446 s for 342. On `rough`, tight routers dropped 0.7 to 7.5% without, and 1.3 to 5.2% with it.
The median rate under backlog is still only 20 to 30 a second in most of these rounds. It counts a router as backlogged while probes that name it wait anywhere.

## Why the slow start is still there

I first removed it for all that answer Echoes, since their vicinity would hold all their pieces. But an Echo takes the way to its own address. In the emulator, 78% of the routers that answer lie in several places by all three landmarks, and 6% in three or more by two of them.

| windows of a router with an exposure over 1.3, 1.7, 2 | two networks with 6% egress routers, 3,227 windows |
|---|---|
| the old rule | 0, 0, 0 |
| no slow start | 100, 31, 7 |
| none once it has answered Echoes | 79, 23, 5 |
| a share for 300 replies, without a cap | 15, 1, 0 |
| at most 0.6 of a share once it has answered Echoes | 34, 3, 0 |
| a share for 100 replies, up to 0.6 | 19, 0, 0 |

Doubtful probes cannot draw much over 35 a second anyway, so the cap of 0.6 costs little. With the rule as built, two replays of the real rounds had 5 of 6,728 windows over 1.3, and none over 1.7.

A prefix's first probes stay at 60 a second for a like reason. In 1,180 trees, the 50 probes after a clean sample were refused 25 to 39 times in three. Probes at hops that their vantage had reached were refused in 0 to 0.3%.

## The keeper and its helper

The keeper took a quarter of a core whatever its load, and 7 to 9 µs a probe beyond that: 0.62 cores at 55,000 probes a second. It was left alone.
The helper's time is nearly all looks, at 0.3 to 0.7 ms each, with no function standing out. An identity was due as soon as any one address had its part of the next step, so hubs were looked at every few replies. It now counts them as one.
In mid-round it takes 13 to 17 µs a probe, where it took 26. Some seven looks for each new address remain, which at 200,000 addresses are over 20 minutes of a core.

## What was not built, or failed

- **Families that are not transitive.** Each piece would pay only at its host. Crowding falls from 2.15 to 1.49, but exposures over 2 go from 8 to 16 of 752. Prompt signals gave more.
- **A lane for each kind of signal within a family.** It is as safe as today, but takes crowding only from 1.23 to 1.18.
- **Vicinities by /48.** They hold strangers from several networks, and this would gain about 0.2. But they are the only guard of a hub whose links are all numbered by its neighbours.
- **A lower mark-up on a planner's likely chances.** A stated 0.6 costs 0.95 slots, and this would gain a tenth at hot routers. It spends the margin that [waves](each-routers-mark-up.md) need.
- **Sparing probes that only a stream books at a learned limit.** On `internet` they are half of the waiting there, and 9 to 23% of them reach it. The hop at which it has answered their vantage does not tell which: 12 to 14% at other hops, 18 to 22% at the same.

## What is left

- Where some routers have proved tight, all others start at 10 a second. On `field` and `rough` that is most of the waiting.
- In a small network, last hops without Echoes share one account for the first 20 to 30 s.
- A large origin's busy routers often share a family, since one sign of egresses keeps two in one place together.
- An unlisted hub beside a listed one with the same signals gets 20 a second for its first 4,000 replies.
