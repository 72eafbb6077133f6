# `reload` failed while the last job was lost

## Who found it

Suspected by an independent tester, a model, from the code.

## How it showed

With no sound copy of the last round's job, a reload raised `Lost` at every try. With none of the
whole job that a reload had staged, so did every later round's start.

## Cause

Only one of the three reads of a stored job allowed for its loss.

## Fix

Between rounds a reload stores the files as for a first round. In mid-round it is refused with the
cause. A lost staged job is read again from a replica whose files are those in force.

## Test

`tests/coordinator/test_copies.py`: `test_a_reload_ends_when_the_stored_job_is_lost`.

## Cost

Not measured.
