# Telling change from balancer noise

## The problem

Of 3,000 pairs on one unchanged `small` network, mapped twice, 75% to 82% had different routers in
the two maps. The test for each rule below was that pair of maps, which should show nothing, and a
third map after the network had evolved, judged by the emulator's truth. Seeds 1 and 2, simulated.

## Links

| rule | unchanged: called gone or appeared | not looked at, either way |
|---|---|---|
| compare by (near router, far interface); gone if a pair that crossed it now goes another way | 25 (seed 1) | 167 |
| also: near ends with a common successor are one router, and the far interface must have stopped answering | 1 and 1 | 28 and 60 |

Most of the noise was one wire under two unconfirmed aliases. After evolution, the final rule called
8 links gone, 5 rightly, of 6 that were; and 14 appeared, 8 rightly, of 11. Some wrong calls may be links that the other round missed.

## Paths

| a parting is a balancer's if | unchanged paths flagged |
|---|---|
| the two routers are recorded siblings, directly or through a third | 4.5% (seed 1) |
| or either round's tree for the prefix has both interfaces | 2% and 14% |
| siblings, or both rounds saw both detours and these are equally long or in the same /48s | 3% and 3% |

My first guess was that `siblings` would cover all balancers. It leaves out the busy ones: traces
enumerate those in passing, and no vantage probes one hop twice. The second rule failed because
trees begin at the crossings, and many balancers lie before them.

What remains is mostly a wrong inference in one of the maps, which had 92% to 96% of paths right. The
last rule flagged 101 of 123 pairs that had no router in common with their old path at some hop. It
misses a true move between two equally long ways that both stay in use.

## With better maps

Once 98% or more of paths were right, the same rules on seeds 11 to 14 flagged 2 to 72 of 5,000
unchanged paths. Of those 96, 62 were two true flows of a balancer whose branches differ in length,
and 34 a wrong inference. They flagged only 259 of 516 paths that had changed.

A real round that was cancelled after 14 s called 16 links of an unchanged network gone. Their near
routers had answered 16 times, but to the probes that begin a round, which do not look for branches.
A cancelled round now proves no link absent.
