# The requirements admitted releases that do not work

## Who found it
An independent test against reports from the field.

## How it showed
With msgspec 0.19 and 0.20 no fleet started. With numpy 2.0.0, `diff` ended in a traceback.

## Cause
`DecodeError` is a `ValueError` only from msgspec 0.21 on. numpy 2.0.0 alone returns a column as the inverse of `unique`. CI installs only the pinned versions.

## Fix
`msgspec>=0.21` and `numpy>=2.0.1`.
An install of all the lowest versions then ran 693 tests of the inputs, the questions and one fleet. Two failed: with xopen 2.0.0, a `.zst` blocklist that was cut short read as empty. So it is `xopen>=2.1`.

## Test
`tests/test_requirements.py`.

## Cost
None.
