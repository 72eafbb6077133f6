# A replica that kept stalling kept the keeper

## Who found it

An independent tester of the core, a model.

## How it showed

All processes of the keeper's replica were paused for 1.5 s in every 1.6 s. The round ran at a tenth to a third of its rate, and `problem` was null.

## Cause

Each pause was too short for a takeover, or for any of the replica's checks to time out.

## Fix

A replica adds up its stalls of over 0.4 s, less the processor time that it used in them. If they fill over half of three checks in a row, it gives up its roles
to a replica that is fit, and agents go round it. In three runs the keeper moved, and the rate was back within 40 s.
`status` names the trouble whenever that replica answers it in time, and otherwise shows it as `down`.

## Test

The last test in `tests/coordinator/test_fitness.py`.

## Cost

Each replica wakes ten times a second more.
