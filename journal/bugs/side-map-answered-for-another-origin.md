# A side map answered for another origin's prefix

With `3fff::/24` of one origin and `3fff:2::/48` of another, a side map of the first gave the /24's path for `3fff:2::1`.

## Cause
The longest match was sought only among the side map's own targets.

## Fix
The map keeps the keys of the targets that it left out within its own, and `Map.longest` matches nothing where one of those is longer. Answers also say that they are of a side map.

## Test
`test_it_answers_for_no_other_origins_prefix_within_its_own` in `tests/coordinator/test_side_rounds.py`.
