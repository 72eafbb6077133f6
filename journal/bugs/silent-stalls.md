# A fleet could stand still without saying so

## Who found it

The project's own records, read by a model that listed the known bugs.

## How it showed

By reading: a call to the keeper that always fails is repeated for ever. And `map` under a limit of 20 open
files neither ended nor failed.

## Cause

Each loop took its failure for a passing one.

## Fix

`status` names a round that has sent no probe for five minutes, whatever the cause, and a child that keeps
failing. A limit below 128 files is refused at the start.

## Test

`test_a_round_that_sends_nothing_is_named_until_it_moves_or_is_paused` in `tests/coordinator/test_rounds.py`,
and `test_too_low_a_limit_on_open_files_is_refused` in `tests/fleet/test_ways_out.py`.

## Cost

None.
