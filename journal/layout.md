# The new layout

## Problem

The budget lives in three packages, `maps/` holds a file format, a builder and the questions, and `coordinator/` has over 40 flat files. Some words, such as spine and lessor, are in no document.

## Plan

`scripts/rearrange.py` makes the mechanical part, so that it can run when no other change is open. It has the table of moves and the table of words. On a trial, mypy passed after both steps.

1. Run `move`. Reinstall, since a C module's headers and folders change.
2. Give `tests/test_layers.py` and docs/internals/architecture.md the new packages. From the top: `builder` above `maps`, then `evidence`, then `mapfile`; `budget` between `shard` and `planner`. The planner's order is `survey mapping checks paths forecasting model last_hops`.
3. Move `answers_of` from `builder/hops.py` to `evidence/`, so that the planner imports no builder. Do the same for what `maps/loads.py` and `maps/changes/delays.py` take from it, or `maps` and `builder` import each other. The verifier should follow, but needs the builder's address book.
4. Commit, run `rename`, reinstall, and rewrap the 20 or so comments that grow too long.

## What it leaves alone

A name that a string spells, or that is a record's field, may be stored or sent, so it is kept. So are the steps in `hops.parquet`, such as `census` and `graft`. Those need rows in the glossary.
Test folders keep their names, because `scripts/test` tells the two halves apart by them. The journal's folders are not done.

Two layouts failed on the trial. With `mapping` inside `planner/paths`, that and `checks` imported each other. With `replica` and `worker` inside the coordinator's folders, all four folders did.
