# A host went down after it had answered

An independent test of pacing traced a host from 24 vantages after it had gone down. Its listed last hop dropped 21 to 38 replies, and the traces ended `dark`.
One vantage with a dead uplink did the same. With a default burst of 50, a last hop that was listed with 10 dropped 5.

## Cause
One answer, or one silence anywhere on the way, lifted the guard for neighbour discovery for the whole prefix and for good. The guard knew a listed burst only after a refusal in a round.

## Fix
An answer lifts nothing. A silence lifts the guard for 5 s, for that address, and only past the router where it began. A probe is also free if another has gone on from the same router.
The burst is the least of the default, the router before the probe, and any listed router's down to 10. A late refusal is always charged a second slot.

A dark address that starts to need discovery within those 5 s can still draw a bunch. Without them, each silent probe would hold one of three places for 3.3 s, and traces from many vantages to a dark address could not end in time.

A later independent test filtered 3 of 24 vantages at the last hop itself. Their silences freed the others, and it dropped 32 of 42 replies.
In live traces a silence now frees only its own vantage, until nine agree. Rounds still have that fault.

The same test found that the fix made traces to a host that is up time out: each silent hop of any vantage held one of the three places. Live traces now have places for each listed router before the probe, and for each /48 of unlisted ones. Many silent hops in one such /48 still time traces out. An unlisted last hop whose ingresses lie in several, and are not known as one router, can so hold more.

Letting a trace's next hop go ahead of looks past a silence did not help: of 96 traces to a dead address, 7 timed out, against 2. It was taken out.

## Test
`tests/budget/test_hosts_going_down.py`, `tests/shard/test_discovery.py`.

## Cost
By itself, in virtual time: `small` 1 stayed at 155 s, and `crowded` 1 went from 224 to 231 s. Traces from 24 vantages to a dead address took up to 64 s on real processes, and one in 24 could time out.
