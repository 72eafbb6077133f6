# A new map in `--out` passed for a pruned one

**Found** by an independent test of the operator's tools. A map that replaced a fetched, pruned one exported no hop results.

**Cause.** The old map's files were taken from its checksums, which do not list `hops.pruned`. So that stayed, as if it were the user's.

**Fix.** It counts as a map's file. **Test:** the last in `tests/fleet/test_replacing.py`. **Cost:** none.
