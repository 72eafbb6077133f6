# A backup to a mount point filled the wrong disk

**Found** by an independent test of the operator's tools, from reading.

**Cause.** It is made beside its place and then renamed, which a mount point does not allow.

**Fix.** That is refused at once, with the advice to name a directory inside.

**Test.** `test_a_mount_point_is_refused_before_anything_is_copied` in `tests/fleet/test_upkeep.py`. **Cost:** none.
