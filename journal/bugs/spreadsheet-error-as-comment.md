# A row that began with a spreadsheet's error was taken for a comment

## Who found it

An independent tester of the clients, a model.

## How it showed

A blocklist `asn,prefix` had the row `#N/A,3fff:1:3::/48`, as a failed lookup is saved. It was dropped without a word, and that space was probed.

## Cause

Under a first column that is read, `#` began a comment unless a digit followed it in a name.

## Fix

A first cell that has the form of a spreadsheet's error, in a row that holds an address, is refused with file and line. A second tester found other languages' errors, such as `#YOK`; those are refused too, except as a name. Fleets read their files again.

## Test

`tests/inputs/test_strictness.py`: six cases, which failed before.

## Cost

None.
