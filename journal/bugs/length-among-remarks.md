# A length among the remarks was dropped

## Who found it

Suspected by an independent tester of these fixes, a model.

## How it showed

The blocklist line `2001:db8::1 / 64` blocked one address, without a word.

## Cause

Only an address that ended in `::` was suspected of being a network.

## Fix

After a bare address, a remark that looks like a length is an error, in a blocklist in any column.
`prefix_len` and `netmask` name the length's column.

## Test

`tests/inputs/test_whole.py`: `test_a_length_among_the_remarks_is_refused` and
`test_a_length_is_not_lost_in_another_column`.

## Cost

Not measured.
