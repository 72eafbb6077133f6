# Two releases wrote different batches under one format number

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it.

## How it showed

5ea5549 decoded this version's batches without a word. It knows neither `afresh` nor the rows that take back a
tree's steps or a join, so after a downgrade it would have built on withdrawn findings.

## Cause

The encoding had not changed, only what the rows mean.

## Fix

This version writes format 6, which 5ea5549 refuses, and reads both. The other direction was checked on a warm round
of 5ea5549: built again by this version, it has the same links, interfaces and routers.

## Test

`test_batches_say_that_the_second_release_cannot_read_them` in `tests/store/test_formats.py`.

## Cost

A round that this version has worked on cannot be finished by 5ea5549.
