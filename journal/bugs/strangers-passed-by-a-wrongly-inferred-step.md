# Strangers passed by a wrongly inferred step

## How it showed

`test_a_tail_keeps_its_members_where_its_leader_differs` failed once the flows were redrawn: a third of an origin's prefixes listed both of two ways, where each has one.
With other times for the late agent's return it failed 3 times in 5, and 4 times in 7 before the speed work.

## Cause

A repair's tree had inferred its step from the other class. So that class's prefixes got the usual answer and passed. When the leader then drew its true router, that was added as a branch, and nobody was asked again.

## Fix

Where a place's usual answers were only inferred and the leader gets another, they count no longer. The prefixes of that batch which had passed there are asked once more. The test then passed for 8 times of 8.
Batches that passed earlier are not asked again.

## Cost

On one round of 1,000 prefixes and 24 vantages, membership took 8,800 probes in place of 7,300, which is 1% of the round.
