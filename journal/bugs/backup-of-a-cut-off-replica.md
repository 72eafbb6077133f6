# The backup of a cut-off replica lacked maps without a word

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

c was cut off while map 2 was published, and was then stopped and copied. The backup lacked that map, and the log did not say `take no backup now`.

## Cause

A replica that no peer answered took it that it lacked nothing.

## Fix

It is fit for a backup only if those that answered must hold all that was saved, by the same rule as for catching up.

## Test

The last test in `tests/store/test_unwritable.py`.

## Cost

When all replicas are stopped together, they log that line too, since none can tell.
