# A job or a record that no replica had stopped all later rounds

## Who found it

An independent tester of the result store, a model.

## How it showed

With etcd, a round whose job was damaged everywhere failed in a loop, and a cancel left it publishing for
good. A backup with one bad record, restored everywhere, made every reader wait for ever.

## Cause

Only the recovery from a lost control store knew what to do. A missing record was always taken for a passing
fault.

## Fix

A worker or builder that finds its job or a saved record lost sets the round aside, and the leader goes on to
the next. A record is lost only if every replica has caught up and says so.

The first version of that also took a log's last record for lost, and the seeded store faults caught it: that
record may never have been saved.

## Test

`test_a_round_whose_job_is_lost_gives_way_to_the_next` in `tests/fleet/test_ways_out.py`, and
`test_a_backup_with_a_bad_record_gives_an_error_and_not_a_hang` in `tests/store/test_restores.py`.

## Cost

Not measured.
