# Attempts on the overruns that stay open

Figures are single runs in virtual time, on the networks of the tests that are named. None of these changes was kept.

## Unlisted tight routers
`tests/cases/test_limits.py`, with half the share at every learned limit. Drops, and seconds:

| limit | cold | with it | warm | with it |
|---|---|---|---|---|
| 1 for each source | 160 in 175 | 125 in 309 | 0 in 270 | 0 in 554 |
| 10 in all | 49 in 141 | 47 in 216 | 2 in 112 | 0 in 197 |

As many routers were overrun in the cold rounds as before. Only a drop shows a limit, so most come before any share applies. Two drops less in a warm round did not pay for rounds of twice the length.

## Probes under way at a route change
`tests/budget/test_overruns.py`, with the change at 20, 70 and 100 s. Drops, and the replies up to 5 s after it:

| rule | 20 s | 70 s | 100 s |
|---|---|---|---|
| today's | 0 and 875 | 9 and 4,687 | 142 and 12,751 |
| a share of 0.25 | 0 and 345 | 0 and 1,979 | 0 and 2,685 |
| a second's halt whenever a sure forecast fails | 0 and 205 | 0 and 1,017 | 0 and 1,400 |

Both only put off the part of the round that runs fast enough to overrun. Neither can call back a probe that has left.
So the audit still reports these overruns apart, but only [as far as diverted probes explain them](../bugs/any-change-excused-any-overrun.md).

## A loop that copies packets
`tests/budget/test_bunched_errors.py`. With a first hop limit of 6 in place of 17, none of six rounds dropped a reply, where five had dropped 54. They took 154 to 185 s, against 133 to 166.
But that loop begins at hop 6, so the figure fits the test. The first hop limit soon follows the paths' lengths, and a loop that is met later gets the same deep probe.

## Live traces that ask ahead
128 at once without a map, on `field` 7 and 8:

| rule | drops at unlisted tight routers | traces that ended |
|---|---|---|
| four hops ahead | 3 and 2 | 127 and 128 |
| none ahead | 0 and 0 | 128 and 102 |
| and 3.6 s before looking past a silence | 0 and 0 | 82 and 62 |

Five drops at routers whose limits nobody could know weighed less than 25 traces.

## A slow start at a tight last hop
`tests/shard/test_rounds.py`, with new streams and addresses no slower for a tight listed router. It reached its share after 8 s instead of 16, and the round took 155 s for 167.
That slowness is what protects [half-listed routers](../bugs/half-listed-router-without-echoes.md), so it stays.

## Whether rounds behind a router of 1 a second end
An independent test stopped one after 30 minutes. Drawn rounds with two prefixes behind such a listed router all ended, passed every gate and dropped nothing:

| vantages | targets | seconds | its replies |
|--:|---|--:|--:|
| 6 | dark | 328 | 46 |
| 100 | dark | 1,309 | 96 |
| 24 | answer | 843 | 31 |
| 24 | loop | 3,883 | 82 |

The router is mostly idle, probably because even a slight chance of meeting it books a slot. A round of 40,000 prefixes with loss and budgets of 20 to 500, stopped after 40 minutes, was not run again.
