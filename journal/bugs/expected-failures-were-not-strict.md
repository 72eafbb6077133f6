# Expected failures could pass, or fail by any amount

## Who found it

A reader of the project's own records, a model.

## How it showed

73 runs of drawn cases were expected to fail. Ten passed, and an overrun of any size would have gone unseen.

## Cause

The marks were not strict, named no cause, and covered the whole claim.

## Fix

All are strict, and name a known issue of the README. The 62 that remain fail for real if the tight routers
drop half as much again as in today's worst seed, if any other router drops a reply, or if a configured rate
is exceeded. A test holds the README's list and the marks to one another.

## Test

`tests/test_known_issues.py`, and `tests/cases`.

## Cost

None.
