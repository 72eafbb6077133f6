# False links behind a per-packet balancer with a silent branch

## Who found it
The project's own audit, on `meridian` seed 8202. The second way to it, by a shared successor, was found by a model while it fixed the first.

## How it showed
Two published links joined routers of different branches. On a drawn diamond whose branches are silent in turn, such a pair was proved at each of three splits of the packets.

## Cause
The rule counted unbroken runs of one answer, and took the longest. Where the other branch is silent nobody else ever answers, so nothing looked suspect and 6 repeats were enough.
Failed tries cost a pair nothing. And the planner took one sighting for a pair whose near end shared a successor with another router, as two branches of a mesh do.

## Fix
No packet meets both ends of an impostor, so their shares of answers add up to 1 at most. `rules.weight` is the likelihood ratio against the impostor that fits best, and a lost reply counts in it.
Every pair needs 2^18, and 2^28 once it is suspect or has failed. The planner proves every pair that it uses. A true link now also gets proved at 30% loss, where runs were seldom long enough.
Where an end loses many replies, the silent hops of a gap are asked again, since few of their probes may have taken the ends' branch.

Longer runs alone were not tried: 14 in a row at each end is out of reach at 30% loss. Tainting a vantage's later hops was not built, since an ordinary pair now needs what a suspect one did.

## Test
`tests/planner/test_impostors.py`. Six of its eight cases failed before.

## Cost
Virtual time, `small`, two shards, one run each, against the commit before and not against 5ea5549:

| | probes | hottest router's requests | seconds |
|---|---|---|---|
| `plain` 77108 | 137,000 to 171,000 | 1,374 to 1,958 | 154 to 172 |
| `narrow` 77108 | 171,000 to 217,000 | 1,637 to 2,608 | 179 to 229 |

A drawn core of routers that allow 10 a second went from 146-183 s to 308-448 s. Full size was not measured.

`python -m bench.proving --profile rough --set per_packet=0.01 --set odd_replies=0.02 --seeds 4`: 11.9 probes of proof a link at 5ea5549, and 38.2 now. Neither had a false link.
The new code had one false gap where 5ea5549 had none, at an unlisted router of 10 replies a second. It was not replayed.
