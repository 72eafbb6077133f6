# A dead landmark slowed the whole round

`test_a_dead_vantage_does_not_hold_the_round_up` had passed narrowly, and failed once flows were redrawn.

## Cause
The dead vantage was one of the three that send every address an Echo Request. So no address could be compared with the others, and each started slowly.

## Fix
A landmark is waited for like any agent, and then replaced. Only one ever is, so two of three still see all addresses alike.

## Cost
None. In virtual time, three such rounds took 176, 212 and 195 s before, and 139, 139 and 144 s after.
