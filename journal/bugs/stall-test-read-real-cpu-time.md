# A test in virtual time read the real CPU time

## Who found it

A developer, a model, by reading the new tests for races.

## How it showed

`test_a_replica_that_stalls_for_most_of_the_time_stands_aside` failed when 0.4 s of work was put into its last virtual second, as a full garbage collection in a large test process would.

## Cause

The test. A replica takes the time that it has worked off each pause. The pauses were virtual, and the work was the test process's own.

## Fix

The test holds the CPU clock still. No assertion has changed.

## Test

`tests/coordinator/test_fitness.py`, which passes with the same work put in.

## Cost

None.
