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
