# Right paths and right last hops

All figures are from the simulator, one run each. `mid` is `medium` cut to 25,000 prefixes, 2,500
routers and 40 agents.

## The problem

Paths were 90 to 96% right, and about one `small` round in three had a wrong last hop. Every wrong
path of 10,000 was compared with the truth: was it right for the tree's own prefix, right but for an
interface, or wrong before or after the crossing? On `medium` seed 104 that gave:

| cause | before | after |
|---|--:|--:|
| another vantage's face of a router | 213 | 9 |
| prefix in the wrong tree | 121 | 9 |
| wrong approach or crossing | 110 | 100 |
| right routers, but interfaces of no one flow | 41 | 28 |
| graft | 16 | 48 |
| other | 5 | 12 |

The second column is from before the last changes to the spot checks. Seeds 102 and 104 of `medium`,
1 to 8 of `mid`, and the `small` ones below 221 were used in finding faults.

## Faces

I expected to need more probes. But in 86% of the wrong paths the vantage had already seen its own
face, and the planner's test had never flagged the router. The builder now pairs addresses that lie
between the same neighbours and that no vantage saw both of. It costs no probe, and 0.1 s on `medium`.

- Pairing all confirmed aliases too swapped the addresses of routers that answer from the way out.
- The planner's own faces made 1% of paths wrong with 200 agents. They now stand only if no vantage
  saw both addresses.
- Lending a face to a vantage that saw none, from the vantage that agrees with it most, was worth
  0.8 points with 200 agents. This emulator picks faces by region, which flatters it.

## Sorting prefixes into trees

My guess was that last hops had too few trees. Most misplaced prefixes were behind last hops that had
both. The witness was a hop where the two inferred paths differed, often by a balancer's branch, so
prefixes were sorted by chance. Witnesses now lie in runs of three or more differing routers, and two
flows toward each tree must prove them.

With those, and all last hops of a block sorted again for each new route, misplaced prefixes on `mid`
seed 1 fell from 142 in 10,000 to 6. The round went from 75 s to 82 s, and to 101 s in a second run.

That version doubled the witness probes without `asn`, and made such a round 36% longer. Trees that a
balancer had split counted as new routes, and each set the whole block sorting again. Counting only
trees that differ from several vantages, testing a prefix only against trees newer than its last
test, and sharing the blind tests out over a block brought that to between 0 and 10% on a smaller network.

With three times as many routing classes, paths went from 86-88% to 92-94%, and the round from about
100 s to 180 s: there are really half as many trees again, and each is found only after the last.

## Approaches

A vantage reaches one interface at one hop by two routes. Once most trees are grown, the graph shows
such rivals. Checking one hop of every rival that differs in two routers or more takes 6,000 probes on
`mid` and finds 43% of the error by weight; rivals that differ in one take 21,000 and find 54%. We
check the former, for about 0.4 points.

Checks of a silent hop were 60% of the hottest router's replies on `medium` seed 104, for that router
was the silent one's sibling. Leaving such checks out made three `mid` rounds 10 to 14% shorter.
It also hid a silence that was wrong a third of the time, so a silence is now left alone only where
checks have found it to be a branch more often than wrong.

Tried and dropped:

- **Crossing at the approach's first interface that is in the tree.** It gained 1.4 points on one
  `small` seed, but over seven larger maps it ranged from 0.5 gained to 0.6 lost. It is kept only
  for paths that pass a router twice.
- **Reviewing every tree from at least 24 vantages**, for those that get their prefixes late, took 1%
  more probes and showed no clear gain on four seeds.
- **Mending unconfirmed steps with the shortest chain of confirmed links** broke as many paths as it
  mended.

## Per-packet balancers

Where equally long branches merge, no probe tells which branch leads to which interface. Listing them
all took one seed from 90.2 to 98.5%. Listing every uncertain successor lost up to 15 points elsewhere,
for some lie on the way to other prefixes. Only interfaces that were all seen after the same branches
are listed. That still lost 1.6 points on one seed of eight.

Branches of unequal length on a busy path remain the worst case: `small` seed 34 has about 83%.

## Loops

A loop's verdict was remembered by interface, so it spread to other loops through a loopback. No one
sign settles a loop:

| sign | fails when |
|---|---|
| other prefixes end at the second interface | they come in by another border, through the last hop: 50 of 25,000 on real operators' graphs |
| the two interfaces share a link | the router before answers from the way out or back |
| the replies' hop limits | they agree by chance |
| the way to the second interface passes the hop before the loop | that address is routed differently from the prefix |

Together they leave about 2 wrong in 10,000 on operators' graphs, and fewer elsewhere.

Ends behind a per-packet balancer were first measured again from a steadier vantage. That cannot help
where the balancer is in the origin's own network, and was replaced by more probes past the end.

## Silent hops in wrong paths

A wrongly inferred route may pass a silent router, at a hop where the real one answers. That is now
rarer, but not gone, so the audit still gives two figures. Even the narrow one, between two right
hops, is 1 to 4 in about a third of `mid` rounds, and was 1 on `medium` seed 301. Showing such hops
as `unknown` wherever the evidence is weak was not built: a third of all paths have a silent hop,
and many of the wrong ones belong to prefixes that passed every test.

Later, 19 such hops were traced back, in 480,000 paths. Sixteen lay in a vantage's own approach, and in about half the
neighbouring hops were right only by coincidence, through branches of unequal length. A point-to-point address names the silent
router before it, so all come before a loopback, a LAN or an egress. Checking every such silence from every vantage left the
count where it was, and probably added 150 s to a round of 600 agents. Showing them as `unknown` would cost an estimated 4 points of accuracy.

### The evidence was already there

I had blamed coincidence. Then the vantage's own replies were printed beside each such path. In 74 of 76 cases (1.9M paths of 64 `mid`
maps) it had found other routers there, toward the tree's own prefix, on a flow sent to look for links. The map listed those as branches of
the wrong route, and that is what made the neighbours "right".

Rules for the reader, all on the same 88 maps and 2.6M paths:

| rule | paths right | untrue silences: between right hops, all | branch recall |
|---|--:|--:|--:|
| none | 97.16% | 105, 3,219 | 38.5% |
| borrow only branches that fork from the path | 97.17% | 17, 3,219 | 37.3% |
| show an answer in place of the silence | 95.45% | 45, 2,911 | 38.6% |
| `unknown` if both neighbours are contradicted | 97.09% | 54, 3,161 | 38.5% |
| `unknown` if either is | 95.54% | 1, 2,767 | 38.5% |

The second only hides the evidence, and moves the same errors out of the gate's sight. The last was taken, with two changes in the planner to win
back what it costs: a contradicted silence is probed, and stands if it is met; and a measured flow that joins the tree earlier takes over the
crossing. On 14 seeds, cold and warm:

| | paths right | between right hops, of 840,000 | probes |
|---|--:|--:|--:|
| before | 97.5, 97.8% | 37 | 566k, 415k |
| the reader's rule alone | 96.1, 96.3% | 0 | 564k, 415k |
| **with both changes** | 97.0, 97.4% | 1 | 568k, 417k |
| and with answers from before a tree was ready | 97.1, 97.5% | 1 | 571k, 417k |

The last would keep every such answer in memory. Checking all stray answers, silence or not, gave 0.3 points for 3% more probes, and was dropped.

So the gate now seldom fails, at the price of half a point of paths. **The count of all untrue silences hardly fell:** it is about 10 in
10,000 paths, on wrong routes that nothing contradicts.

## Last hops behind a rare long branch

I had assumed that only a later router can answer past a path's end. But where one packet in eight takes a branch four hops longer, an earlier
router does. The end was drawn back to it, and ten tries a hop then lost the way: 0.4% of last hops on one network of 20,000 prefixes.

| remedy | wrong of 2,160, on a drawn network |
|---|--:|
| none | about 200 |
| another vantage's end, if no path is known to pass it | no fewer, since scrambled traces pass everything |
| that end, if confirmed links lead from the first to it | no fewer, since false links lead both ways |
| **that end, also if its vantage was never seen scrambled** | 0 |

Going back to an end that the walk had passed did harm where every vantage is behind the balancer, and was removed (2ecd9e8).
There a second opinion is no better than the first, and made 2 of 10,800 wrong. The network above now has 99.97 to 100%.

## Under loss and a link failure

Wrong last hops there lay in the core, and I had blamed lost replies. They were false loops: the failure made a route longer, so one interface answered
at two hops of one trace. Asking the first hop again tells. Of `small` rounds with 1% loss, tight budgets and a link failure, 1 of 96 then missed 99.9%, where 2 of 5 had.

Most false silent hops in those rounds were contradicted by many answers, and "met" by one lost reply. Asking for two misses everywhere cost 0.4 points
of paths on a network without loss, so the builder asks for them only where it finds lost replies. 4 of 96 such rounds still had one.

## A balancer at the census's own vantage

`medium` seed 8501 had little left to do after 350 s, and ended after 896 s. Its largest block had drawn a vantage with a per-packet balancer at its first hop. So each of thousands
of prefixes got ten tries past its end, twice, and a second opinion with ten more.

I first stopped the tries at a router where 300 prefixes had gone no further (bbf7aad, fc8f64b). That 896 s was with it: the block has dozens of last hops, and few reach 300.
Now, where the balancer lies near a few vantages, another one is asked at once, and believed. The round took 418 s (one run each). On 28 `mid` networks with four times
the balancers, rounds took 131 s against 138, and had 77 wrong last hops in 700,000 against 63.
