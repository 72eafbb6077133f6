# Finding the last per cent of links

All figures are from the simulator, in virtual time, one run a seed. `mid` is `medium` cut to 25,000
prefixes, 2,500 routers and 40 agents. Tuning used `small` seeds 1-19 and `mid` 1-4. Any change of
code redraws every flow, which moves one `small` seed by up to a point, and the mean of 18 by 0.1.

## The problem

Recall was 98.9-99.9% on `small` and 98.9-99.7% on `mid`, against a gate of 99%. Each missed link
was sorted by its far router's habit, and by replaying every probe against the truth to count the
chances that it had had. Of 151 on four `mid` seeds, 120 led into a router that does not answer from
its ingress. For about a third, a probe had crossed the link, but nobody had asked the hop before.

## What was kept

| change | why |
|---|---|
| a search for each router before a shared address | evidence pooled by address says nothing about pairs |
| following answers back one hop | the flow is already paid for |
| flows where an inferred path joins a tree | 99.40% to 99.67% on nine `small` seeds |
| no barrier between a tree's stretches, and flows counted while under way | the second took the hottest router of `small` from 1,330 replies to 980 |
| flows by distance from the end, not by the number of targets | finds per 1,000 flows were 2.7 one hop before the end, and about 0.4 farther out |

On `mid` seeds 2 and 3 recall went from 98.88% and 99.16% to 99.48% and 99.66%. Those rounds took
107 s and 126 s against 90 s and 135 s.

On seeds not tuned on: `small` 201-220 gave 98.92-100% (mean 99.70%, one under 99%), and 101-124, a
little earlier, 98.63-100% (three under). `medium` 101 and 102 gave 99.73% and 99.40%. `mid` gave
99.47-99.83% with 200 agents, real operators' graphs, no origins and no inventory, a fifth of the
core, and three routing classes with 1% loss.

## What failed

- **Trusting budget identities.** They merge the routers before a loopback, which hides that a pair
  is missing. A near router now counts as known only if it also leads somewhere else.
- **Marking an address as shared for good.** Identities lag, so most plain interfaces looked shared
  for a second: 114,000 probes on `mid` for searches that need 7,000.
- **Flows through every known fork, aimed where the path meets the tree.** 81,000 probes on `mid`
  and no gain. Siblings at one hop are mostly the effect of unequal lengths further up.
- **Longer stretches at forks** seemed to help on `small`. On `mid` 11,000 such flows found 3 links.
- **Counting other vantages' flows toward a stretch** when they came by another router: a balancer
  that one vantage passes got a single flow.
- **Larger waves for rare branches**, and **asking all vantages at every shared address**, changed
  nothing that could be told from chance.

What remains is mostly a way that few flows of one vantage take, and pairs at a hot router that
answers from its egress, where the search is capped.

## Takeovers

A successor explored no loop of a saved tree, and only the rarest interfaces of an unfinished one.
With two crashes `small` seeds 1-6 fell to 96.4-99.0%. Saving each tree's stage, each flow along a
stretch and each finished search gave 99.3-99.9%. Saving a stretch's count only when its wave ended
repeated half of all such flows, since waves wait long at hot routers. A successor that forgot each
router's optional load asked for more flows than its predecessor had wanted.

## Per-packet branches of unequal length

| option | `small` seeds 34, 9141, 8 |
|---|---|
| doubt, and no more | 96.6%, 99.8%, 99.8%; 26 false links |
| test at the end that both ends shift together, over four hops | 96.4%, 99.3%, 99.7%; 9 false, and rounds 1.7 to 2.3 times as long |
| believe a link if the near router has the other end of its subnet | 97.8%, 99.9%, 99.5%; 67 false, for identities there are polluted |

The choice costs no probe: a doubted link stands if it was seen more often than one that skips its
near end. It gave 0.2-0.3 points on seeds 34, 114 and 116, and no more false links. Without asking
for the skipping link it published false ones inside a diamond of equal branches. Seed 34 stays at
97.3%: its branches do not meet again for several hops, and no answer tells which it lies on.

## Small maps

On `small`, one missed bundle is 1% of the links, and about one round in 12 missed the gate. Each lever alone, on the same 96 seeds:

| change | rounds under 99% | seconds | probes |
|---|--:|--:|--:|
| none (two runs of nearly the same code) | 6, 11 | 49 | 82,000 |
| **14 flows for an interface in place of 8** | 3 | 51 | 88,000 |
| half as many flows again along each stretch | 6 | 51 | 91,000 |
| 7 waves for a rare interface in place of 3 | 8 | 49 | 83,000 |
| a larger allowance for pairs | 10 | 49 | 82,000 |
| twice the flows for ways back | 8 | 48 | 83,000 |
| stretches further before a tree | 9 | 48 | 82,000 |
| no halving at busy routers until 1,000 replies | 7 | 50 | 85,000 |

Only the first stands out, and the best of seven is flattered by chance. It applies while under 2,000 interfaces are known.

Putting all searches for pairs behind those for branches cost `mid` 0.08 points on 24 seeds, since they are then cut short. Only those among faces go last.

## What the search costs at hot routers

Each probe of simulated rounds was filed under its step and the router that answered. On `mid` with 4 shards the search sent 37% of the probes and drew 60% of the
ten hottest routers' replies. Faces sent 1% and drew 2%. The MDA needs about 300 replies for a router of 45 interfaces, and such routers gave 1,900.

Every shard had searched the same bundles: claims are named by identities, which change while aliases are found, and each shard counted only its own flows.
Now they share the counts, by link. `mid` seed 6 with 8,000 prefixes, one run each:

| | search replies at the ten hottest | hot load | links |
|---|--:|--:|--:|
| 4 shards, before | 14,000 | 3,975 | 99.39% |
| 1 shard, before | 7,000 | 2,426 | 99.44% |
| 4 shards, shared counts; taken | 9,700 | 3,060 | 99.49% |
| 12 shards, shared counts | 9,100 | 3,035 | 99.44% |
| 4 shards, and claims by link | 8,100 | 2,883 | 99.40% |
| 12 shards, the same | 8,800 | 3,037 | 99.44% |

The repeats had also shown diamonds: branch recall fell by about 3 points on that network.

Then on `medium` seed 7001, one run each:

| | search replies at the ten hottest | hot load | links | seconds |
|---|--:|--:|--:|--:|
| shared counts | 34,300 | 11,039 | 99.47% | 304 |
| and arcs to one identity as one bundle, a lower cap at a router, fewer flows across a silence | 31,500 | 10,162 | 99.32% | 291 |
| and fewer flows by the price | 19,900 | 8,688 | 99.39% | 239 |
| and 3.5 flows for a stretch in place of 2.5, with a miss of 5% | 19,200 | 8,410 | 99.30% | 259 |

The price, the silence and the 3.5 flows were taken. Bundles by identity and the lower cap were not: with them `mid` seed 6 had 99.0 to 99.2% of its links in three runs, and without them
99.3 to 99.45% in three. What was taken cut the hot load from 2,828 to 2,195 there, and from 2,540 to 2,110 on `narrow` seed 9. It was not run by itself on `medium`.

Six flows for a stretch gave 0.1 to 0.25 points of links and 0 to 4 of branches on three `mid` rounds, for 12% more probes and up to 11% more hot load.
That is the lever if links run short.

What failed:

- **Asking a router's own hop first** where its next hops are dear. Flows that go astray find links too: `operators` seed 3 fell from 99.26 to 98.84%, for a tenth of the hot load.
- **Three times the patience with rare routers** gave `operators` 0.3 to 0.4 points, for 20 to 28% more hot load.
- **Aiming from places whose flows had arrived**, **more flows in large trees**, and **pairing all egresses of one identity** changed nothing that could be told from chance.

`operators` at `medium` with 30,000 prefixes had 98.8% of its links. On `mid`, its largest misses are bundles of 16 that 3% of one vantage's flows take.

## Spreading the flows

Simulated, one run each. `lite` is `mid` with 4,000 prefixes, and `med` is `medium` with 15,000: the same links for half the CPU. Tuning used `small` seeds 1-6, 31013 and 31020,
`small` `operators` 1-4, and `lite` 1-3.

Each missed link was set against the truth (which share of which pairs' flows cross it), against every probe (had one crossed it?) and against the trees (was its near router in one, and how many flows passed it there?).
Hardly any was lost by a search that had its flows. They were lost where there were none:

| cause | change |
|---|---|
| In the last network, flows toward other last hops had made a hub's links *familiar*, so a tail's stretch got no flow. The largest kind on `operators` | no discount where next hops depend on the last hop |
| A branch of the base enters the last network elsewhere than any spine, so no tail had a door there | tails are also entered at those routers |
| A face that was known behind one router was taken to name that router, also when a flow drew it behind another. Some had answered 25 times | the hop before is asked, unless a vantage has seen two of the router's addresses |
| A sorting test, a stray flow or the census had met the far end, and nobody asked the hop before | `leads.py` |
| A rare bundle was given up after a few flows | patience grows with the care, below |

### Flows by the logarithm

A stretch had flows in proportion to its worth: 24 at an idle router of a small map, and none at a warm one. But the tenth flow finds a five-hundredth of what the first does.
So flows now follow the logarithm of worth over cost. These shares of searches found a new interface, and set the starting points:

| search | `lite` `plain` | `lite` `operators` | `small` `operators` |
|---|--:|--:|--:|
| of a new arc | | | 6% |
| of a stretch | 0.23% | 0.77% | 0.3 to 0.6% |
| of a stretch in a base, outside the last network: unfamiliar, and familiar | 0.17%, 0.08% | 1.25%, 0.33% | 1.2%, 0 |

The rate of finds differs between networks, and the planner can count it. On `lite` `operators` seed 2:

| | links | probes | hot load | seconds |
|---|--:|--:|--:|--:|
| before | 98.23% | 618,000 | 5,115 | 193 |
| all of the above, and effort in proportion to the rate of finds | 98.49% | 628,000 | 4,681 | 188 |
| effort and patience by its fourth power | 99.42% | 835,000 | 6,014 | 230 |

The fifth power was taken, in place of a product with the map's smallness. It is fitted to a few networks, and a shard sees only 15 to 40 finds, so the care is noisy.

A search now waits up to 3 s for the flows of the router before it, and takes up flows that were last heard at its router. Waiting 6 s saved 7% of the search's probes against 1.5 s, and that round took 13 s longer.

### What failed

| idea | on `lite` `plain` seed 1 |
|---|---|
| Two steps for one probe, since an ingress names the router before it | the same probes, and a third more search replies at the ten hottest. Most searches are of single routers, and astray flows were asked twice. It also hid 10 links of a bundle on `small` |
| A price that rises with the fourth power of heat | the same 99.72% of links, for a hot load of 4,483 against 2,813. Heat is relative, so the hottest makes room for the rest |
| Familiarity to the fourth power | on `small` `operators`, with a lower start, 99.1 to 99.4% against 99.5 to 99.7% |

Keeping the address of a flow that had passed a rare router was built and removed without a measurement of its own: at a balancer that hashes only addresses, such flows count without telling anything.

### Result

On seeds that were not tuned on, with the last few versions of the search:

| network | seeds | links | before |
|---|---|---|---|
| `small` | 41-48, 55-58 | mean 99.71%; one has 98.80, the others 99.38 or more | |
| `small`, two shard crashes | 11-13, 51-54 | 99.15 to 99.92% | |
| `small` `narrow` | 21, 22, 51, 52 | 99.38 to 99.91% | |
| `small` `crowded` | 21, 22, 51, 52 | 98.92 to 100% | |
| `small` `operators` | 21-23, 51-54 | 99.32 to 99.77% | 97.29 to 98.74% on four of them |
| `lite` `operators` | 11-13 | 99.12 to 99.31% | |
| `med` | 6 | 99.71% | |

`med` seed 5 was looked at while tuning. It went from 99.31% to 99.55-99.61% in three runs, with the same probes (1.56M), hot load (about 5,000) and branch recall (90.5 to 90.9%).
Without the extra flows at known forks and for the rate of finds, it had 99.60% for 7% fewer probes, but only 88.0% of the branches.

**The cost is time.** Those three rounds took 213, 278 and 300 s against 188 s. In the two slow ones three shards ended at about 190 s. Where that was logged, the fourth spent its last 80 s on proofs toward three prefixes.
Why those proofs are slow was not found. On `small`, six seeds took 12 to 42% longer, and `operators` seed 54 took 283 s against 127, with three times the hot load.

Path accuracy did not improve. On four `small` `operators` seeds it went from 94.6, 89.2, 91.5 and 97.0% to 91.9, 90.4, 92.3 and 94.2%, and on `small` seed 57 from 94.0 to 92.6%.
Without the entrances at branches, three of those had 93.8, 90.4 and 94.1%.

What is still missed is mostly bundles that under 1% of one vantage's flows take, beside the hottest router, and faces that few vantages see.

## Care at hot routers

Care also makes a search more patient with flows that go astray at hot routers, and `small` `operators` 54 then spent 6,000 probes at one hub. We tried counting that waste as before:

| seed (virtual time, one run each) | 21 | 52 | 53 | 54 | 7602 | 9204 |
|---|--:|--:|--:|--:|--:|--:|
| patient: seconds; links, % | 131; 99.56 | 152; 99.55 | 159; 99.92 | 308; 99.83 | 164; 99.22 | 126; 99.53 |
| as before | 118; 99.11 | 133; 99.17 | 118; 98.57 | 183; 99.07 | 125; 99.07 | 120; 99.53 |

The missing links lie behind those hubs. A round that fails a gate does not count, so patience stays.
