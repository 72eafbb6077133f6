# Silence passed for an outage

On the profile `internet`, 100 watched pairs gave 49 false `unreachable` events in a calm hour. Heavy loss gave false ones too, and a short false `router_down`.

## Causes
The guess was tight routers. None of the events that were read had that cause.

| cause | how it showed |
|---|---|
| The proof of silence was skipped wherever two vantages stopped at one router, and took only 8 probes | A lossy link is shared by its vantages. At 70% of round trips, 8 silences come once in 17 tries |
| A trace that ended in silence let all traces of its origin end one hop past that router, for a minute | A vantage that flaps began it. The next router never answers, so sound vantages stopped there too |
| A flow was lost if another flow of its pair had got further | It had always taken a silent branch |
| `bench.loss` began the network's churn anew under a map of its later state | The monitor was right, and `link_down` and `rerouted` counted as false |

## Fix
`Asker.listen` is the one proof, for outages, links and routers whose flows all merely fall silent. It wants 24 silent probes, and counts them only as far as the flow's last routers answer just before and after.
If the round never heard that flow further on, the probes are of new flows. A shortened trace still goes to the next hop that the map has heard.

## Results
In virtual time, on `internet` with 12 vantages.

| | before | after |
|---|--:|--:|
| seed 5, 600 prefixes, 100 pairs, 1,200 calm s (tuned): false `unreachable` | 5 | 0 |
| the same with only the benchmark mended and the 24 probes, in 245 s | | 2, of the silent branch |
| seed 107, 300 prefixes, 100 pairs, three runs of about 480 calm s: false events | 4 | 0 |
| seeds 122 and 124, 24 pairs, three runs each: lossy links named exactly | 16 of 20 | 19 of 20 |
| false events in those | 2 | 2 |

That panel was to have 32 networks, but only three maps were made in the time allowed. No drawn network gave the false `router_down`, so its cure has no test of its own.

## Why `internet` names fewer lossy links
Of the six misses that were read, three lay behind a vantage's policer of 10 replies a second, one came while the only vantage was down, one was the last link into a router of 1 a second, and one did not recur.
Behind the policer, each missed sentinel brings follow-ups that are missed too: 125 probes a second, for 10 replies. Few of those misses are sure, so the budget sees no policer. That is open.
Beside a router of 1 a second, a link was named only among rivals, as its 15 probes could not show that it was clean. A contested router now gets a third of its rate, not an eighth. That was not measured alone.

## Test
`tests/monitor/test_false_alarms.py`.
