# A filtered diff left out links on all branches but one

## Who found it

An independent tester of the clients, a model.

## How it showed

Five of a balancer's six branches failed. `diff` listed 10 links as gone, and 2 with `--vantage` or
`--target`.

## Cause

The filters took a path's steps from its spine, and from a sample of 20,000 pairs that both maps knew whole.
`--router` also looked at the spine alone.

## Fix

A link is kept if any path in scope lists its two ends, as `path` gives them. All distinct paths in scope are
worked out, so no sample hides one. `--router` keeps a pair if any branch lists the router.

## Test

`tests/maps/test_one_answer.py::test_a_filtered_diff_has_the_gone_links_of_every_branch`.

## Cost

Not measured. A filter costs what an exact drain over its pairs costs, but only if some link differs.
