# A mistyped file left another one revoked and not replaced

**Found** by a tester who read the new `credentials --revoke`. With a good file and then a mistyped one, the first was deleted and not issued again, and the corrected command refused it.

**Cause.** Each file was checked and deleted before the next was looked at.

**Fix.** All are checked first.

**Test.** `test_a_mistyped_file_revokes_none_of_the_others` in `tests/net/test_credentials.py`. **Cost:** none.
