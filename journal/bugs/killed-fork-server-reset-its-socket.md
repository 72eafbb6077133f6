# A fork server that was killed with an order unread counted as a failure

## Who found it

An independent tester of the core's changes, a model, once under random faults.

## How it showed

Its replica ended with status 1 and "Connection reset by peer".

## Cause

A socket that is closed with data unread is reset, and the replica expected only its end.

## Fix

A reset is an end too.

## Test

`test_a_fork_server_that_is_killed_with_an_order_unread_was_struck` in `tests/coordinator/test_children.py`.

## Cost

None.
