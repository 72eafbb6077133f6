# A small AS number after an address was read as a length

## Who found it
An independent test of the input files, on real processes.

## How it showed
In a list of hosts with their origins, `3fff:2:500::53 42` became the target `3fff:2:500::/42`. The listed address was never probed, and was in no table.
Beside it: `PREFIX 64500_64501` and a pfx2as line with a remark lost their origin, and a pairs file's column of lengths was ignored, so that its rows could mean more specific targets.

## Cause
Any number up to 128 after a bare address made the line a pfx2as line.

## Fix
Without an origin after it, and with host bits beyond that length, the line can be read in two ways and is refused. So is a pair's bare network beside a column of lengths.

Reading those two origins too was tried and undone. An independent test found that remarks such as `opted out` were then refused, and that `2026_11_02` became AS2026. Such a line's origin stays unknown.

## Test
The last three in `tests/inputs/test_stray_cells.py`.

## Cost
A list with `2001:db8::7 48` must now say `/48`.

An independent test of the fixes then found the misreading again where a remark began with a digit, as a date does. The whole next word must now be an origin.
