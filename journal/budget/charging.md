# Charging a probe to routers that it may not reach

## The problem

A probe's router is known only after it answers, and the burst binds long before the rate.

## Options

**Candidate sets:** a whole slot at every router that may answer. **Probabilistic:** each candidate
is charged its chance, at a rate that is safe for Poisson arrivals. These are two ends of one
formula, the effective bandwidth of a queue: with a bucket of 1 any chance costs a whole slot, and
with a bucket of 10 a small chance costs chance / 38 s. `Account.charge` interpolates between them,
so tight routers get candidate sets and usual ones get chances.

The deepest bursts then turned out to hold no surprise at all: 43 probes in 0.4 s, each booked at 20%,
and all arriving. So there is a third policy, **worst case**. It charges chances, and also keeps a second
clock at each router that counts in full every bunched probe with a chance above 10%, at 85 a second.

`python -m bench.charging --seeds 8 --first 901` (`small`, virtual time, one run each):

| policy | overruns | highest peak | seconds: median, range |
|---|--:|--:|--:|
| candidate sets | 0 | 62% | 74, 62 to 83 |
| chances | 0 | 95% | 51, 40 to 61 |
| **worst case** | 0 | 71% | 45, 39 to 52 |

Eight rounds cannot rank them by overruns, so the peak stands in. Chances alone had overrun a router in 2 of 10
`mid` rounds before. Candidate sets leave the most room, for 60% more time, and do nothing about surprises or
split identities, which are what is left. That the worst case was the quickest is probably chance.

With the second clock at 75 a second and from a chance of 5%, hot routers got 25 replies a second and `mid` took
104 to 120 s. Counting unlikely replies against their pool's reserve, as surprises are, slows all cold work for one
router's sake. Two rounds of 600 agents took 301 and 318 s against 276 and 337, with no shallower bursts.

**One ledger, or ledgers by router, or one in each shard.** A footprint spans several routers, so
ledgers by router need a transaction for each probe. One ledger is a master on the probing path. We
put a ledger in each shard, with parts of hot routers' budgets leased from a keeper. Only this was
built. Its price is visible: with 4 shards the hottest router of `medium` got 30 to 35 replies a
second while saturated, against about 40 with one; with 8 shards on `meridian`, about 20 before the
fixes below. A single ledger in C deserves a trial.

## What failed

Figures are from the simulator unless marked. `mid` is `medium` cut to 25,000 prefixes, 2,500
routers and 40 agents.

- **One gate for all pools' surprises.** Each pool's worst router is another one, so the sum held
  `medium` to 2,000-5,000 probes a second. Each pool now has its own gate.
- **Contexts keyed by router alone.** Hundreds of trees of one origin left a router the same way,
  while its history said 32%: 100 a second arrived. They are now keyed by destination too.
- **Believing that overruns come from unresolved aliases.** Nearly all that we traced were clumps of
  10 probes within 0.1 s at one identity, at a per-second peak of 20 to 60. Probes toward one block
  converge, whatever contexts they are in. Pools by destination, ramps, and funnels for probes at
  one hop took `mid` from 0-2 overrun routers a round to none in the last four runs.
- **Late errors.** A context learns "nobody answers" for 3 s and speeds up: 349 a second on a router
  with 600 such prefixes. Late errors are now presumed at first, and weighed against the trials that
  are old enough to have drawn them.
- **A back-off that never recovered** stalled a real round for over 20 minutes after the machine lagged.
  The next version gave up too soon, because it counted losses from before it took hold.
- **Holes in the calendar.** A probe put off 40 ms by one router took those 40 ms from every other
  router in its footprint. Fixing that took real `medium` from 367 s to 298 s.
- **Charging twice.** A wrong guess is booked at the router expected and again at the one that
  answered. Accounts now calibrate, by at most 20%.

What was left of the overruns is in [bursts](bursts.md).
