# A watched pair that had lost its answer was called the same

## Who found it
An independent test of the maps and their comparison.

## How it showed
One site of an anycast service went dark. `diff` and `history` saw no change in its eight watched pairs.

## Cause
A trace that ended in silence borrowed `reached` from another vantage.

## Fix
In a comparison, a watched pair borrows no ending that its own trace would have shown.

## Test
`test_a_watched_pair_that_lost_its_answer_borrows_none` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
