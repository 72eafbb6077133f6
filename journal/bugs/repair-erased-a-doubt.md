# A repair erased the doubt about a pair, which then became a false link

## How it showed

`small` seed 43 at 50 times the changes of `churn` had 2 false links at ce3eb32d, in virtual time. Each joined two addresses of one router.

## Cause

A proof that spanned a change doubted every pair of an old answer and a new one. The builder implies no link at an address that wavers, but a repair had outdated the results that showed it.
The near end shared two successors with a true neighbour of the far end, so the pair was implied.

## Fix

A pair that a planner has doubted and never proved is not implied. Fifteen saved rounds, built again, kept their share of links, and none had a false one.

## Test

`test_no_link_is_implied_between_answers_from_before_and_after_a_change` in `tests/maps/test_links.py`.
