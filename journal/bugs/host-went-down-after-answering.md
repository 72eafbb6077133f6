# A host went down after it had answered

An independent test of pacing traced a host from 24 vantages after it had gone down. Its listed last hop dropped 21 to 38 replies, and the traces ended `dark`.
One vantage with a dead uplink did the same. With a default burst of 50, a last hop that was listed with 10 dropped 5.

## Cause
One answer, or one silence anywhere on the way, lifted the guard for neighbour discovery for the whole prefix and for good. The guard knew a listed burst only after a refusal in a round.

## Fix
An answer lifts nothing. A silence lifts the guard for 5 s, for that address, and only past the router where it began. A probe is also free if another has gone on from the same router.
The burst is the least of the default, the router before the probe, and any listed router's down to 10. A late refusal is always charged a second slot.

A dark address that starts to need discovery within those 5 s can still draw a bunch. Without them, each silent probe would hold one of three places for 3.3 s, and traces from many vantages to a dark address could not end in time.

## Test
`tests/budget/test_hosts_going_down.py`, `tests/shard/test_discovery.py`.

## Cost
By itself, in virtual time: `small` 1 stayed at 155 s, and `crowded` 1 went from 224 to 231 s. Traces from 24 vantages to a dead address took up to 64 s on real processes, and one in 24 could time out.
