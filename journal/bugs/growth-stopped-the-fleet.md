# A growth with one replica down stopped the fleet

**Found** by an independent test of the operator's tools.

**Cause.** Two of three accepted the newcomers, and then needed three votes. But the newcomers waited for all three to accept. Behind that lay two more waits for the dead replica:
the store took both newcomers for disks that might have lost a write, and the first to join etcd gave the second an empty voter's seat, which cost the quorum. An empty replacement with the new file passed for a third newcomer.

**Fix.** Nothing is accepted while a replica is down. That alone would leave the same stop for a death a moment later. So newcomers start once most have accepted, one that has never voted counts as having lost nothing,
and an empty seat is added only to make the voters odd before one gives up its vote. A replica that missed the acceptance follows any other, and may start with either file.

**Tests.** `tests/store/test_quorum.py`, `test_newcomers_join_while_one_is_down…` in `tests/control/test_member.py`, and `test_a_growth_waits_for_a_dead_replica…` in `tests/fleet/test_upkeep.py`.
**Cost:** none. If one dies just after the acceptance, writes still wait for the seconds in which a newcomer starts.
