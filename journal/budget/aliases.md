# Two alias relations

All figures are from the emulator, in virtual time.

## Budget identities

**Problem.** A hot router has 40 or more interfaces and one bucket, and about half of all routers give no alias
signal. Only the traces can tie its interfaces together, and they must do so within seconds.

**Options.**

1. *All predecessors of an address are one router* (union-find). One loopback or LAN address joins all its
   neighbours, and nothing can be undone. On two `meridian` networks its busiest identity held 1,291 and 620 routers
   and drew 13 and 16 times the load of the hottest router. It remains in `bench/aliases.py` as the baseline.
2. *Weighted votes on shared marks, with rebuilding.* On the same traces the busiest identity drew 1.01 and 1.02 times
   that load, and the largest held 16 and 14 routers. Chosen.
3. *Recomputing everything periodically* was not built. Loading 220,000 steps from nothing takes 13 s, and a hot
   router cannot wait that long.

**What mattered.** Changes were scored by replaying the keeper's input from simulated rounds, counting *stray* replies
(outside a busy router's largest identity) and *foreign* ones (charged to a busy identity of another router).

| change | effect |
|---|---|
| Marks from one neighbouring router count as one witness | Before it, an egress-answering router's dozens of addresses joined its neighbours: 28 routers, 1.47 times the hottest load. After: 16 and 1.00 |
| An address with several routers before it and at most one after may be an egress | strays -5%, no more foreign replies |
| The second address of an unclosed loop joins the router before it | strays -20%; the worst second on that network fell from 67 to 24 |
| An address whose mate has other predecessors is no egress | strays -11% |
| The only two addresses seen in a /64 are a link only if their interface ids are tiny or self-assigned | strays -5%. Two addresses of one router in a thinly seen pool had passed for neighbours |
| Threshold 0.5 in place of 0.6 times the root of the marks | strays -5%, foreign +23%. Taken, since an overrun is worse than a slow round |
| Threshold 0.3 | strays -9%, foreign +100%. Not taken |
| Balancer siblings vote 0.15 in place of 0.02 | strays -10%, foreign +120%. Not taken |

Renumbering the network with consecutive links and loopbacks, in a pool for each AS or in one pool for all, changed
neither measure at the end (0.998 whole; 1.01 and 1.00 times the hottest load). With random addresses, and so no link
subnets, two of the 100 hottest routers stayed in pieces, both answering from the egress, and the busiest identity drew
1.44 times the hottest load.

**Wrong guesses.**

- Thresholds looked like the lever and were not. The gains came from reading the evidence of single split routers.
- Ignoring marks with very many bearers, to save time, meant that 60 interfaces loaded at once never merged.
- A step from an address to its own mate was taken for proof of an egress. A routing loop and a router that answers
  from its way back give the same step.
- Own and common error sources were taken to contradict each other. A router that answers from the interface facing
  the vantage shows both, so the objection was dropped, at 23% more foreign replies.
- Last-hop routers were expected to be tied together by ordinary traces. The census sees each prefix once, and one
  such router ran at 47 + 23 replies a second as two identities. The planner now probes busy last hops for twins.

## Confirmed aliases

**Problem.** Speedtrap sweeps a fixed list several times. Here addresses arrive until the round ends, and the round
waits for the last one.

**Choice.** Keep each counter's last value and speed, and compare every new address with that table. With counters
scattered over 32 bits this costs 4.0 probes an address, ends 2 s after the last, and made no mistake.

The hard case is real: routers seldom fragment, so many counters stand near zero. Measured on scripted routers whose
counters all start from zero, with hints for most addresses:

| design | pairs right | pairs found |
|---|---|---|
| alternate readings, doubt from the local density of counters | 65% | 99% |
| more turns when ids do not follow tightly | 77% | 100% |
| low ids count as crowded from the start, and no counter gives an id twice | 100% | 99.7% |

The density had been measured from counters already seen, so it was near zero at the start of a round, just when the
largest routers are probed.

Pushing the two counters in turn lets a look-alike catch up every second turn. Pushing only one raised the share of
right pairs from 99.88% to 99.98% when all of a router's addresses arrive at once, and from 99.1% to 99.6% when all
counters lie below 65,536 and move by up to 20 ids a second. That last case still misses 99.9%. More turns reached it,
but nearly doubled the wait after the last address, to 16 s.

The rule against repeated ids first applied everywhere, and lost true aliases: a moving counter that is read
concurrently can repeat an id in the emulator. It now applies to low ids only.

## One false match, two whole routers

One round joined two core routers' counters, which made 17% of its pairs wrong. It was not replayed. Reading the code showed two ways to it: every match had the same
bound on doubt, however many pairs it made; and one address on the wrong counter could be matched with its true router by a later hint, and pull that in. The bound now
falls with the number of pairs, and a hint is tested against the counter's first address.

Single wrong addresses remained, in 2 of 50 real rounds enough to miss 99.9%. Counters near zero move only by our probes, so two can keep in step, which the bound does not allow for.
It is now 40 times tighter for those. In 64 simulated rounds a bound that tight for all counters gave no false pair against 38, for 1 to 2% more probes. Four of 20 real rounds still had a few.

## One counter, two roots

A hub's bundles come to light together, so several addresses each founded a root, and only a hint could join two roots. With five bundles
of eight links, 6 of 8 seeds left the hub in two or three groups. The same pair of roots was also tested up to eight times at once.
Now a root is compared with those that stand nearest each time that it has doubled, and a pair is tested once at a time. Then 12 of 12 seeds
had one group, with 1,530 alias probes in place of 1,930, in 23 s in place of 30 (virtual time).
