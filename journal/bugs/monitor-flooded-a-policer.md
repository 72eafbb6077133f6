# The monitor flooded a vantage's policer

A vantage that lets in 10 replies a second got 125 probes a second on `internet`, and 60 on a drawn network whose sentinels need 4. Loss on its pairs was not named.
With a policer of 5, its own first router was called dead.

## Cause
One burst empties the policer. Each missed reply brings a check, each check traces, and their replies are missed too. That never ends.
The budget learns a policer from sure misses, and gives the monitor's probes no twins. It saw 0.5 sure misses a second among 50.

## Options
| | result |
|---|---|
| Tell the budget of the monitor's misses | Not built. A silence that is answered later may be an outage that has ended, or the lossy link that a tally counts. Both would teach routers false limits |
| Slow a vantage whose first two routers' replies go missing | The flood ended within 10 to 30 s. But a vantage that loses half on its uplink was slowed too: an outage that only it saw was told after 173 s or not at all, against 85 s |
| So 12 probes at the new pace must be answered, and only a vantage that sends 12 a second is tested | Told within 120 s in 12 of 16 runs, as before, and some 10 s later |
| Raise the pace by a quarter while probes wait, as the budget does | It crept up to where a fifth of the replies were lost, yet too few of the first routers'. Tallies then took over twice as long. The pace now holds for 15 minutes |

## Fix
`monitor/intakes.py`. It only reads results until it is set off, so other vantages' probes are as they were.

| drawn, in virtual time, with a lossy link | before | after |
|---|--:|--:|
| replies that a policer of 10 drops, from 40 to 100 s | 73% | under 10% |
| one of 5 | 87% | under 10% |
| the link is named within 180 s behind the first | no | yes |

Behind the policer of 5 it was not named within 180 s: a tally asks each hop every 1.25 s, and there is room for two probes a second.

## Test
`tests/monitor/test_intakes.py`.
