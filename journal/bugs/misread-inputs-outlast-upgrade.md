# Inputs that an earlier release had misread stayed in force

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The second release read a range in a blocklist as one address. After the upgrade `reload` said "Nothing to reload", and a round
sent 281 probes into the range.

## Cause

A file whose digest was unchanged was never parsed again.

## Fix

Stored inputs name the rules by which they were read. If those are older, the same files are read again: before a running round
goes on, at a round's start and at a reload. Only a reload lifts anything. While no replica that answers has those files, the stored
inputs serve, and are read again later.

## Test

`tests/coordinator/test_misread_inputs.py`.

## Cost

A fleet with a file that is now refused sends nothing after the upgrade until that is mended. `status` names the line.
