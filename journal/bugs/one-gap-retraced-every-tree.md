# One fallen gap had every tree traced again

**Found by** a calm simulated round with 200 vantages and 6,000 prefixes, in which 1% of the routers balance by packet.

**How it showed.** Between 400 and 500 s, fallen gaps outdated 170 trees of 150 origins, and 3,330 prefixes were traced again from every vantage.

**Cause.** A tree that shows a fallen gap was outdated as a whole, and a gap on one vantage's own way lies in every tree.
That this round's gap lay there is a guess from the count: the run was stopped, and four smaller ones had no gap fall.

**Fix.** If only the first hops of at most half of the vantages show it, only those vantages walk again. The ends stay.

**Test.** `test_a_gap_near_one_vantage_costs_only_that_one_new_walks` in `tests/planner/test_passing_silences.py`: 30 of 30 prefixes before, and 11 now.

**Left.** A gap at a hub that falls still has every tree that shows it traced again.
