# The faces of one side of a wide diamond passed for two branches

## How it showed
`small` seed 312 had 95.6% of its paths right. Most of the others listed another vantage's address of one router.

## Cause
The builder compares an address with only the next four behind the same router. The diamond had eight sides, and the two faces sorted five apart.

## Fix
Addresses of one budget identity are compared first. The same results then gave 99.1%.

## Test
`test_the_faces_of_one_side_of_a_wide_diamond_are_no_branches` in `tests/planner/test_faces.py`.
