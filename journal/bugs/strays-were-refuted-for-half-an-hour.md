# Stray replies were refuted for half an hour

## How it showed

An independent test drew 11 prefixes that refuse late, and one loop of 29 s on a last link. Nine of 12 rounds took over 1,100 s, where they had taken 321 s at most. The maps were right.

## Cause

A recheck repeated one probe over 200 times while the loop lasted, and each reply was a stray. Each stray got its own eight repeats, which a late refusal lets through at one a second.

## Fix

The builder refutes replies by probe. So a probe is repeated only for the last of its equal replies. The same 12 rounds take 92 to 334 s.

## Test

`test_a_probe_that_drew_many_is_refuted_once` in `tests/planner/test_strays.py`.
