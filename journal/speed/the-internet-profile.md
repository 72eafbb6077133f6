# The profile `internet`

## Problem

`field` and `rough` deal their troubles evenly and one prefix at a time. The real internet has limits by the window, refusals after 18 s, whole origins that are dark, and vantages that are broken. No setting gave those, so no round had met them.

## Decisions

| question | choice | why not otherwise |
|---|---|---|
| What is a vantage that is down? | Its uplink is dead, and its agent stays in touch | A killed agent would need code in the simulator, the demo and every benchmark. It is also the easier case, since the fleet is told |
| For how long? | 5 minutes, in turn, so that 3% are down at any time | Random outages would leave most small networks without one |
| Whose paths does the audit excuse? | Only a vantage's that was down for a whole minute of the last two, and that the manifest names | Excusing all that were ever down would hide a fleet that gives up on them |
| Where are routes lacking? | At the vantage's second hop, by routing class, in the forwarding walk | In the routers' Python, the truth and the packets would have been two codes |
| How are prefixes nested? | The first of an aligned block of 16 grows to cover it | Each keeps its target and its row, so nothing that is indexed by prefix changes |
| Which routers take 18 s? | Those that together give 9% of the late refusals | With 9% of the routers, one large last hop would decide the share |

Other profiles draw the same networks from their seeds as before: new draws use generators of their own, or none when they are off.

## First figures

`hopfleet simulate --profile internet --seed N` at b4818dc1, whose planner is that of 66c9476b. These are cold `small` rounds in virtual time, one run each. `plain` takes some 260 s.

| seed | seconds | drops at tight routers, % | wrong endings | paths, % | other gates missed |
|---|--:|--:|--:|--:|---|
| 810201 | 15,075 | 3.1 | 12 | 95.4 | false silent hops; paths that mix states |
| 810202 | 2,675 | 2.9 | 11 | 94.0 | |
| 810203 | 5,287 | 2.8 | 10 | 94.3 | |

`meridian` generates in 53 s. Its floor is 608 s, against 200 s for `plain`.
