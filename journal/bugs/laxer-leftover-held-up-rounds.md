# After any lift, an old and laxer setting held up every round

## Who found it

An independent tester of these fixes, a model.

## How it showed

`share` was cut from 0.5 to 0.4, and later one prefix was unblocked. A replica was replaced, with
its old `fleet.toml`. No round started, and the advice would have put `share` back.

## Cause

Any lift marked every earlier value of every limit as perhaps stricter than the one in force.

## Fix

Settings are compared as numbers. An earlier file is suspect only if that same file was changed by
an edit that lifted something. The advice also allows for an old value.

## Test

`tests/coordinator/test_copies.py`: `test_a_lift_does_not_make_a_laxer_leftover_suspect`.

## Cost

Not measured.
