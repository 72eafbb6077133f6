# A growth waited for a replaced host

**Found** by an independent test of `grow`. An old replica died in mid-growth and was replaced at a new host. All five were up, and the growth never ended, in 3 of 3 runs.

**Cause.** The accepted list followed only the newcomers to new hosts. The others waited for the old address to be up.

**Fix.** Every entry follows what that replica says of itself.

**Test.** `tests/coordinator/test_growth.py`. **Cost:** none.
