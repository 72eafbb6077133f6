# A frozen replica stalled a reload

**Found** by [an independent check](../independent-check.md) of the fleet under faults: 8 of 25 reloads had not answered after 25 s. A new block waited as long.

**Cause.** A reload waited 10 s for each replica's files, even with the edit in hand, and each change of leader began that again.

**Fix.** After 2 s it goes on if it would go through with the silent replicas dead, and says whose files it could not read. A shorter wait for all would have passed over the only edit, on a replica that had just paused.

**Test.** `test_a_reload_waits_for_a_frozen_replica_only_if_the_edit_may_be_there` in `tests/coordinator/test_copies.py`.
**Cost:** a second, different edit on a replica that pauses for 2 to 10 s is now met by the next reload, and not by this one.
