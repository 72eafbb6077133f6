# An etcd snapshot from a round's publishing ended the restored round

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The store was restored from mid-round, and etcd from while that round's map was built. The half-done round was published at once, with no links.

## Cause

The record said that the round was sealed, and was believed although the store had no seal.

## Fix

After a restart of most replicas, such a round probes again unless it was cancelled. Between other leaders the record is still believed, or a builder that dies before it seals would send the round back for ever.

## Test

`test_a_round_that_only_a_restored_record_has_sealed_goes_on` in `tests/coordinator/test_recovery.py`.

## Cost

A restart in the moment between the two seals costs a takeover.
