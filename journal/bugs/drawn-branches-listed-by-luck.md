# Two drawn networks had all their branches only by their seed's luck

A change to the budget redrew the flows, and two tests failed. Over seven seeds, both had often failed before it. Each has a cause, and **both are only partly mended**.

| seeds of 7 that lack a branch | 8ddf2881 | 654a40c7 | now |
|---|--:|--:|--:|
| a warm round with three vantages, on diamonds of three routers | 4 | 6 | 1 |
| only the listed address is routed, and the border refuses the others | 2 | 3 | 2 |

In the first, the builder took a diamond's routers for one router's reply sources, because no vantage had heard two of them. A warm round sends about one flow through each, so that is often chance.
Unless two addresses share a way out, a small fleet now needs as many flows as a large one needs vantages. Without that exception, true reply sources became branches in three tests. Four flows can still fall that way. A cure would have the planner send each such vantage a few more.

In the second, seven in eight of a search's flows go to other addresses of the prefix. They were refused, and the search gave up as too wasteful.
Now most go to the listed address while only such flows have got through. That does not help a search that gives up before any has.

## Two more

A bound on the probes at a router with endless next hops failed too, with 29,154 against 22,000. The cap was counted for each ingress of the router before it. Wide forks that lead to the same routers now count together, and six seeds take 17,500 to 20,000.

`test_a_dead_vantage_does_not_hold_the_round_up` failed in two of three draws, by 2 and 3 s. It passes at present, and we did not find the cause.
