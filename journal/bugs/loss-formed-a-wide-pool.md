# Loss put 59 routers in one account

Open. On `plain` with 1,200 prefixes, 8 agents and 4% loss, the seed 8511 ended its first 200 s with 65 addresses of 59 routers sharing 100 replies a second. No router had dropped anything.
Two of the five such rounds that were scored had 65 limits, both before and after [lost replies were counted](loss-hides-a-tight-routers-limit.md).

## Cause
Suspects are picked for their misses, and the test begins at their worst stretch, here 0.35 misses for each reply. The usual loss then passes for a cure.
A pool with about the default budget is kept at once, without being lifted to see whether the misses return. It lasts until its rate has grown fourfold, by a tenth each round.

## Not tried
Confirming such a pool too. [That once lost a true one](../budget/misses-must-follow-the-rate.md#what-failed), and it overruns a true one a second time.

## Test
`test_a_spell_of_loss_that_ends_by_itself_forms_no_pool` in `tests/budget/test_stalls.py`.
