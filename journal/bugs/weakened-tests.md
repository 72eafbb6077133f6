# Tests that had been weakened without a second reader

## Who found it
A reader of the project's history, a model. A second model, which wrote none of these changes, read each
commit and tried the strict form.

## How it showed
Assertions had been loosened, replaced or deleted, some of them right after they failed.

## Cause
Most followed a change of planner or budget. Several stayed loose after the product had caught up.

## Fix
| test | commit | verdict |
|---|---|---|
| `lab/test_audit_can_fail.py`, no leases | 3237ddb | As strict. Its subject is the audit, which must still report both overruns and false silent hops, and a control with leases was added. Later fixes left no false silent hop even so, and the test now turns off the other repeats and one doubt of the map's too (259 false ones; none with leases). The old form, with routers of 3 a second, was stopped after 150 s of CPU |
| `agent/test_linux_routers.py`, wiring | 30b5201 | Weaker, and kept. Every wire and no false row is still required. A row for every way into the near router is not, because the planner proves a link once for each router. The manual promised such rows, and is corrected |
| `planner/test_odd_paths.py`, per-packet merge | 251ed56 | As strict: it names the table. With ingress sources, the packets cannot tell which of eight addresses precedes `e`. The case with a loopback, where they can, must be in `links` |
| `planner/test_proving.py`, per-packet | e2d2ec4, 8b07fc4 | `assert proven` is restored wherever branches are equally long. Elsewhere no hop past the fork is steady. The excuse from `doubted` applies only to the shape that came with it |
| `shard/test_rounds.py`, hub of 40 | dbc318e | Restored: all 40 interfaces are one router |
| `planner/test_blocks.py`, origins without `asn` | a09f892 | Restored: over 95% of paths, beside the trees' purity |
| `maps/test_paths.py`, silences | ee59860, 0799ff9 | As strict: both still assert whole paths, and the inputs now hold what the stricter rule asks for. The two-faced router is tested in `maps/test_branches.py` and `planner/test_odd_paths.py` |
| `budget/test_learned_limits.py`, `test_routers.py` | 8d17979, a2147c1, 48065cf | As strict: exact values replaced exact values. The deleted test went with the reverted twin. They describe the rules; the audit of whole rounds is what guards the budget |
| random arrivals at a chance of 0.02 | bcd2cb1 | Restored in `budget/test_random_arrivals.py`, which judges the arrivals themselves |
| coinciding slots of many shards | | One calendar now gives all slots. `budget/test_calendar.py` bounds their bunching, with many shards and faults |
| waves of wrong chances | 8d17979 | Never loosened: an excess under 10 is within the burst |
| `planner/test_sample.py`, hot router | 219103d | Kept. It pins only the probes that are saved: 100 for 200 pairs, and 64 for 110 |
| a target given up is not blamed on agents | e80d84d | Restored in `planner/test_given_up.py` |
| longer route, long loop, cut budget | e80d84d | Their successors are `test_routes_change`, `planner/test_bounds.py` and `test_a_lower_share_applies_to_probes_that_already_wait` |
| `planner/test_links.py`, egress hub | e80d84d | Raised from 90% to 99% of links. The lost bound compared the hub's load with a deleted shortcut's; overruns are still checked |
| `planner/test_warm_rounds.py` | 6eb1ac8 | Raised to the audit's gates: 99% of links and 95% of paths. The bound on probes pinned speed |
| `maps/test_estimate.py`, tolerance | 69343bf | Kept: the figure comes from a random sample of pairs, which was halved. The interval must still hold the truth |
| branch recall with a blinded vantage | bbfec95 | Kept: that vantage's paths are unknown, so they have no branches. `nothing_false` still applies |
| chosen seeds in `planner/test_odd_paths.py` | | Now ranges that include the chosen ones |

## Test
Those above. The wider range of seeds showed a [new bug](balancer-taken-for-a-limit.md) in a later change; the others showed none.

## Cost
About 20 more simulated rounds in the suite.
