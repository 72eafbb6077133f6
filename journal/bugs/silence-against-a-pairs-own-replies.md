# A silence stood against the pair's own replies

Found by the audit: 3 of about 100 small rounds on operators' graphs had one or two false silent hops. All figures are from virtual time.

## Cause

In each, the prefix was in another class's tree, or had a tail on the wrong base. Its own replies were then listed beside that tree's hops, and gave the tree's silence two right neighbours.

| seed | the pair's replies | why the silence stood |
|---|---|---|
| 930103 and 930109, with 1,200 prefixes | strangers at the silent hop, or next to it | An earlier reply did fit, and the tree's steps from there *placed* the silence. Nothing could overrule that. |
| 920215 at c5611805 | four flows, all on a longer branch of the base | They were expected, so the tree's results placed the silence, on a branch that the prefix lacks. |

## Fix

Only the reader changed, so stored maps gain too. Each row is that change alone, over all pairs of eight small maps and one of 60 vantages.

| change | false silences ended, of 4 | points of paths lost, on the worst map |
|---|--:|--:|
| The tree's steps place nothing where the pair's replies speak against the path | 3 | 0.03 |
| The list follows the branches that the pair's flows took | 1 | 0.01 |
| A silence that none of those branches has is in doubt | the same 1 | 0.16; 0.11 with the row above |
| A silence that no result places is `unknown` if a known branch answers there | 0 | 0.01 |
| Not taken: the same, though the base's results place it | 0 | 3.9 |
| Not taken: the same, though the tree's do, if the pair has any reply | 1 | 2.2 |

The fourth row is aimed at large maps, where 2.6% of the paths have such an unplaced silence and 1 in 200 of those is untrue. Its flanks can be right only if branches of two lengths are listed.

Those figures are of a first form, which cost two drawn networks 27 and 2 points. It let any stranger void all that the steps place, and took an open branch for one without a silence.
Now the steps from the pair's last reply before a silence still place it. A reply of the listed flow's, right before the silence or after it, answers the doubts of the third and fourth rows.
Without that, a tiny map lost 5.6 points, and one of 200 vantages 0.25. With it they lose 1.1 and 0.15. The worst of four small maps loses 0.1, and none has a false silence.

A prefix in the wrong class that has no reply near the silence still gets it.

## At full size

A cold `meridian` map from real processes, made before these changes, was read both ways. Paths were 97.96% right before (126,000 random pairs) and 97.87% after (the first 106,000 of them). Neither had a false silence.
The new reader had none in 414,000 further pairs either, nor at 37,452 unanswered probes where some flow meets a router, which came from over a third of the index's. So this map shows the cost, and no gain.

Of its wrong paths, 0.72 points have only false routers at a hop, 0.65 an `unknown` hop, 0.50 a false router beside true ones, and 0.19 a false ingress. Prefixes in the wrong class make 0.01.

## Test

`tests/maps/test_shifted_silences.py`. Three older tests had an unplaced silence beside another branch's router. They now give the vantage a reply that places it.
