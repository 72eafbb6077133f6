# With one link broken, a restart of the third replica stopped the fleet

## Who found it

An independent tester of the core, a model.

## How it showed

a and b could not reach each other, and the round went on by way of c. After c was restarted, nothing worked until the link was mended.

## Cause

c may vote only by leave of a quorum, which a and b could not form, or once all have stopped and compared their logs. a and b stopped only if they heard every member themselves.

## Fix

A member that has heard all for 5 s, without a quorum or any change, says so. Those that reach too few voters then stop, and note whom they could not hear.
The restart passes over a member that is cut from the most advanced log. The note is fixed for as long as a member waits, since two different plans at once could start more than a bare majority.
For the same reason it is ignored beside an earlier release.

If all three restart while the link is broken, nobody has such a note at first: see [that case](all-restart-beside-a-broken-link.md).

## Test

`test_the_member_between_the_ends_of_a_broken_link_can_restart` in `tests/fleet/test_cuts.py`, and the last test in `tests/control/test_restart.py`.

## Cost

Probing pauses for about 25 s.
