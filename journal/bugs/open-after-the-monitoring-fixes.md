# Three false events after an operator's edit

## Who found it
An independent test of the monitoring fixes, on real processes: each in 2 of 2 runs. The causes are from reading, and all lie in b5c8825a. No fix has been tried, and there is no test yet.

| how it shows | cause | a cure to try |
|---|---|---|
| The targets are one AS's /48 and another's covering /32. The /48 is cut off, and then taken from the targets. After a round it is "reachable again". | `Baseline._flow_of` resolves to the /32. | Require the same prefix. |
| One vantage of three loses an origin. The fleet restarts with a new address for it. The outage closes, though it lasts. | `own_flows_for` substitutes a vantage that never lost the origin. | Substitute only if all had the outage. |
| `core c x\|y p`, with x's own address reached through z. Two origins route prefixes 1 to 3 by x, and 4 to 6 by y. Blocking 1 to 3 gives `link_down` for c and x. | `Links._stand_ins` takes flows that never crossed the link. | Require that their mapped path lists it. |
