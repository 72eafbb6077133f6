# An export mixed two maps

## Who found it

An independent tester of the clients, a model.

## How it showed

`export` ran while `hopfleet map --out` delivered the next round. The file had map 1's number and times with
map 2's hops, and the status was 0.

## Cause

A table's files were checked, closed, and then opened again by name.

## Fix

`Map.parts` opens all of a table's files first, and checks the very bytes that it hands on. After any opening,
the manifest must still be the same: a delivery removes it first, so this also covers maps without checksums.

## Test

`tests/api/test_one_map.py::test_an_export_that_the_next_round_overtakes_holds_its_own_map`.

## Cost

Not measured. Each part is read once, into memory.
