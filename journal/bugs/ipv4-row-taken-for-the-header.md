# An IPv4 row was taken for the header

## Who found it

An independent tester of the clients, a model.

## How it showed

A file with the columns `prefix,type` was refused if its first rows were IPv4 and their type was `network`, `subnet` or `cidr`.

## Cause

The header is the last line above the data to name the columns, and only IPv6 counted as data.

## Fix

A line with a cell that begins with an IPv4 address is no header, in any kind of file.

## Test

`tests/inputs/test_stray_cells.py`.

## Cost

None.
