# `reload` said that nothing was edited, and a block or a cut never applied

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

Three ways: the new files were unreadable to the service's user; `share` was cut on a replica
without input files; `share` was set back on a replica that had been brought up to date since the
last look. Conversely, a copy that was up to date was refused as outdated, and an agent's vantages
file kept the first round from starting.

## Cause

A copy with no readable file counted as no copy, settings included, and a copy with any one file as
a whole one. A copy was known only by one fingerprint from the last reload, so an edit back to that
value was none, and every other edit was suspect.

## Fix

Files and settings are judged one by one, with their change times. A file that cannot be read is an
error. A setting on a replica without files is an edit, which is refused with the place to make it.
A blocklist or budget from a copy that was not seen up to date is taken if it lifts nothing. The
vantages alone make no copy.

## Test

`tests/coordinator/test_copies.py`.

## Cost

One replica with unreadable files holds up the next round, where it was passed over. `reload --from`
still works then.
