# Another prefix's end made a loop's first router its last hop

On `operators` 3352, a loop read `a b c b c`, and `b` answered from its loopback. Probes toward `a` and `c` told nothing sure, so `b` was published as `likely`, since another prefix ended there.
But `a` and `c` had each answered by a way of its own, from different distances, which speaks against their being one router.

That now counts as a sign, unless `b` and `c` share a subnet. Where the signs disagree, the target is `ambiguous`. Six networks with 900 loops each had no such target, and no wrong one.

Test: `test_a_neighbours_end_does_not_outweigh_another_way_to_the_loops_last_address`.
