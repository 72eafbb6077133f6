# An address for each walk

## The problem

A last hop may hold probes while it looks for their target, and then refuse them all at once. So only three probes that may get that far are unanswered at one address.
Every vantage's walk of a tree went to the target's own address, and few of a walk's probes are sure of their router. So 600 vantages took turns, three at a time, and each silence held its turn for 3.3 s.

With 80 vantages, that queue was the largest of all (`bench.anatomy hubs`). Rounds of 400,000 prefixes and 600 agents had finished no tree after 17 minutes.

## Options

| option | why, or why not |
|---|---|
| let probes pass that are far short of their path's forecast end | a guess, and a wrong one overruns the last hop |
| **an address in the prefix for each vantage** | searches and grafts already do so, and no rule of the budget changes |

A filter may pass only the target. So the first walk, and three more, keep that address, and any other walk that would give the tree a new end is made again with it.
The address follows from the vantage and the target, so two rounds' flows still compare. A target that is given as one address has no others, and its walks still take turns.

## Figures

With 400 vantages and 89 trees, in virtual time, all were spanned 75 s into the round. Real rounds of 400,000 prefixes had sent 1.9M spanning probes after 862 s before, and 2.0M after 333 s.
The census and the calendar changed between those two, so this change's part is not known.

## A tree's first walk

All others wait for it, and where no tree has been it asked hop after hop. It now takes the census's flow, asks the last hop, and if that answers, all nearer hops at once.

| `small` 12, one run each | a tree's seconds: median, worst | half of the trees are spanned, s after the first began | spanning probes |
|---|--:|--:|--:|
| hop after hop | 31, 45 | 41 | 4,137 |
| **at once** | 25, 40 | 34 | 4,234 |
| and then all other walks together, 256 in a shard | 24, 44 | 35 | 4,894 |

What is left is queueing behind the census, at routers that have not yet earned their rate.

In all three runs a tree began at its origin's first dark end too, and not only at one that answers. **That was taken back.** A last hop that refuses after 18 s seems dark at first.
With such routers at one reply a second, eight seeds then took 443 to 594 s, and 350 to 551 s without it.
