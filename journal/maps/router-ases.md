# Routers' ASes, and AS paths

## The problem

One of two neighbours numbers the link between them, or an exchange does. On `small` networks only 88 to 93% of the interfaces are in their router's own AS's space.
So an AS's exits, read from addresses alone, lie inside its neighbours, and a router that answers from its way back puts a third AS into the path.

## Routers

Each router gets the AS that makes its links the least surprising, by a dozen passes of local improvement. Its choices are the origins of its addresses, of its next hops' and of the prefixes that end there.

| tried, on seeds 61 to 63 | interfaces right | kept |
|---|--:|---|
| origins alone | 89 to 91% | for older maps |
| every link counts, a bundle once | 97 to 98% | yes |
| many links to one neighbour count once | 96 to 97% | no |
| the same, with only confirmed aliases as one router | 95 to 97% | no |

## Paths

A path is right if it is that of one true flow, silent routers included. Tuned on seeds 61 to 68.

| tried | right | why not |
|---|--:|---|
| origins alone | 89 to 99.7% | third parties' addresses; an AS with one router on the path and a lent address |
| routers' ASes | 86 to 99.97% on seeds 61 to 64 | one busy router between two neighbours is a tie, and a wrong one spoils all its paths |
| only hops where both agree | 98.0 to 98.7% on those | loses each AS that has a single hop |
| the router's where it wins by 0.9, else the origin; also the origin after a silence | 92.4 to 100% | |
| the same by 0.6 | 98.3 to 100% | kept, and an AS between two visits to another is dropped |

Seeds 71 to 75 then gave 99.2% or more, but for one with 84.2%: a busy border router answered from its side toward a third AS. Two more rules followed.

| rule | that seed |
|---|--:|
| a single hop between two ASes that are neighbours is dropped | 89.2% |
| an address with several routers before it, beside other addresses, says nothing against its router's AS | 95.8% |

On new seeds, 81 to 85: 99.7, 99.2, 99.7, 96.8 and 97.8%. A wrong path counts against these too. No larger network was tried.

We first took origins alone, on the strength of three seeds that all gave over 99%.
