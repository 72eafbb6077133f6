# A shard that keeps crashing never ends a round on a tight budget

Later cured: see [a successor replays saved results](../fleet/replaying-saved-results.md).

## Who found it
An independent checker, a model, whose rounds at 10 and 20 replies a second stalled under random faults. A developer, a model, reproduced it in the simulator.

## How it showed
| network | budget | faults | round, in virtual time |
|---|---|---|---|
| 100 prefixes, two shards | 10/5 | none | 597 s |
| | | the keeper crashes every 42 s | 698 s |
| | | each shard crashes every 42 s | stopped at 700 s, with 86 last hops |
| | | both | stopped after 800 s, with 25 last hops |
| `small`, two shards | 100/10 | none | 164 s |
| | | one of the three crashes about every 15 s | 346 s, and every gate passed |

## Cause
A successor keeps ends, links, finished searches and finished trees. It starts the rest again, with other flows. At a tight budget a block's
first end, and any tree, take longer than the shard lasts. A crash of the keeper loses no such work.

## Fix
None. Two were tried as prototypes, with each shard crashing every 42 s:

- A successor takes a saved result in place of sending the same probe again. The census then ended within 500 s, but the trees had not after 800 s:
  sorting and searching draw random flows, which seldom repeat. It would also hand old answers to the checks for outages and route changes.
- A successor works on one block at a time. That was slower, and had not ended after 1,400 s.

A third prototype gave every owner the same random draws, made each flow depend only on its vantage, prefix and turn, and took saved results in place of probes.
On the test's network, whose round takes 315 s without faults:

| the shard crashes every | today | prototype |
|---|--:|--:|
| 40 s | 837 s | 433 s |
| 20 s | not within 600 s | 584 s |

It was not kept. Saved results carry no time, so the checks that ask again, for an outage or a route change, would be answered from before it.
That trades a slow round for a wrong map.

A cure must save unfinished trees and trials, which is a new stored format. Nothing saved is lost meanwhile.

## Test
`tests/shard/test_slow_rounds.py::test_a_round_on_a_tight_budget_ends_while_faults_go_on`, whose last case is expected to fail.

## Cost
None.
