# A worker that spun or waited for ever was never replaced

## Who found it

The project's own records, read by a model that listed the known bugs.

## How it showed

By reading: its tenure is renewed from another thread.

## Cause

Nothing looked at whether the planner's own loop took turns, or at how long a chore ran.

## Fix

The renewing thread ends the process after two minutes without a turn. A loader or builder is killed after two
hours.

## Test

`tests/coordinator/test_mandate.py`.

## Cost

None.
