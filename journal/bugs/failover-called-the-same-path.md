# A path that failed over to another transit was called the same

## Who found it

An independent tester of the clients, a model.

## How it showed

A path moved to a longer transit, and entered the same last router by another interface. `history` called all
12 such paths `same`, and `diff` counted none.

## Cause

Two interfaces of a last router are noted as alike. When the paths did not meet again before them, the whole
detour was dropped without the tests that other detours get.

## Fix

The paths are taken to meet at the last router, and the detour is judged like any other.

## Test

`tests/maps/test_diff.py::test_another_way_into_another_interface_of_the_last_router_is_a_change`.

## Cost

None.
