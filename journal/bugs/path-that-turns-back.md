# A path went past its turn-off and came back

## Who found it
An independent tester of the clients, a model.

## How it showed
On a line of routers with sites along it, `gw r7 r6 r5 r6 edge` was published for `gw r7 r6 edge`. In the simulator 5ea5549 did so on 7 of 8 seeds.

## Cause
A tail is walked from its door, by any one vantage that passes it. From there it may lead back through a router that another vantage has already passed, by another interface.
The planner kept the two interfaces as two nodes, so that vantage ran on to the door. After other fixes, routers with confirmed aliases no longer showed it, but the others did on 6 of 8 seeds.

## Fix
Where a router of the base has the same budget identity as one of the tail, flows toward the tail are aimed at it. Its step is then measured, so a path that truly passes a router twice stays.
A router whose two sides share neither an identity nor a node can still be passed twice.

## Test
`test_a_path_takes_its_turn_off_a_line` in `tests/planner/test_turns.py`.

## Cost
A few flows for each such router. Not measured.
