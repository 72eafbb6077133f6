# After a restore, a lost round's results were published in a new round

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The replicas died in round 2, a prefix was blocked, and a backup from before that round was restored. The new map 2 had up to 11 hop results toward the blocked prefix, though no probe had gone there since.

## Cause

Agents keep unsaved results by the round's number. They reminded a restored fleet only of published maps, so the number came again.

## Fix

They remember a running round's number too, and the fleet skips it. A round that starts before any agent is in touch can still use it, as with [maps' numbers](agents-remember.md).

## Test

`tests/coordinator/test_lost_rounds.py`.

## Cost

A restore may skip one more number.
