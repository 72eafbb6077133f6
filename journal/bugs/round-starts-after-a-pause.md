# A scheduled round started after a confirmed pause

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it.

## How it showed

A round fell due while its files were settling, and the fleet was paused meanwhile. The round began all the same. It
sent no probe, but its targets were fixed.

## Cause

The pause was looked at only before the loader ran.

## Fix

The leader looks again before it saves the staged job, and a pause is confirmed only after a save that is under way.
The round of `hopfleet map` was asked for, so it still opens.

## Test

`test_the_schedule_starts_no_round_after_a_pause` in `tests/fleet/test_mishaps.py`.

## Cost

The files are read again after the resume.
