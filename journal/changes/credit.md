# Finite credit, and repairs that reuse the graph

Figures are from single runs in virtual time. The small networks have 6 vantages and 400 prefixes, and their calm rounds took 145 to 201 s.
`tests/support/weather.py` has the troubles.

## The problem
Steps believe at once and repair later, and each repair brought new doubts. The only total was a bound for each prefix, which a takeover reset.
A block had one repair at a time, each began with an empty graph, and a prefix's third alarm was thrown away unsaved.

| trouble | seconds before, seeds 1 to 4 |
|---|---|
| 3% loss | 190, 227, 201, 177 |
| flapping agents | 302, 209, 336, 224 |
| a shard killed every minute | 259, 147, 320, 208 |
| 5% of links at 25% loss | 473, over 1,500, over 1,500, 1,070 |
| five flapping routes | over 1,500, 457, not audited, 820 |

## What was built, and what each part gave
| change | by itself |
|---|---|
| Probes for each block and prefix, counted from saved rows, with a reserve for each end | A backstop. With 600 vantages the dearest calm prefix used 29,600 of its 650,000. |
| A proof behind heavy loss stops early, is not repeated from that vantage, and the walk goes on | Seed 4: 1,070 to 397 s, proofs from about 97,000 probes to 22,000, paths from 84% to 96% right. |
| A gap that falls on a lossy way raises no alarm | Seeds 1 to 3 had not ended at 900 s, with 43, 24 and 14 prefixes traced again. Then 1,235, 981 and 1,236 s, with 0, 2 and 16. |
| A silence from before a repair began raises no alarm | One drawn network: three repairs of a prefix became one. |
| A repair uses the round's graph if a sample of its answers holds | 100 vantages, one dark prefix: 7,624 probes in 247 s became 790 in 56 s. Behind an uneven per-packet balancer 5,201 became 1,563, but in 359 s instead of 287, half of it behind other blocks' searches. |
| [A fallen gap near a few vantages is mended from those](../bugs/one-gap-retraced-every-tree.md) | 30 of 30 prefixes traced again became 11. |
| Alias probes have a credit for each address, and no deadline | Two calm rounds: 145 and 201 s became 150 and 186. |
| The wait for an outage counts from when a silence was met, not from the end of its proof | Not measured alone. |

## Wrong guesses, and what failed
- **That a credit of probes would end rounds in time.** Calm blocks use up to half as many probes as blocks in the worst weather, so a limit that never cuts a calm round is far too high to shorten a lossy one.
  All the time that was gained came from the loops themselves.
- **That probes are the only currency.** One looping prefix behind loss sent a probe every second or two for 800 s. So an end's waits count too. The limit is 600 s, because a calm `field` round had one of 222 s among 600 prefixes.
- **Always reusing the graph.** A loop that has passed leaves true links doubted, and link recall on a drawing fell to 77%. A repair now asks whether its doubted links still waver, and begins empty if none does.
  After a move it begins empty too, since a walk would infer links that the route has left. Removing those from the graph was not tried: trees under way hold them.
- **Two repairs for everything.** A drawn network with three moves in a row then lost its paths. The third is kept for moves.
- **A repair for each block.** Its start reads the whole shard's rows, and one fallen gap can strike hundreds of blocks. All that are due now begin together.
- **Alias credit in proportion to a router's rate.** At 2 replies a second it found 40% of the aliases, which is overload cancelling work again.
- **Counting a repair when it ends.** With a shard killed every minute it never ended. It now counts half when it begins.

`Allowance` stays. It is no bound on a loop, but what keeps optional probes off hot routers, and its successor is a credit for each router.

## What still misses
With 250 prefixes, and calm rounds of 136 to 151 s:

| trouble | seconds, on seeds 11, 12, 13, 21, 22, at several commits |
|---|---|
| 5% of links at 25% loss | 913 to 1,065, 627, 418, 522, 582 |
| five flapping routes | 522, 1,169, 1,697, 633, 484 |
| a shard killed every minute | 717, 234, not run, 539 and later over 720, 172 |

- Behind loss the census takes the time: a loop there looks like one behind a per-packet balancer. An end that the builder refutes from saved rows is `unstable`, and no step traces it again.
- Paths through a flapping route can mix its states. With later changes, seed 12 once had not ended after 12 times a calm round's time, and once took 913 s.
- A flapping route passes for a limit. Seed 13 spent 400 s at 0.1 probes a second.
- A successor begins an unfinished repair from nothing, and replays an unfinished tree only in part. Either can take longer than a shard that is killed every minute lives.
- The closing checks wait for the last block. With 600 vantages and 300 prefixes they were the last 225 s of 945, after four minutes of stragglers.
