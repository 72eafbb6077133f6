# Maps from 150 vantages missed gates

All rounds here ran in virtual time, as `small` with `--set agents=150 --set prefixes=1000`.

## Who found it
[A panel](../speed/second-panel.md). A developer of the builder, a model, grouped the wrong paths by the router before their first false address.

## Causes and fixes
Each miss had one cause at one router. All are in the builder and the reader, so the same saved results were built again. Paths are of 5,000 pairs.

| seed | cause | fix | before | after |
|---|---|---|--:|--:|
| 931131 | Behind a per-packet balancer, a path lists what any vantage met. One router there answers from its way back, so vantages got each other's reply sources | Whatever a path borrows from other vantages is shown as its own would see it (`as_seen`) | 92.0% | 98.3% |
| 931130 | The planner spares the proof of a link that another way into the same router has proved. The builder accepted that only without a gap. So a listed router before a silent one fell into three nodes, and one was led on by another tree's longer way | The builder accepts it across gaps too. It still publishes only links with their own proof | 93.7% | 97.8% |
| 931231 | A guarded last hop without alias signals has two ways in, and no target behind it answers. Either address might have been a filter's, so two targets were `ambiguous` | Two ends that one vantage meets at one distance are level, as two that follow one router already were | 2 unfinished | 0 |

The drawn network for the first had no path right even after that fix: no link leads on from those reply sources but doubted ones, and only proved links paired them. Doubted ones now do too.

## Reply sources that a vantage has not seen
On four new seeds, 0.7 to 2.5 points of the wrong paths showed another vantage's reply source, since the map had none for that vantage.
It borrowed one only from a vantage that agreed with it at four routers which half the fleet had seen. But each of 150 vantages had met only about five such routers.
Now all that saw the router vote, each by the odds that it shares the other's ways back.

These count the (router, vantage) pairs of five maps that had no reply of their own, and whose true reply source some vantage had seen:

| rule | lent rightly | wrongly | not lent |
|---|--:|--:|--:|
| before | 1,591 | 0 | 1,124 |
| a majority of a half | 2,665 | 15 | 35 |
| of two thirds | 2,622 | 4 | 89 |
| of four fifths; taken | 2,571 | 0 | 144 |

| seed | 940001 | 940002 | 940003 | 940004 | 931131 | 931130, not tuned on | 931231, not tuned on |
|---|--:|--:|--:|--:|--:|--:|--:|
| paths before, % | 97.6 | 98.4 | 96.6 | 96.2 | 98.3 | 97.8 | 97.8 |
| after | 98.4 | 99.0 | 97.3 | 97.7 | 98.7 | 98.6 | 98.4 |

The emulator picks a reply source by the vantage's region, so its vantages agree more neatly than real ones may.
Most of what is left is `unknown`, where a silent router and one that answers lie side by side: 0.4 to 2.6 points.

## On new seeds
With all these fixes, none of 31 rounds missed a gate (952000 to 952015 and 952100 to 952115; a further one ran out of wall time). On 12,000 pairs each, their paths were 98.8% right on average and 95.2% at worst.
They found at least 99.5% of their links. The older code was not run on these seeds. Seed 931128's missing links did not recur, and were not traced.

## Tests
`test_a_vantage_is_not_lent_another_ones_reply_source_there`, `test_a_gap_that_was_proved_by_another_way_into_its_router_leads_a_branch_on`, `test_so_it_does_if_one_vantage_meets_both_at_one_distance` and the last two of `tests/planner/test_reply_sources.py`.

## Cost
No probes.
