# A bundle that had changed was lent whole to every tree

Known from our own rounds under churn, and found on `rough` by a review of the causes of false claims.

## How it showed

Paths listed links from before and after a change. At 50 times `churn`, seed 11 had 757 such paths of 36,000, and 1,256 that had held only for seconds.

## Cause

Nearly all crossed a wide bundle in which a link had failed or flapped, and a spare one had come into use. The planner looked for the very link that had gone.
But it may be back by then, and the spare may long have served other destinations.

## Fix

Any repeat that moves to a parallel link shows that its balancer has dealt the flows anew. The builder then lends no link of that bundle.
Built again from the same results, that round has 46 mixed paths and no brief ones. Its paths go from 94.3 to 99.4% right.

The rest came from trees' and members' own answers. So once a shard has met any change, a tree's check also asks every router that has not answered since the tree's last answer.
A move within a bundle counts if any of its links is newer than the old one. And probes that only test a vantage, long before or after their prefix is traced, bear on no path.

Some remain. Seed 12 has 263, nearly all in one class whose own answers span a change that came after its two retraces. That is a known issue.

## Test

`test_nor_any_link_of_a_bundle_whose_flows_were_dealt_anew`, in `tests/maps/test_displacements.py`.

## Cost

That round lists 93.3% of the true branches, against 95.3%.
