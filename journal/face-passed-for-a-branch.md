# A last hop's face can pass for a branch (open)

## Who found it

The developer of the outage checks, a model, when a change drew other flows in an existing test.

## How it showed

A router answers each of four vantages from another address. It is the last hop of 30 prefixes, and two lie beyond it. With seed 25, every audited path listed a second address at that hop, which only another vantage sees.
That was one of about a hundred seeds.

## Cause

Not found for certain. In that round only three of the four faces had a proven link to the next router, though every vantage had met its own face over 200 times. So nothing seems to have tied the fourth to the others.
`_pass_routers` in `planner/faces.py` is meant to prove those links, and is the place to look.

## Fix

None was tried.

## Test

`test_few_prefixes_lie_beyond_it_whatever_flows_are_drawn` in `tests/planner/test_faces.py`, an expected failure. It goes on to further seeds, so that another drawing does not hide the bug.

## Cost

None so far.
