# `partial` was false after an outage took most of a vantage's paths

## Who found it

An independent tester of the map's truth, a model.

## How it showed

A vantage's upstream dropped everything from mid-round on. 76 to 80 of its 96 paths were unknown, and `missing`
was empty.

## Cause

A vantage was named only if none of 32 paths was whole.

## Fix

The builder counts the trees that lack each vantage, and those whose paths stop at a router that is nobody's
last hop. It names the vantage with `lost_paths`. Those paths end with `unknown`.

Naming it for a single tree made 3 of 6 rounds `partial` only because a vantage hung on a silent last hop. So it
must have been away, or have failed in half of the trees, or in over 1% that lead to three networks. Each
vantage also ends an unrouted prefix at its own router, which used to be a lost path.

## Test

`tests/maps/test_last_check.py`, and `tests/planner/test_chains.py` for the unrouted prefix.

## Cost

Not measured.
