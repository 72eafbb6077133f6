# A replica that restarted during a growth never came up

**Found** by an independent test of the operator's tools. Its etcd failed every second, so no replica took its turn.

**Cause.** The guard started etcd with the three peers of its stored list, and etcd refuses that once the cluster has five seats.

**Fix.** A member that rejoins is told the seats that the cluster has, as etcd's own answer to adding it lists them.

**Test.** `test_newcomers_join_while_one_is_down_which_then_returns_with_the_short_list` in `tests/control/test_member.py`. **Cost:** one more read before a rejoining.
