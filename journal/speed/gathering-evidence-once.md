# Membership, proofs and rechecks: gathering the same evidence once

At full size these three steps sent 13M, 5M and 6M of 125M probes. On small networks proofs were 40 to 47% of the hottest core router's replies, and the close took a quarter of a round.

All figures are from single rounds in virtual time. *Mid* is `bench.anatomy small --seed 12` with 50 agents, 9,000 prefixes, 800 routers, 70 origins and 18 transits.
The changes were run together. Each has its own step, so its gain can be read off by itself.

| | `small` 13: before | after | mid: before | after |
|---|--:|--:|--:|--:|
| membership, with odd answers and suspects | 37,400 | 21,000 | 85,300 | 42,600 |
| proofs | 59,600 | 47,200 | 123,000 | 90,800 |
| the same, at the hottest core router | 1,389 | 847 | 2,597 | 1,484 |
| stray replies asked for again | 8,100 | 3,100 | 19,900 | 6,400 |
| link recall, % | 100 | 99.93 | 99.88 | 99.88 |
| right paths, % | 99.2 | 98.8 | 99.6 | 99.8 |

Then 96 tiny rounds on new seeds ran before and after, with a limit on CPU time that 33 and 19 did not meet. No kind of failure is new.

| | rounds | seconds | probes | with a false link or hop | with mixed paths |
|---|--:|--:|--:|--:|--:|
| 50 times `churn`, four changes in five with a transient | 30, 31 | 346, 287 | 106k, 100k | 1, 0 | 5, 7 |
| `plain`, 24 vantages, every origin engineered | 8, 18 | 215, 205 | 164k, 154k | 0, 0 | 0, 0 |
| `operators` | 10, 11 | 254, 263 | 120k, 117k | 0, 0 | 0, 0 |
| `field` | 15, 17 | 724, 597 | 107k, 101k | 1, 1 | 0, 0 |

## Membership

A class is found by pooling, so a block needs some dozens of probes to find it, and then one for each prefix to divide.

| change | probes on `small` 13 |
|---|--:|
| outside the last network, 1 place for a prefix and 40 for its block, in place of 2.5 and 64 | 11,500 to 5,400 |
| inside it, 0.25 and 6 in place of 0.5 and 32; every inner step only in a class that is small as a whole | 7,400 to 960 |
| uplinks in proportion to the share of the fleet that the panel has | none with 12 vantages |

The cost: a lone prefix that differs is found less often in one round. Drawn networks with a few vantages still get a probe on every step, and so pass through effort that large fleets do not get.

What is left is half draws and half odd answers. Those had no one cause: of 1,070 on a network with 40 vantages, 322 were routers of the tree, 181 known branches, 188 further addresses of a usual router, and 49 came from strangers.
Each costs about three flows, and no cheaper test was found.

## Proofs

A proof takes 19 repeats, or 26 where one end is spared. That stays. But mid had 6,093 proved pairs for 2,501 links, and at hubs four replies in five went to further ways into the same router.
The closing step proved each way in with each way out, unless a router had over 180 s of load. Now that is 20 s, and what it still owes goes beside the work, 40 s after it was seen.
A first version waited 15 s. It took some 50 links of a small round from walks, which then left no flow for the next round, and it could have met a loop that had yet to pass.

Which pairs only repeat a link was replayed on the saved pairs against the truth:

| two ways in are one router if they share, besides the far end | proofs of 6,093 | links lost of 2,501 |
|---|--:|--:|
| one address | 3,066 | 72 |
| one that is no egress | 3,419 | 36 |
| two addresses: the old rule | 3,624 | 39 |
| two that are no egresses | 3,961 | 6 |

The six lead to routers that answer each vantage from another address. So the rule that was taken wants two *routers*.

**Rejected: a light check for the first three pairs of each way in,** which tie it to its router. Six repeats, and no row in `links.parquet`, would have saved a fifth of a hub's old load of proofs.
But drains, the monitor's wires and warm forecasts all tell routers apart by proved links, and would have lost those ties. Publishing lightly checked pairs would be a weaker proof, of a kind that has let false links through before.

## The close

Every step's silences, refusals and loops are asked about again 40 s later. The last one nearly always came in the round's last seconds, and was nearly always harmless.
While the work goes on the wait is free, so that is unchanged. At the close, a check that is not yet due first seeks another cause.

| result | is explained if |
|---|---|
| a silence | its flow now meets the prefix's last hop before it, or a router behind it, and it is still silent afterwards |
| a reply from further than usual | it comes again, between two probes of the highest hop limits that meet no loop |
| a later turn | the prefix ends in a loop, and the address is its last hop's or a proved way back |
| a refusal | the last hop sent it, and the prefix ends so or the address is not the target's |

On two rounds 295 of 308 such checks were explained, and the rechecks ended 7 and 14 s after the work. With the first row alone they had taken 30 and 48 s.

Two thirds of the stray replies were later turns of lasting loops, which are now left alone. Most others came from a vantage with a longer way than the census's. One repeat now speaks for its equal replies toward one last hop.

Not taken:

- **Believing two equal strays that lie 40 s apart.** A route that flaps draws those too.
- **Fewer repeats for a tail's check of its route.** Eight in place of 24 would save 1% of a round, and miss one change in six. One mixed path fails a gate.
- **One loop for all the askers.** Rechecks and strays now share their explanations. Gaps and reroutes ask other questions, and joining them would have saved no probe.
- **Not waiting for a new gap** whose far end another gap vouches for. In two of four rounds a gap's second look outlasted the work, by under 40 s. Not built.
