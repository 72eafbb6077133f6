# The new layout

## Problem

The budget lived in three packages, `maps/` held a file format, a builder and the questions, and `coordinator/` had over 40 flat files. Some words, such as spine and lessor, were in no document.

## What was done

A script moved the modules and renamed the words while no other change was open, in two commits that change no behaviour. It is `scripts/rearrange.py` at e7562cce.
Three functions then moved by hand, so that neither the planner nor the questions import the builder. The verifier stays in the builder, since it needs the address book.

## What it leaves alone

A name that a string spells, or that is a record's field, may be stored or sent, so it is kept. So are the steps in `hops.parquet`, such as `census` and `graft`. The glossary has those.
Test folders keep their names, because `scripts/test` tells the two halves apart by them.

Two layouts failed on the trial. With `mapping` inside `planner/paths`, that and `checks` imported each other. With `replica` and `worker` inside the coordinator's folders, all four folders did.
