# Rounds did not wait for room

**Found** by an independent test of the operator's tools. With 100 MB free, `status` said that rounds wait, and they ran.

**Cause.** Only the status looked at the free space.

**Fix.** A deployed fleet starts no round while most replicas have under 256 MB.

**Test.** `test_no_round_starts_without_room_to_spare` in `tests/fleet/test_troubles.py`. **Cost:** a start waits up to 1 s for a silent replica.
