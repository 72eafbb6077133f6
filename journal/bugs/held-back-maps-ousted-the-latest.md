# Maps that were held back ousted the latest

**Found** by an independent tester, a model, on real fleets, before any release had it. With `keep_maps = 2`, two rounds with most uplinks dead deleted the latest map.
And after one such round, a reader got versions 1, 2 and 1 while the control store was rebuilt.

**Cause.** The catalogue asked whether a map is an outage's only if it had traced nothing. One that is held back has traced something, so it counted as good.

**Fix.** It asks `is_empty` first, as the fleet's record does. **Test:** `test_maps_that_are_held_back_neither_oust_the_latest_nor_pass_for_it` in `tests/coordinator/test_recovery.py`. **Cost:** none.
