# A per-packet balancer's rare branch could pass for a route change

## Who found it

A developer of the budget, a model.

## How it showed

One first round of `field`, seed 99402, repeated its census, proofs and search: 885,000 probes for 420,000 to 480,000. No route had changed.

## Cause

That draw was not reproduced. On later draws of that network, the check for route changes met an interface behind a per-packet balancer, for which another answered 11 to 14 times running.
25 times passed for a change. A branch that one packet in eight takes stays away that long once in 30 checks.

Tight routers cannot raise the alarm by themselves, since a silence is no other answer. But silences counted among the 25, so a balancer's branch that was dropping its replies could.

The cost was bounded: three passes at most, and where all would take over an hour, 0.5% of the walks must have moved.

## Fix

A move is doubtful if either address is known to waver, or if a repeat drew nothing. If the others do not suffice, doubtful ones are asked 200 times more, one after another.

## Test

`tests/planner/test_false_reroutes.py`. The three cases without a change failed before.

## Cost

A change that shows only in doubtful moves is noticed 200 round trips later, for each move that is needed. A rare branch that no proof has met can still cost a pass.
