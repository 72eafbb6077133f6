# Proofs doubled at a tight hub

Where every router allows 10 replies a second, a drawn round of 90 targets took 430 to 660 s. On seed 8 it took 613 s, of which 545 were waits at the core router's limit. Of that router's 2,525 replies, 2,398 went to proofs.

## Cause
A proof's first wave loses some five replies at a router whose limit is still unknown. The next wave was then as large as all earlier answers at both ends. But those include the repeats for the far router's next link, so the far end had 53, and the whole wave went to the hub: 55 repeats where 9 give the weight.

## Fix
A wave stops growing once it would give the weight if losses went on as before, and a quarter more for each wave that fell short.
Six seeds took 319 to 414 s, in virtual time. With a quarter more in every wave, 98 of 100 links were proved at 30% loss, where 99 must be. As built it is 597 of 600, as before.

## Test
The example in `_repeats`, and `test_unlisted_core_is_tight`.
