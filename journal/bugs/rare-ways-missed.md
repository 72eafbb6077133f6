# Small maps missed the link gate

## Who found it

The panel. A developer of the planner, a model, set each missed link against the truth.

## How it showed

`operators` 77101 had 98.88% of its links, against a gate of 99%. Two more of 31 rounds had under 99.4%.

## Cause

Of 75 links missed in 23 rounds, 33 were ways back in a loop. Flows were aimed at those along the tree, which lacked some ways in or had them at the wrong distance.
Most others lay at routers that under 3% of a vantage's flows pass, where the search gave up.

## Fix

- A packet goes round a loop until it expires. So flows from all vantages in turn are also asked well past the loop's start, where no aim is needed (`planner/loops.py`).
- A search's patience grows with the care, and no longer with its root. It has 16 waves, not 8.

With patience alone, 77101 had 99.78%, but `operators` 92002 still had 98.95%. With both it had 100%.
Longer waves for pairs of a way in and a face changed nothing on `narrow` 91004, and were left out.

## Test

`tests/planner/test_rare_ways.py`.

## Cost

Patience alone took 3 to 15% more probes on four `small` rounds, and 11 to 32% more virtual time. Large maps have a care of 1, unless searches keep finding links.
