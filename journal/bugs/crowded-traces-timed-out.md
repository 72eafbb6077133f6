# Many live traces to one address timed out

An independent test found this in [the guard for neighbour discovery](host-went-down-after-answering.md), which caused it.

## Cause
- Silent hops after unlisted routers of one /48 all took the same three places, for 3.3 s each.
- A trace asked ever further hops while its earlier ones were still waiting for a place.
- A dead address refused two probes in 3 s, and 64 traces had 60 s.

## Fix
When other traces hold one up, a scout goes all the way. If no router answers it, each router has places of its own for 5 s. Otherwise all unlisted ones share three.
At first a refused scout counted too, and each /48 had three places. An independent test then drew 9 to 21 drops.
A trace looks further only once its last look has been sent. Live traces keep three places, and one that has had to take turns gets 105 s.

An unlisted last hop with many ingresses can hold more if the host goes down within those 5 s. It also could if it [filtered the scout](filtered-scout-spoke-for-all.md).

## Also
A last hop that filters some vantages could still be overrun in rounds. There too, a silence now frees only its own vantage until nine agree.

A dark address that begins to need discovery within 5 s of a silence stays open. Its probes look the same until they are refused. With no silence counting, a dark prefix that 600 vantages watch would take over an hour.
A cap of nine unanswered probes at a dark address, the most that one burst could refuse, was tried later in virtual time. Of 60 live traces to one dark address, 8 ended in time, where all had.
A round of 60 vantages and six dark prefixes took 216 s for 113. It was not kept: any cure must allow at most a burst in every 3 s, and one trace to a dark address needs over 8 such probes.

## Test
`tests/budget/test_hosts_going_down.py`, `tests/shard/test_discovery.py`.

## Cost
A scout for each crowded address, at most every 3.3 s. A trace that fails can take 45 s longer to say so.
