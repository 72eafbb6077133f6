# A frozen replica stalled a reload

**Found** by [an independent check](../testing/independent-check.md) of the fleet under faults: 8 of 25 reloads had not answered after 25 s. A new block waited as long.

**Cause.** A reload waited 10 s for each replica's files, even with the edit in hand, and each change of leader began that again.

**Fix.** Once no replica has reached the silent ones, it goes on if it would go through with those dead, and says whose files it could not read. A shorter wait for all would have passed over the only edit, on a replica that had just paused.
The first fix simply waited 2 s. Its tester found that this passed over a replica behind a broken link, and its block.

With the first fix, on two busy cores, with the command's own start, reloads took 5.4 to 6.8 s with a frozen follower and 8.7 to 9.2 s with a frozen leader, three of each. They had taken 14 to 15 s and 17 to 19 s.

**Test.** `test_a_reload_waits_for_a_frozen_replica_only_if_the_edit_may_be_there` in `tests/coordinator/test_copies.py`, and the next.
**Cost:** a second, different edit on a replica that pauses for 3 to 10 s is now met by the next reload, and not by this one.
