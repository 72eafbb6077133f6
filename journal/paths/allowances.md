# Optional work gets an allowance

## The problem

No step had a ceiling. With one origin alone, one router gave 46,000 replies to searches (`bench.anatomy origin`), and another 24,500 to arrivals (`giant/7`).
Each step spared hot routers by a rule of its own, with exceptions. And a job of few prefixes got up to 100 spots for each where a large one got 4, so small tests said little about large rounds.

All figures are virtual time, one run each. Runs of one `small` network differ by a fifth whenever flows are redrawn.

## The design

[Tracing](../../docs/concepts/paths.md) has the rule. The hottest router gets no optional probe beyond a floor, so its load is what it must give anyway, and all shares are of that.
No count of required replies is needed, and the keeper already tells every shard each router's load.

Each step has its own allowance, since searches come first and would leave spots nothing.

## What it gave

| network | 830ce7f | with loops in waves | and allowances |
|---|--:|--:|--:|
| `origin`: seconds; replies of the hottest router | 6,123; 54,109 | | 2,052; 18,479 |
| `small` 2 | | 557; 6,878 | 401; 3,697 |
| `small` 1 | 450; 2,886 | 420; 3,357 | 474; 4,352, with too many spots (below) |

The last two columns also have the census's new rank. These rows include the same day's changes to the census and the budget too:

| network | 830ce7f | after |
|---|--:|--:|
| `30k`: seconds; links; paths | 1,387; 99.51%; 97.55% | 696; 99.73%; 97.72% |
| `giant/7`: seconds; hottest router | 3,771; 26,801 | 1,976; 11,209 |
| `giant` 4242: seconds; replies a prefix at its largest last hop | 6,657; 3.6 | 5,902; 2.3 |

All of those ran with the floor at 60 s. The whole origin is held by its census: its largest last hop answers 8 a second of the 50 allowed.

## Tried

| option | result |
|---|---|
| spots by the block's allowance alone, 19 for a block of 34 | 73,000 and 78,000 probes on `small`, for 48,000, and no better paths. So at most 8, unless they cover the tree |
| no cover, and 1,024 probes for a block | drawn networks fail in which one vantage differs for one prefix of 61 |
| cover by up to 100 spots | trees of 12 vantages are then covered: 92,000 and 109,000 probes, and no better paths. With 50 it is 46,000 |
| checks in proportion to the allowance | 128,000 probes on `30k`, for 48,000 |
| charging a test when its reply comes | a last hop gave 6,095 replies to spots. Charged as they queue, and after other changes, 1,473 |
| a step's share for searches too | the links of a router that one flow in 150 passes were missed. Only their extra care is optional |
| a floor of 60 s for that care and for loops | `operators` 77101 to 77105 had 99.39 to 100% of their links, 0.2 points less on average, in a fifth less time. It is 180 s for searches |
| no flows round a loop at a router without room | 8 links of 1,340 lost, and the gate. A first look is owed, and the whole search once it finds a link |
| a floor of 60 s for checks of paths | `operators` 77105 had 96.7% of its paths, and 97.4% with no bound. It is 90 s again, and gave 98.3%. But three earlier commits had 98.3 to 98.9% with 60 s, so this may be luck. 830ce7f has 99.2% |
| sharing repeats between a flow's consecutive links | would save 10% of the proofs on `origin`. Not built |
| a proof in one wave | not tried: a balancer that takes turns answers interleaved probes consistently |

## What stays outside

- **Division** by a known difference goes on at hot routers if about a quarter of the vantages see it. Each of its probes decides a prefix's paths, and a bound would fail the path gate in a job that is one large origin.
  Where few routers tell two classes apart, it can still hold a round up.
- A search's **care** still grows on maps of few interfaces, where one bundle is over 1% of the links.
- The price on heat still chooses where a probe goes, and the sample and the route check keep their own threshold.

## Tight budgets

The first allowance dropped the old rule of 2 spots at 10 replies a second, on the guess that the bound at each router would do as well. It did not: such a round is held by the calendar's pools at 30 probes a second, and no router gets hot.
The overloaded round of the fault tests took 880 to 950 s, against 700 to 750 s at 830ce7f. A block's probes now fall with the square of the rate. Spots fell from 3,627 probes to 914, and seven seeds took 750 to 800 s.
One of those has 94.6% of its paths right. It had 92.5% before, and 100% at 830ce7f; the cause was not found.
