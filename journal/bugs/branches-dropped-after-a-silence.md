# True branches were dropped after a silence

## Who found it

The project's own records.

## How it showed

Paths lacked the branches that pass by an inferred silence. Those were what let the audit see an untrue one.

## Cause

`_passes_by` removed them on purpose.

## Fix

It is deleted. On `small` seed 9203 the false silent hops rose from 14 to 29; [the next
entry](silences-of-a-missed-class.md) has their cure.

## Test

`tests/maps/test_branches.py::test_all_branches_are_listed_after_a_silence`, which had asserted the opposite.

## Cost

Branch recall rose by up to 0.2 points on five `small` maps.
