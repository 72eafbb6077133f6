# A blocklist ignored a length under an unknown heading

## Who found it

An independent tester of the clients, a model.

## How it showed

Under `address,subnet mask`, the row `3fff:4::5,48` blocked one address without a warning, and the rest of the /48 was probed.

## Cause

A stray length was noticed only after a slash or a word such as `mask` in the same cell.

## Fix

An address without a length is refused beside any cell that may be one: a number below 128, a mask, or a number under a heading
that speaks of size. Headings that plainly count something else are exempt. A prefix with a shorter length in its `length` column is refused too.

## Test

`tests/inputs/test_stray_cells.py`.

## Cost

A list of single addresses with a column of small numbers, such as a priority, now needs `/128`.
