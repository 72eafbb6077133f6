# A growth after a restore stopped the fleet

**Found** by an independent test of `grow`. Five replicas had become three by a restore. When two were added again and an old one died, there was no leader for the 100 s that were watched.

**Cause.** A newcomer's empty disk counts as sound only if it has never voted. The backup still had the incarnations of the fourth and fifth replica, so both seemed to have lost their disks.

**Fix.** A restore drops all incarnations, since nobody has voted in the new generation.

A fleet that 0.4.0 itself had restored on fewer replicas still had them, and stopped in the same way. They cannot be deleted, since marks are merged and any old copy would bring them back.
So a replica that has caught up marks as `removed` the incarnations that it had *beforehand* for places beyond the list. A true newcomer speaks only once most have accepted it, and catching up would have told of that.
Only those exact numbers are discounted: a newcomer that has voted has a later one.
With real processes, 478ac3b1 restored five on three, the three were upgraded, and one was killed as `grow` added two. Before, there was no leader for 100 s. Now the first command, 20 s later, was obeyed.

**Tests.** `test_also_if_the_fleet_had_as_many_before_a_restore` and `test_one_that_missed_a_growth_does_not_take_the_newcomers_for_removed` in `tests/store/test_quorum.py`. **Cost:** none.
