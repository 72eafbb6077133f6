# A new keeper was bolder than the last

In [a full-size round](../speed/a-core-for-every-shard.md), nine unlisted routers were asked 103 to 129 times in a second. Seven began within a minute of a keeper's takeover.

## Causes
They were found by reading, and that round was not repeated. So it is not proved that they overran those routers, and the two that began later are unexplained.

A successor got the identities, the hosts and each address's count of replies. The counts earn a piece its share at once, but what held the pieces together was gone:

| what it lacked | so |
|---|---|
| vicinities, and the listed routers beside an address | nothing held them until it had weighed all saved evidence |
| places and steps | after 32 replies it found no host for a piece, and dropped the saved one. With many vantages, so few replies have none in common |
| any verdict while it caught up | new addresses earned a share by their replies, though nobody had compared them |
| the age of a pool's rate | it grew by a tenth at each takeover, as it should only with each round |

For six pieces of one hub, each of the first three overran it, by up to 306 probes in a second. Drawn hubs in whole small rounds showed the lost vicinities, but no overrun: there the hop limits' accounts guard them.

## Fix
**A keeper's verdicts stand until its successor has heard as many replies from that identity, or 1,000.** Shard 0 saves the standings in `places`. Only a link or alias signals that part two identities count sooner.
Under a successor, an identity that no keeper has located earns nothing.

## What failed
The first form kept saved hosts, but let the successor add others. On few replies strangers look like pieces, and those hosts then stood too. Families of 29 routers formed, and two rounds with three takeovers took 289 and 329 s, for 218 and 266.
So "no host" is a verdict as well.

## Cost
In virtual time, on `plain` with 1,200 prefixes and 8 agents, with the keeper killed after 15, 40 and 70 s. There were 24 new seeds, 15 of them without an inventory.

| | before | after |
|---|--:|--:|
| median round, s | 210 | 212 |
| rounds that had not ended after 350 s; the cause was not sought | 1 | 3 |
| highest peak | 69 | 77 |
| drops, and missed gates in rounds that ended | 0 | 0 |

Six rounds without a takeover kept their seconds, thousands of probes and peaks.

## The counters of waits
A keeper counts from zero, and the tallies keep the greater figure. Shard 0 now adds up each keeper's increases.

## Tests
`tests/budget/test_takeovers.py`.
