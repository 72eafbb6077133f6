# An etcd snapshot from a later round left a restored fleet idle

## Who found it

An independent tester of the operator's tools, a model, as a lead from the code.

## How it showed

The result store is restored from the middle of a round, and etcd from after that round's map. The round
is set aside, rightly, since its number has had a map. But a fleet without a schedule then did nothing,
whereas it finishes the round if etcd is not restored. This was shown on a real result store in virtual time.

## Cause

Only a schedule made the next round due.

## Fix

The round is noted as owed, and begins again at once under a new number.

## Test

`tests/coordinator/test_later_records.py`.

## Cost

None. The round's saved work is still not used.
