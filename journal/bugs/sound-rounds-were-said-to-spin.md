# On a busy machine, sound rounds were said to spin

**Found by** an independent run of CI on a very busy machine: 13 rounds of `tests/cases/test_limits.py` failed with "the round spins".

**Cause.** The guard is meant for a planner that computes while virtual time stands still, but it gave the whole round 20 s of CPU. Four of those rounds took 5.6 to 8.9 s on idle cores, so cores that are two or three times slower reach it.

**Fix.** The 20 s begin anew with each virtual second. The round's limit of 600 virtual seconds is unchanged.

**Test.** `tests/cases/test_guard.py`: a planner that spins is stopped, and a round that needs more CPU than the limit in all is not.

**Cost.** None.
