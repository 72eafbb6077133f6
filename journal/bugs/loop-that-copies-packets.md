# A loop that copies packets overran its routers

## Cause
Each turn doubled a probe, so one of 32 hops drew thousands of errors. The agent only counted the copies.

## Fix
The agent reports each copy, and its router is charged. The shard sends a deep probe into such a loop with whole turns less, and hands the result to the planner at the hop that it asked for.
Refusing deep probes would have needed a new case in the census, the sample, watched pairs and live traces.
Hops that are asked in a row stay in a row when they lose turns. The map proves links by the saved results, and otherwise doubted such a loop's way back.

## Test
`tests/budget/test_bunched_errors.py`: 2,148 to 55,186 drops before, and 0 to 54 after. A link that triples packets dropped 3,983, and now none, in 488 s for 226.

## Still open
The 54 drops come from one probe: a round's first, with a hop limit of 17. No pacing can prevent that. Every prefix would have to be climbed hop by hop, through routers that bear 50 probes a second.
