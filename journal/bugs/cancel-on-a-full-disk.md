# A cancel on a full disk threw the traced targets away

**Found** by an independent test of the operator's tools. A build waited for room, and a second `round cancel` left 0 of 8 targets traced, against 4 without it.

**Cause.** A cancel settled for the hop results after any failed build, and did not say so.

**Fix.** It does so only if the last builder died, crashed or refused its input while its disk had room, and it says so. Nor does a crash on a full disk count toward giving the map up.

**Test.** `tests/coordinator/test_failed_builds.py`. **Cost:** none.
