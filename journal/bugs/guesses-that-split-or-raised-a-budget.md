# Guesses split a router's budget, or raised it

An independent test of pacing found four ways in which a guess about aliases overran a router.

| how it showed | cause | fix |
|---|---|---|
| An unlisted router got a listed neighbour's 1,000 a second, and dropped up to 299. | Votes merged them, and the identity took the listed budget. | An account with an unlisted address has the least rate and burst of both. |
| A router with half of its interfaces listed got two shares. | A listed router was never a host, got no Echoes, and its listing passed for a common source that parts others. | It hosts pieces like any other, on more evidence, and their family has its budget. |
| A warm round split a router whose aliases were confirmed: peak 141. | They were mere votes, and a hub that picks links by source gives its pieces different next addresses. | Confirmed aliases share a family all round. Links part only what one vantage has seen. |
| Four routers became one between rounds: peak 147. | The last map's replies counted as this round's, so each started at a full share. | Every address is a newcomer in every round. |

## More of the kind
Drawn hubs of 24 ingresses, with each link in a /48 of its own and a keeper that counts 20,000 interfaces, showed these while the fix was made:

- Families that joined or parted forgot what was booked (peak 183). Pieces now bring their part along.
- A piece that outgrew its host left the family, and a chain of over six hosts could close into a ring.
- Streams sampled a family under a name that changed with its head, or under each newcomer's block, and so never learned its share. A family now has one name, and is also booked for the pieces that a footprint leaves out.
- Ingresses without Echoes, each seen by another vantage, had nothing to compare (peak 187). They share slots while they lead to one router and are unexplored.

A hub that answers from 48 egresses and ignores Echoes is still open: it was overrun on two seeds of four, with up to 19 drops and a peak of 112.

So is a half-listed router of 40 a second. On real processes it dropped 6 replies in one run of three, against over 1,000 before. The cause is not confirmed; its unlisted addresses do have slots of their own until they are placed.

So are four routers that became one: of two runs on real processes, one peaked at 55, and the other at 137 with 85 drops. The cause is not confirmed; links can still part pieces with equal Echoes before their counters are compared.

## What failed
- Letting any listed router host: one of 2 a second held its neighbours to under 1. One below a tenth of the default rate now hosts none.
- Taking a listed router as the first host: pieces went to different listed neighbours. Now only a family's head does.
- Booking the router that last answered a blind probe at the same vantage and hop: 4 of 8 rounds still overran.

## Test
`tests/budget/test_guesses.py`, `tests/budget/test_routers.py`.

## Cost
A router that the last map confirms started at 50 replies a second. It now starts at 15, and gets more once it has been located.

These are seconds of virtual time on `small` 1, one run each, with all the pacing fixes and the planner's changes of the same days. No larger round has been timed.

| round | 478ac3b1 | after |
|---|--:|--:|
| `plain`, cold | 155 | 176 |
| `plain`, warm | 117 | 141 |
| `operators`, cold | 178 | 219 |
| `crowded`, cold | 224 | 267 |

The first three still had an [account for each origin's loops](egress-router-in-sixteen-pieces.md).
