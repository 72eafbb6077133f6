# A growth after a restore stopped the fleet

**Found** by an independent test of `grow`. Five replicas had become three by a restore. When two were added again and an old one died, there was no leader for the 100 s that were watched.

**Cause.** A newcomer's empty disk counts as sound only if it has never voted. The backup still had the incarnations of the fourth and fifth replica, so both seemed to have lost their disks.

**Fix.** A restore drops all incarnations, since nobody has voted in the new generation. A fleet that 0.4.0 restored on fewer replicas keeps them, and its growth waits for the dead machine or its replacement.

**Test.** `test_also_if_the_fleet_had_as_many_before_a_restore` in `tests/store/test_quorum.py`. **Cost:** none.
