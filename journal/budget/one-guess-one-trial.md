# Probes that rest on one guess

## The problem

A full-size round at 4dad70c overran four unlisted routers, by 1 to 3 drops each. We replayed its 59M results through buckets, and counted the two-second spells in which a router was drawn down by so many tokens of 10.
Drops leave no reply, so the deepest are understated.

| depth over | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|
| spells | 4,098 | 320 | 33 | 9 | 8 | 4 | 5 |

Chance alone falls tenfold a token, and would overrun one round in some thousands. The 26 spells over 6 had other causes. We had blamed routers that hide their ingress, but most of these answered from it.

| what came together | why streams did not stop it |
|---|---|
| Membership asked again where it had been refused or surprised, with its old footprint | The planner chose these probes for being odd, so the stream's other results were no sample of them |
| A search or a loop's wave named several routers, and all its probes reached one | Each router took its part of the chance, and the stream had earned three times its recent rate |
| Three proofs at three faces of one router | Each had 50 a second |
| Many trees checked one silence, where a hub answered | Probes that name nobody had a stream for each origin |

A stream's past is a sample only of probes in random order. Outside the census they come in waves that are right or wrong together.

## The decision

Such a wave gets a fixed rate, whatever its stream has earned, and pays where it was last surprised. [The budget](../../docs/budget.md#when-nobody-knows-who-will-answer) has the rules.
They replace the shadow for doubtful repeats, and the conditions on [a known refuser](../bugs/refused-prefix-asked-again.md).

`tests/budget/test_trials.py` shows each by itself: without them, the waves exceed their bounds by 23 (proofs), 236 (a spread guess) and 53 slots (refusals).
Whole rounds were run only with all of them, by `python -m bench.draws`, in virtual time, once each. The planner was nearly the same in each pair.

| | draws over 3, 4, 5, 6 | seconds |
|---|---|--:|
| `small` 1, before | 17, 2 | 225 |
| after | 2 | 155 |
| its warm round, before | 16, 2 | 159 |
| after | 12, 0, 1 | 151 |
| 100 origins of `meridian` 200205, 2.4M probes, before | 348, 30, 3, 1 | 326 |
| after | 224, 14, 2 | 396 |

That is too few probes to show the heavy tail, before or after.

## A piece gets what the round needs

A warm round proves all links at its start. On `small` 3303 a router that answers from its egresses, and to no alias probe, was in four identities. The last round's replies had given each the full share, and it dropped 6.
Two of them counted as whole, for lying alone in their place.

Now only alias probes make an identity whole. Any other gets at most 15 a second, plus a part that grows with its load beside the hottest router's. In a long round, cool routers need no more.
One vantage meets all of a router's egresses at one hop, so such probes share 60 a second there. Four rounds with 120 vantages on new seeds then drew at most 5.0.

The price is the rate under backlog. Their cold rounds had medians of 32 and 33 a second, but the warm ones only 10 and 11: at the start nearly every router has proofs waiting, and few are hot.
Slow starts held 15 of 247 s of a cold round's critical path at 30,000 prefixes, and 7 of 141 s in a small warm one.

## After a change of route

On the drawn detour, with 0.1 s between processes, drops lasted up to 1.16 s. Second floods followed 2 to 6 s later, as other steps and origins resumed at the speed that they had earned.

| added, each on top of the last | result for changes at 45 to 100 s |
|---|---|
| lease slots late, and rest a second after a flood | the first flood ends within 0.9 s; second floods in 1 of 6 runs, and another nearly |
| the flood's origins share one router's slots for 8 s | second floods in 2 of 6, by origins that had been idle |
| hop limits start slowly again | none in 8 |

The last guards only a network of few interfaces. In a large one, origins that were idle during the flood rely on their streams.

## What failed

- **One rate for all last hops without Echoes, growing with the network's size.** It cures the last hop with 80 ways in: peaks of 52 to 68, from 142. But early in a large round no address has had its Echoes.
  `medium` with 200 vantages sent 316,000 probes in 40 s, for 830,000. With a rate that grows with the square of the size it sends 744,000. So it guards nothing above some 700 interfaces, and below that it slows true sites of many last hops.
- **A cap for identities that look like egresses** (55da9abc). The sign needs proved links, which a warm round lacks at its start.
- **A drawn network in which a router that is never heard gets 120 a second.** Three attempts peaked at 52 to 76, since the router before it sets the pace. The bound is now 82 all the same.

## What is left

- A full-size round at c015dd1, before these rules, had 8,534, 596, 41, 12, 5, 3 and 3 spells over 3 to 9 tokens in 111M probes. Loops' and membership's waves led again. No round with the rules has been replayed so.
- With them, 120 origins of `meridian` 300311 drew one bucket down by 7.5. One tree's walks, each with another guess, reached a router whose links were being proved.
