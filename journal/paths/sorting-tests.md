# Why a routing class was missed

On tiny networks in which every origin engineers some prefixes, whole classes stayed in the wrong tree. A log of
every test toward a true stranger, beside the true paths, showed two early exits that threw the evidence away.

| the test saw | it concluded | now |
|---|---|---|
| all the stranger's flows at one router, all the tree's at another, and both follow the same router | two branches of one balancer | only if the tree's own flows vary. Otherwise the test goes on to 8 and 21 flows |
| all the stranger's flows already past the door, and a third of the tree's too, by a shorter branch | nothing | the test is repeated three routers sooner |

Ten seeds, 8 agents, 600 prefixes, simulated. The changes were made on seed 1, and measured only together.

| | paths | engineered paths | probes |
|---|--:|--:|--:|
| before | 96.5% | 94.6% | 32,695 |
| after | 98.1% | 96.3% | 33,420 |

Still missed: a stranger whose path is one hop shorter, and so meets a later router of the tree's own way.

## Why large blocks had six trees for two classes

A log of each division beside the true classes showed that about 4% of a large block's prefixes went the wrong way. The next look found those, spanned a tree for them,
and divided again, no better. On `mid` 1 that chain kept one shard busy for 168 s where the others took 116.

The wrong verdicts came from a few tests at balancers. One in 16 of those gives the right answer for two flows toward each tree, and they lie at cool routers, so they were preferred.
Voting alone did not help where most tests of a block were such. Now:

- A test that passes gets four more flows toward each tree.
- Up to 48 prefixes get a second opinion from other vantages, and all do if one differs.
- A stranger that fits another class of its block goes there, and gets no tree.
- Only two suspects are tried to the end at first. All of a class's had been, at 29 probes each.

| `small` 11 to 22, simulated | trees for 774 classes | classes missed | prefixes in a wrong class | sorting and dividing, a round |
|---|--:|--:|--:|--:|
| before | 806 | 12 | 302 | 11,600 probes |
| after | 766 | 12 | 248 | 9,000 |
| and 16 trials before the others | | | | 7,900 |

All that are left in a wrong class belong to classes that were missed.

## A class that nobody sees

One `meridian` round spent its last 13 minutes dividing an origin through three routers. Its largest origins had one class each. With 2,600 trials for 125,000 prefixes, one
chance stranger is likely. Its tree then differs for a single vantage, one test survives, and every prefix is sent through it.

- Trials now grow with the root of a large block's size.
- A verdict is worth the share of the vantages that see a difference. Division stops where its routers' price is above that, but never at idle ones, since a rare door's links count too.
- A probe goes to the test with the shortest queue for its price. Drawn by price alone, the slowest router's test comes to hold all 512.

That round was not run again. The third took `mid` 1 from 129 to 127 s (virtual time, one run each), which is within chance.

## A large block's division

Two more `meridian` rounds (099cb4a) sent 99% of their probes in 24 and 23 minutes. One then ran for 6 more at 500 a second, and the other was cancelled after 14, at 170. A block of 125,000 prefixes had got the 48 tests
of a small one, of which few survive calibration, and 512 prefixes at once. Tests now grow with the root of the block's size, and a 32nd of it goes at once.

| that origin alone, cut to 60,000 prefixes (virtual time, one run each) | tests kept | divided by | trees for 2 classes |
|---|--:|--:|--:|
| before | 3, then 7 | 336 s | 3 |
| after | 24 | 184 s | 2 |

The third tree came from the rule above: with three tests the first division stopped at their heat, after a tenth of its prefixes. No whole round has run with this.

## Still missed: a class that parts at a silent door

On `small` 9203 two classes share their way up to the provider's last router, and one then enters through a silent router. All 14 trials of true strangers asked a hop before the parting,
since the router before the last hop counts as inside. A quarter of that block got the other class's silent hop, which fails the gate. A trial at the silent hop itself would show it.
