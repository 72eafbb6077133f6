# No live trace before the first round, or while a map is built

## Who found it

A developer of the questions, a model.

## How it showed

The trace waits 15 s, and is refused with 503.

## Cause

Its probes are leased by a shard, which needs a stored job, and the limits that the last round has learned. Those are in the map that is being built.

## Fix

Standby workers now also run while a map is built, with the limits that the round has saved. Before the first round, a trace makes the leader store
the inputs. Storing them at every fleet's start would be simpler, but raising a budget before the first round would then need a `reload`.

## Test

`test_a_live_trace_is_made_before_the_first_round` in `tests/fleet/test_lesser_faults.py`.

## Cost

None.
