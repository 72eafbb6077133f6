# The advice in `status` could lift a block

**Found** by an independent test of the operator's tools.

**Cause.** Where the replicas' files differed, the advice to reload came from their digests alone. The operator learned what it lifted only afterwards.

**Fix.** The files are read first, and the advice names every block and budget that it would lift.
A tester of that fix found that each refusal stored another job. The same files now give the same bytes, which are stored once.

**Test.** The last in `tests/coordinator/test_unedited_copies.py`. **Cost:** one reading of the files for each such refusal.
