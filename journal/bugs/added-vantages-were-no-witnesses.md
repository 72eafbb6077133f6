# Vantages that a reload added were never asked as witnesses

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A provider dropped the probes of both vantages. A reload in mid-round added two that got past it. All 8 targets behind it were published as ending at its filter, in a map that was not `partial`.

## Cause

[The note for late agents](late-agents-were-no-witnesses.md) named those who were away, among the vantages that the job then had. With none away, there was no note.

## Fix

A last hop that few witnesses have cleared is always noted, with those who were present (`few_witnesses`, in place of `unasked`). A successor puts it to every other vantage of its own job.

## Test

`test_vantages_that_a_reload_adds_are_asked_too` in `tests/shard/test_late_witnesses.py`. Two of its three cases failed before.

## Cost

A saved row for each such last hop in a fleet of up to 32 vantages. No probes, unless vantages are added.
