# Each successor began its proofs and rechecks again

## Who found it
CI. After fixes to budgets and proofs, a fault test took 633 s of virtual time, where it allows 600 and 478ac3b1 took 477.

## How it showed
Routers of 10 replies a second, and a shard that is killed every 20 s. Probes by step:

| | round, s | proofs | rechecks | all |
|---|--:|--:|--:|--:|
| no crash | 321 | 539 | 51 | 2,023 |
| crashes | 633 | 1,320 | 374 | 3,947 |
| crashes, with the fix | 474 | 593 | 115 | 3,114 |

## Cause
At 5 probes a second, few proofs end within one owner's life, and the next owner began each from nothing, though the builder counts all repeats of a flow.
Rechecks save only the time before which all are done. One slow check holds that back, so every successor sent all later ones again.

## Fix
- A proof starts with the saved repeats of its flow, if one address answered them all. Each end is still asked once more, as when two links share an end. So the ends answer in overlapping times, and no link is proved across a route change.
- A recheck is not sent if saved repeats of that probe came an outage after it, and none drew anything new.

Widening a vicinity by time had been tried before, and gave 614 s.

## Test
`tests/planner/test_resumed_checks.py`, and `tests/shard/test_slow_rounds.py`, which is unchanged but for the mark.

## Cost
A successor reads the last 10,000 repeats of proofs, and the rechecks since the saved time.
