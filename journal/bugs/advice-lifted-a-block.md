# The advice in `status` could lift a block

**Found** by an independent test of the operator's tools.

**Cause.** Where the replicas' files differed, the advice to reload came from their digests alone. The operator learned what it lifted only afterwards.

**Fix.** The files are read first, and the advice names every block and budget that it would lift.

**Test.** The last in `tests/coordinator/test_unedited_copies.py`. **Cost:** one reading of the files for each such refusal.
