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
