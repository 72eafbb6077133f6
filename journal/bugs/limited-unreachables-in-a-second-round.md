# Last hops that limit only Unreachables were overrun in a second round too

## Who found it

A developer of the budget, a model.

## How it showed

Three last hops refuse all their targets, at 1 a second. With their limits known from the first round, they dropped 8 to 14% of their requests in the second, in virtual time.

## Cause

Nearly all drops came in the first 15 s. The census's first probes past a last hop gave it a small chance or none, and were not marked as ones that it may refuse.

## Fix

Where a prefix's last hop in the last map has a learned limit, the shard books each probe there that may reach it. The last map also says whether it refused the prefix, and how far it is from some vantages.
The second round then dropped nothing.

Distances alone count only for the census. At first they did for every probe, and a search of the hops just before such a router waited 2 s for each: a second round of `field` took 6,064 s.

Two earlier attempts failed, on two seeds: taking such a router to refuse any probe from the start gave 9.0 and 9.6%, and marking its chances up as well gave 3.8 and 9.4%.

**Still open:** a limit that the first round has not learned. Where only some targets are refused, few drops have a twin that is answered. One of three such routers stayed unknown, and second rounds dropped 15 and 19%, for 30 and 20% before.

Counting any silence past a flow's refusal as a miss cured that on three seeds of three. It was dropped. First rounds took 1,100 s for 200 to 300, and one of `tests/cases/test_limits.py` ran past its 600 s.
With refusals kept off the ladder's other rungs, that case took 440 to 561 s for 350 to 380, which leaves no margin. On `field` such routers mostly stayed unknown all the same.

## Test

`tests/budget/test_overruns.py::test_last_hops_that_limit_only_unreachables_are_spared_in_the_next_round`, which was an expected failure.
The rest is `test_last_hops_that_refuse_some_of_their_targets_once_a_second` in `tests/budget/test_second_rounds.py`, which is one.

## Cost

With the first form of the rule, that second round took 820 s for 766. The mixed ones took 1,119 and 945 s, for 457 and 1,015. If the last map has such limits, each shard opens it once more.

With this rule, a second round of `field` took 13,215 s, and 2,246 s without. The rule only changed the draw: [the cause was another](search-waited-for-a-nameless-router.md).
